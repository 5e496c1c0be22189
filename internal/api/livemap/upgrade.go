package livemap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/host/clock"
)

// Up to format 6 the file had the features. Its first line had the whole map, and each later one what had changed since.
// Format 5 knew no names. Format 4 knew no subjects. Format 3 kept an id that was a number apart from the same as text. Format 2 had no checksums, and kept the alerts.
// The first release's files say 0, and hold one record with no places.
const (
	firstNamedFormat, firstSummedFormat = 6, 3
	largestFile                         = 512 << 20
	// These began the keys of a subject's latest update, and of its latest sweep.
	subjectKey, sweepKey = "subject ", "subject \nswept "
)

// savedMap is a record of any format.
type savedMap struct {
	backfill.Place
	picture.Tally
	Tips     map[string]uint64     `json:"tips"`
	Clock    picture.Clock         `json:"clock"`
	Saved    clock.Moment          `json:"saved"`
	Features map[string]savedEntry `json:"features"`
	// Forgotten says that it had dropped some removals.
	Forgotten struct{ Seq uint64 } `json:"forgotten"`
	Board     boardVersion         `json:"board"`
	Format    int                  `json:"format"`
	// Format 2 left Alerts out of a record that had not changed them.
	Alerts []struct {
		alert
		Seen place `json:"seen"`
	} `json:"alerts"`
	AlertsDropped int `json:"alerts_dropped"`

	// lacksAlerts says that the file of alerts does not go with it.
	lacksAlerts bool
}

type savedEntry struct {
	entry
	Fate   picture.Fate `json:"fate"`
	Behind string       `json:"behind"`
	Doubt  *struct {
		doubt
		mark
	} `json:"doubt"`
	Deleted *mark `json:"deleted"`
	Routine bool  `json:"routine"`
}

// load returns nil if the file is of today's format, or is empty.
func (f *stateFile) load() (last *savedMap, err error) {
	if info, err := os.Stat(f.name); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() || info.Size() > largestFile && !f.looksLikeAMap(nil) {
		return nil, errNotAMap
	} else if info.Size() > largestFile {
		return nil, fmt.Errorf("%w, since no map has %d bytes", errDamaged, info.Size())
	}
	data, err := os.ReadFile(f.name)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	} else if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(data) {
		r, err := parseRecord(line)
		switch {
		case err == nil && r.Format == fileFormat:
			f.sound = f.lock != nil
			return nil, nil
		case err == nil:
			last = r.after(last)
			continue
		case errors.Is(err, errNewer), last == nil && f.looksLikeAMap(data):
			return nil, err
		case last == nil: // saving would overwrite a file that was named by mistake
			return nil, errNotAMap
		case !isCutShort(line):
			log.Printf("%s: %v; reading the stream again from update %d", f.name, err, last.Seq+1)
		}
		break // the node has the updates of the rest
	}
	return last, nil
}

func (r *savedMap) after(last *savedMap) *savedMap {
	if last != nil {
		maps.Copy(last.Features, r.Features)
		if r.Features = last.Features; r.Alerts == nil {
			r.Alerts, r.AlertsDropped = last.Alerts, last.AlertsDropped
		}
	}
	return r
}

func parseRecord(line []byte) (r *savedMap, err error) {
	summed, right := checkSum(line)
	r = new(savedMap)
	switch err := json.Unmarshal(line, r); {
	case summed && !right:
	case r.Format > fileFormat:
		return r, errNewer
	case err == nil && r.Features != nil && (right || r.Format < firstSummedFormat):
		return r, nil
	}
	return r, errDamaged
}

var recordEnd = regexp.MustCompile(`},"format":(2}|\d+` + sumOpening + `)`)

// looksLikeAMap also knows one that has lost its first sector, or all of them.
func (f *stateFile) looksLikeAMap(data []byte) bool {
	_, noAlerts := os.Stat(f.alerts.name)
	return noAlerts == nil || bytes.HasPrefix(data, []byte(`{"cursor":`)) || bytes.HasPrefix(data, make([]byte, 32)) || recordEnd.Match(data)
}

