package livemap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
)

// namelessKey begins the key of a feature that has no id, and reportKey that of a crew's report that has no subject of its own.
// No id can give such a key.
const namelessKey, reportKey = "update ", "report "

// Why a unit may no longer be where it is drawn. The page puts these after its name.
const disconnected, noFix, unplaced, mayBeOld = "disconnected", "no GPS fix", "not its latest reading", "may be old"

// entry is a feature or a crew's report, as the page gets it.
type entry struct {
	mark
	tenure
	// Removed says that the page is to take away what it has under this key.
	Removed bool            `json:"removed,omitzero"`
	Feature json.RawMessage `json:"feature,omitzero"`
	Doubt   *doubt          `json:"doubt,omitzero"`
	// Urgent has it drawn above all else.
	Urgent bool `json:"urgent,omitzero"`
	// Report is set for what a crew has sent, which has no Feature if it has no place. Unsure says that the state is being read again.
	Report *report `json:"report,omitzero"`
	Unsure bool    `json:"unsure,omitzero"`

	unit                 picture.Key
	isAlert, isFromState bool
	revision             uint64
}

// doubt is word, later than a feature, that it may have moved. A crew that has dropped out is the one
// that others must be able to find, so it stays at its last place.
type doubt struct {
	Why string `json:"why"`
}

func (e entry) isLike(old entry) bool {
	return e.Removed == old.Removed && e.mark == old.mark && e.unit == old.unit && e.Unsure == old.Unsure && e.isFromState == old.isFromState &&
		bytes.Equal(e.Feature, old.Feature) && *cmp.Or(e.Doubt, new(doubt)) == *cmp.Or(old.Doubt, new(doubt))
}

// entriesOf draws an alert in place of its unit's earlier position, and beside a later one.
func (a *atlas) entriesOf(unit picture.Unit) map[string]entry {
	sight, shown := unit.For(a.isForUs), unit.Alerts()
	if end := sight.Cancellation; end.Stands() && end.Sender != "" && end == sight.LastCall() && !end.Before(sight.Deletion) {
		shown = append(shown, end)
	}
	isHidden := func(alert *picture.Said) bool {
		return alert.Kind != picture.Cancellation && sight.Thing.Before(alert) && (alert.Sender != "" || featureOf(alert.Word) != nil)
	}
	thing := sight.Thing
	if thing == nil && sight.Unplaced != nil && sight.Unplaced.Sender != "" {
		thing = sight.Unplaced // which is listed, though it has never had a place
	}
	if thing.Stands() && !slices.ContainsFunc(shown, isHidden) {
		shown = append(shown, thing)
	}
	entries := map[string]entry{}
	for _, said := range slices.Backward(shown) {
		e := entry{mark: markOf(said.Word), tenure: tenureOf(said.Word), isAlert: said.Kind == picture.Alarm || said.Kind == picture.Breach}
		key := keyOfFeature(said.Word)
		if said.Sender != "" {
			key = a.describeReport(&e, unit, said)
		} else if e.Feature, e.Urgent = featureOf(said.Word), said.Urgent || e.isAlert; e.Feature == nil {
			continue
		}
		if _, isTaken := entries[key]; isTaken {
			key = alarmKeyOf(said.Word)
		}
		if e.Doubt = doubtOf(said, sight, shown); said.TwinOf != "" {
			e.Doubt = nil // it is still an alarm, and the panel says the rest
		}
		entries[key] = e
	}
	return entries
}

func keyOfFeature(w *picture.Word) string {
	if !strings.HasPrefix(w.UID, cot.MadeUp("")) || w.Form != picture.Feature {
		return geojson.KeyOf(w.UID)
	} else if w.Footing != picture.InStream { // whose number may be another's now
		return namelessKey + w.UID
	}
	return fmt.Sprint(namelessKey, w.Cursor.Seq, ".", w.UID[strings.LastIndex(w.UID, "-")+1:])
}

func doubtOf(said *picture.Said, s picture.Sight, shown []*picture.Said) *doubt {
	switch {
	case said.Before(s.Lost) && !s.Lost.Before(s.Unplaced):
		return &doubt{disconnected}
	case said.Before(s.Unplaced) && said == s.Thing && s.Unplaced.Body == nil:
		return &doubt{unplaced}
	case said.Before(s.Unplaced) && said == s.Thing, said == s.Thing && said.Sender == "" && slices.ContainsFunc(shown, said.Before): // an alarm with no fix
		return &doubt{noFix}
	case said == s.Thing && (said.MayBeOlder() || said.Sender == "" && said.MayRepeat):
		return &doubt{mayBeOld}
	}
	return nil
}

// featureOf is nil for a word that has no place.
func featureOf(w *picture.Word) json.RawMessage {
	if w.Form == picture.Feature {
		return w.Body
	} else if w.Form != picture.Event {
		return nil
	}
	raw, _ := eventContent(w.Event)
	if f, err := geojson.Parse(raw); err == nil && !f.Unfixed && !f.Removes {
		return f.JSON
	}
	return nil
}

// describeReport returns the entry's key. It has none of the crew's own properties: the page names and colours it by its sender and its kind.
func (a *atlas) describeReport(e *entry, unit picture.Unit, said *picture.Said) (key string) {
	r := reportOf(said.Word)
	if said.Kind == picture.Alarm { // which moves along with its crew
		if at := a.picture.Caller(said.Word, r.geometry != nil); at != nil {
			r.geometry = reportOf(at).geometry
		}
	}
	if e.Report = &r; r.geometry != nil {
		e.Feature = geojson.NewFeature(r.Sender, geojson.Object{}, r.geometry)[0]
	}
	if said.Subject == "" || said.IsOneOfMany {
		return reportKey + said.UID
	}
	e.isFromState = slices.ContainsFunc(unit.Words, func(other picture.Said) bool { return other.FromState && other.Is(said.Word) })
	e.Unsure = e.isFromState && !a.picture.HasState(said.Subject)
	return said.Subject
}

func isCrewsSubject(key string) bool { return strings.HasPrefix(key, crew.Prefix) }
