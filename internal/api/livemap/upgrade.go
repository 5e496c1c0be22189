package livemap

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/standing"
)

// Format 5 knew no names. Format 4 knew no subjects. Format 3 kept an id that was a number apart from the same as text. Format 2 had no checksums, and kept the alerts.
// The first release's files say 0, and hold one record with no places.
const firstNamedFormat, firstTextIDFormat, firstSummedFormat = 6, 4, 3

// savedRecord is a record of any format.
type savedRecord struct {
	record
	// Format 2 left Alerts out of a record that had not changed them.
	Alerts []struct {
		alert
		Seen place `json:"seen"`
	} `json:"alerts"`
	AlertsDropped int `json:"alerts_dropped"`
}

// convertEntry gives an entry of the record as this release would have saved it, unless it would have left it out.
func (a *atlas) convertEntry(r *savedRecord, key string, e entry) (_ string, _ entry, kept bool) {
	if r.Format >= firstNamedFormat {
		return key, e, true
	}
	if r.Format == 0 {
		f, err := geojson.Parse(e.Feature)
		if err != nil {
			a.state.Bad++
			return key, e, false
		}
		// It is taken for as new as it can be, so that no recovered update replaces it wrongly.
		key, e.Feature, e.Place = cmp.Or(f.Key, key), f.JSON, placeOf(r.Cursor)
		e.Place[2] = e.Seq
	}
	if r.Format < firstSummedFormat {
		e = redrawn(e)
	}
	if !strings.HasPrefix(key, geojson.KeyOf("")) && !strings.HasPrefix(key, namelessKey) && !strings.HasPrefix(key, subjectKey) && e.Report == nil {
		key = geojson.KeyOf(key)
	}
	if convertMark(&e.mark, &e.tenure); e.Report != nil {
		key = reportKey + e.Report.ID
	} else if e.Removed && !e.Until.IsZero() {
		e.Fate = standing.Expired
	}
	held, known := a.state.Features[key]
	return key, e, r.Format >= firstTextIDFormat && e.Report == nil || !known || !e.Before(held.mark)
}

// redrawn decides afresh whether an earlier release's entry is on the map. Those drew points at 0, 0 and
// the ends of alarms, and took off features that only had such things among their properties.
func redrawn(e entry) entry {
	var saved, properties geojson.Object
	_, _ = json.Unmarshal(e.Feature, &saved), json.Unmarshal(saved["properties"], &properties) // what is missing ends no alarm
	f, err := geojson.Parse(e.Feature)
	e.Feature, e.Removed = f.JSON, err != nil || f.Removes || f.Unfixed || properties.Kind() == "b-a-o-can"
	return e
}

func (r savedRecord) board() board {
	b := newBoard()
	b.cursor = r.Cursor
	for _, old := range r.Alerts {
		if strings.HasPrefix(old.Key, alarmKey) {
			if old.Alarm = new(alarm); !old.Time.IsZero() {
				old.Timing.Arrived = old.Time.UnixMilli()
			}
			if old.Alarm.note(old.mark, old.mark); old.Dismissed {
				old.Alarm.Seen, old.Alarm.SeenText = mark{Seq: old.Seen[2], Place: old.Seen, Timing: old.Timing}, old.Text
			}
		}
		b.put(convertAlert(old.alert, nil))
	}
	for n := range min(r.AlertsDropped, mostBoardBytes/alertBytes/2) { // it kept only their count
		b.put(alert{Key: fmt.Sprint("dropped ", n), Dropped: true})
	}
	return b
}

func convertMark(m *mark, t *tenure) {
	m.Name, m.Unjudged = m.Place.Name(), m.Recovered || m.Place[2] != m.Seq
	m.Recovered, t.Lingers = m.Unjudged, strings.HasPrefix(t.Subject, "cot/")
	t.Shared = t.Lingers || strings.HasPrefix(t.Subject, "mqtt/")
}

// convertAlert takes one of any format, and its line in the file if it has one.
func convertAlert(a alert, line []byte) alert {
	if !a.Name.IsZero() || a.Place == (place{}) {
		return a
	}
	var saved struct {
		Alert struct{ Replaced, Expired bool }
	}
	if _ = json.Unmarshal(line, &saved); saved.Alert.Replaced { // it has been read once already
		a.Fate = standing.Replaced
	} else if saved.Alert.Expired {
		a.Fate = standing.Expired
	}
	a.Cancels, a.Recovered, a.Dropped = a.Removal, a.Carrier != place{}, a.Dropped && a.Text == ""
	if convertMark(&a.mark, &a.tenure); a.Astray == "superseded" { // by a later order with the same words
		a.Astray, a.Fate, a.Dismissed = unconfirmed, standing.Replaced, false
	}
	if call := (report{Sender: a.Sender, Report: crew.Report{Kind: crew.SOS}}); isCrewsSubject(a.Feature) && strings.HasPrefix(a.Text, call.words()) {
		a.Call = cot.Crew(a.Sender).Own(strings.TrimPrefix(crew.OwnSubject(a.Feature), "cot/"))
	}
	if a.Stranded = a.Astray != ""; !strings.HasPrefix(a.Key, alarmKey) && !strings.HasPrefix(a.Key, astrayKey) {
		a.Key = a.Name.String()
	}
	return a
}

// keyOf is an update's name, but for a crew's report on a subject that format 5 saved, whose name its place did not give.
func (b *board) keyOf(m mark) string {
	if old, known := b.alerts[m.Place.Name().String()]; known && old.Sender != "" {
		return old.Key
	}
	return m.Key()
}