// importInto keeps all that the map showed, since its tablet may have shed that history. What it had left out or forgotten is read again.
func (r *savedMap) importInto(a *atlas) {
	var tips []tidecast.Cursor
	for term, seq := range r.Tips {
		tips = append(tips, cursorOf(fmt.Sprint(seq, "@", term)))
	}
	if r.LeftOut > 0 || r.Forgotten.Seq > 0 || r.lacksAlerts {
		cursor := cmp.Or(r.Cursor, "0")
		r.Place, r.Tally = backfill.Place{}, picture.Tally{}
		r.Skip(cursor, false)
	}
	a.picture.Resume(r.Place, r.Tally, append(tips, cursorOf(r.Cursor)), r.Clock, r.Saved.Age())
	isSubject := func(key string) int { return strings.Count(key[:min(len(key), len(subjectKey))], subjectKey) }
	// A subject's entry comes last, since that of its feature also has its expiry.
	for _, key := range slices.SortedFunc(maps.Keys(r.Features), func(a, b string) int { return isSubject(a) - isSubject(b) }) {
		a.picture.Import(r.wordsOf(key, a)...)
	}
	r.importAlerts(&a.board)
	r.keyBreaches(&a.board)
}

func (r *savedMap) wordsOf(key string, a *atlas) (words []*picture.Word) {
	e := r.Features[key]
	if r.Format == 0 { // it is taken for as new as it can be, so that no recovered update replaces it wrongly
		e.Place = placeOf(r.Cursor)
		e.Place[2] = e.Seq
	}
	if r.Format < firstNamedFormat {
		convertMark(&e.mark, &e.tenure)
	}
	f, err := geojson.Parse(e.Feature)
	if r.Format < firstSummedFormat { // which drew points at 0, 0 and the ends of alarms, and took off features that only had such things among their properties
		var saved, properties geojson.Object
		_, _ = json.Unmarshal(e.Feature, &saved), json.Unmarshal(saved["properties"], &properties) // what is missing ends no alarm
		f.Removes = f.Removes || properties.Kind() == "b-a-o-can"
		e.Feature, e.Removed = f.JSON, err != nil || f.Removes || f.Unfixed
	}
	w := a.wordAt(e.mark, e.tenure)
	w.Urgent, w.UID = e.Urgent, cmp.Or(f.ID(), strings.TrimPrefix(key, geojson.KeyOf("")))
	switch uid, isAlarm := strings.CutPrefix(key, alarmKey); {
	case strings.HasPrefix(key, sweepKey):
		if w.Subject = key[len(sweepKey):]; strings.HasPrefix(w.Subject, "mqtt/") {
			w.Body = []byte(`{"topic":"t","json":{"type":"FeatureCollection","features":[]}}`)
		}
		w.Removes = w.Body == nil
		return picture.Read(w.Update).Words
	case strings.HasPrefix(key, subjectKey):
		w.Subject, w.Urgent = key[len(subjectKey):], !e.Routine
		return valueOf(w)
	case e.Report != nil:
		return e.reportWords(key, w)
	case isAlarm && e.Feature == nil && e.Behind == "":
		w.Kind, w.UID = picture.Cancellation, uid
	case isAlarm:
		w.Kind, w.UID = cmp.Or(alertKindOf(uid, e.Feature), picture.Alarm), uid
	case e.Seq > 0 && r.Features[alarmKey+w.UID].Seq == e.Seq: // it is that entry's copy
	case f.Removes:
		w.Kind = picture.Deletion
	case alertKindOf(w.UID, e.Feature) != 0: // which the fifth release saved among its other features
		w.Kind = alertKindOf(w.UID, e.Feature)
	default:
		if w.Kind = picture.Thing; strings.HasPrefix(key, namelessKey) {
			w.UID = cot.MadeUp(picture.ID(w.Update) + "-" + key[strings.LastIndex(key, ".")+1:])
		}
	}
	if w.HadEnded = e.Removed && w.Kind != picture.Cancellation && (e.Behind == "" || e.Fate != picture.Stands); e.Feature != nil && !f.Removes {
		w.Form, w.Body = picture.Feature, e.Feature
	}
	if w.Kind != 0 && (e.Seq > 0 || e.Feature != nil) {
		words = append(valueOf(w), w)
	}
	if e.Deleted != nil {
		words = append(words, a.wordAbout(w.UID, picture.Deletion, *e.Deleted))
	}
	if e.Doubt != nil {
		d := a.wordAbout(w.UID, map[bool]picture.Kind{true: picture.Lost, false: picture.Unplaced}[e.Doubt.Why == disconnected], e.Doubt.mark)
		if d.Subject, d.Shared = w.Subject, w.Shared; e.Doubt.Why == noFix {
			d.Body = []byte(noFix)
		}
		words = append(words, d)
	}
	return words
}

// alertKindOf goes by the type of the event that a saved feature was drawn from. It is 0 for one that is no alert.
func alertKindOf(uid string, feature json.RawMessage) picture.Kind {
	var saved struct {
		Properties struct{ Type, Stale, Color string }
	}
	_ = json.Unmarshal(feature, &saved) // what is missing is no alert
	if saved.Properties.Stale == "" || saved.Properties.Color != alarmColour {
		return 0
	} else if (cot.Event{UID: uid, Type: saved.Properties.Type}).IsBreach() {
		return picture.Breach
	}
	return picture.Alarm
}

// wordAt says nothing yet.
func (a *atlas) wordAt(m mark, t tenure) *picture.Word {
	w := m.word()
	if c := &w.Cursor; !w.Recovered {
		*c = cmp.Or(cursorOf(a.cursorAt(m.Place)), *c)
		c.Seq = m.Seq
	} else {
		w.Origin = cmp.Or(cursorOf(a.cursorAt(m.Place)), w.Origin)
	}
	if w.Subject, w.Shared, w.Removes, w.Call, w.AllClear = t.Subject, t.Shared, t.Cancels, t.Call, t.AllClear; !t.Until.IsZero() {
		w.Time = cmp.Or(w.Time, t.Until.Add(-time.Millisecond))
		w.Expires = t.Until.Sub(w.Time)
	} else if t.Lingers {
		w.Expires = time.Hour // how long makes no difference
	}
	return w
}

func (a *atlas) wordAbout(uid string, kind picture.Kind, m mark) *picture.Word {
	w := a.wordAt(m, tenure{})
	w.UID, w.Kind = uid, kind
	return w
}

// valueOf is what a word's update says of its subject.
func valueOf(w *picture.Word) []*picture.Word {
	if w.Subject == "" || w.Shared {
		return nil
	}
	u := w.Update
	u.Body = nil
	words := slices.DeleteFunc(picture.Read(u).Words, func(other *picture.Word) bool { return other.Kind <= picture.Message })
	for _, value := range words {
		value.Footing = w.Footing
	}
	return words
}

func (e savedEntry) reportWords(key string, w *picture.Word) []*picture.Word {
	r := e.Report
	var saved struct {
		Geometry struct{ Coordinates json.RawMessage }
	}
	var point [2]float64
	_ = json.Unmarshal(e.Feature, &saved) // it may have none
	if json.Unmarshal(saved.Geometry.Coordinates, &point) == nil {
		r.At = crew.Place{Lat: point[1], Lon: point[0]}
	}
	if w.Sender, w.Time, w.Sent, w.UID, w.Form, w.Body = r.Sender, r.Time, r.Sent, r.ID, picture.Report, r.Encode(); isCrewsSubject(key) {
		w.Subject, w.FromState = key, true
	}
	switch w.Kind = cmp.Or(map[crew.Kind]picture.Kind{crew.SOS: picture.Alarm, crew.Safe: picture.Cancellation}[r.Kind], picture.Thing); {
	case r.Kind == photo:
		w.Kind, w.Form, w.Body, w.Photo, w.UID, w.Cursor = picture.Note, picture.File, nil, r.Photo, picture.PhotoUID(r.Sender, r.Photo), cmp.Or(cursorOf(r.Cursor), w.Cursor)
	case r.Kind == marker:
		var feature geojson.Object
		_ = json.Unmarshal(e.Feature, &feature) // the map had drawn it
		w.Form, w.Body = picture.Feature, geojson.NewFeature(r.ID, map[string]string{"name": r.Text}, feature["geometry"])[0]
	case e.Feature == nil && r.Kind == crew.Note:
		if before, id, isMadeUp := strings.Cut(w.UID, cot.MadeUp("")); isMadeUp {
			w.UID = before + strings.TrimSuffix(id, "-0")
		}
		w.Kind = picture.Note
	}
	words := []*picture.Word{w}
	w.HadEnded = e.Removed
	if w.Subject != "" {
		words = append(valueOf(w), w)
		words[0].FromState = true
	}
	return words
}

func (r *savedMap) importAlerts(b *board) {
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
}

// keyBreaches gives them today's keys, since earlier releases kept them as alarms.
func (r *savedMap) keyBreaches(b *board) {
	for key, one := range maps.Clone(b.alerts) {
		uid, isAlarm := strings.CutPrefix(key, alarmKey)
		isBreach := func(key string) bool { return alertKindOf(uid, r.Features[key].Feature) == picture.Breach }
		if isAlarm && !one.IsEnd && (isBreach(key) || isBreach(geojson.KeyOf(uid))) {
			b.forget(key)
			one.Key, b.changed = alarmKeyOf(&picture.Word{Kind: picture.Breach, UID: uid}), nil
			b.put(one)
		}
	}
}

func convertMark(m *mark, t *tenure) {
	m.Name, m.Unjudged = m.Place.Name(), m.Recovered || m.Place[2] != m.Seq
	m.Recovered, t.Lingers = m.Unjudged, strings.HasPrefix(t.Subject, "cot/")
	t.Shared = t.Lingers || strings.HasPrefix(t.Subject, "mqtt/")
}

// convertAlert takes one of any format, and its line in the file if it has one.
func convertAlert(a alert, line []byte) alert {
	if a.UID == "" && a.Text != "" { // earlier releases rang for all that they read
		a.Leave, a.HasRung = inFull, true
		a.IsEnd = strings.Contains(a.Key, alarmKey) && (strings.HasSuffix(a.Text, " is cancelled.") || strings.HasSuffix(a.Text, geojson.TakenOff))
	}
	if !a.Name.IsZero() || a.Place == (place{}) {
		return a
	}
	var saved struct {
		Alert struct{ Replaced, Expired bool }
	}
	if _ = json.Unmarshal(line, &saved); saved.Alert.Replaced { // it has been read once already
		a.Fate = picture.Replaced
	} else if saved.Alert.Expired {
		a.Fate = picture.Expired
	}
	a.Cancels, a.Recovered, a.Dropped = a.Removal, a.Carrier != place{}, a.Dropped && a.Text == ""
	if convertMark(&a.mark, &a.tenure); a.Astray == "superseded" { // by a later order with the same words
		a.Astray, a.Fate, a.Dismissed = unconfirmed, picture.Replaced, false
	}
	if call := (report{Sender: a.Sender, Report: crew.Report{Kind: crew.SOS}}); isCrewsSubject(a.Feature) && strings.HasPrefix(a.Text, call.words()) {
		a.Call = cot.Crew(a.Sender).Own(strings.TrimPrefix(crew.OwnSubject(a.Feature), "cot/"))
	}
	if a.Stranded = a.Astray != ""; !strings.HasPrefix(a.Key, alarmKey) && !strings.HasPrefix(a.Key, astrayKey) {
		a.Key = a.Name.String()
	}
	return a
}

// keyOf is a message's uid, unless an earlier release has saved it under its name. Format 5 did not know that of a crew's report on a subject.
func (b *board) keyOf(w *picture.Word) string {
	if _, isKnown := b.alerts[w.UID]; isKnown {
		return w.UID
	} else if old, isKnown := b.alerts[picture.MessageUID(w.Update)]; isKnown {
		return old.Key
	} else if old, isKnown := b.alerts[markOf(w).Place.Name().String()]; isKnown && old.Sender != "" {
		return old.Key
	}
	return w.UID
}
