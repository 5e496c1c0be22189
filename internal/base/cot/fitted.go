package cot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
)

// Fitted is an event that ATAK can take. A longer one keeps its uid, type, place, times and name, and the start of its remarks.
// A route or a drawing is never shown in part: it takes away any earlier one, and has TooLong said of it.
func (e Event) Fitted() Event {
	if len(e.XML) <= MaxEvent {
		return e
	}
	remarks := "(This was too long for ATAK, and its details are left out.) " + e.Remarks
	var text []byte
	switch {
	case e.IsChat():
		text = Notice(fmt.Sprintf("%.16x", sha256.Sum256([]byte(e.UID))), e.Time, e.shortName()+": "+remarks)
	case e.Form() != MarkerForm && !e.IsEmergency():
		text = deletion(e.Time, Event{UID: e.Subject(), Type: "none"}, e.Disconnects == "")
	default:
		text = e.withOnly(remarks)
	}
	fitted, err := ParseAt(text, e.Time)
	if err != nil || len(text) > MaxEvent { // its very type is too long
		fitted, _ = ParseAt(e.TooLong(), e.Time)
	}
	fitted.To, fitted.Arrived = e.To, e.Arrived
	return fitted
}

// Abridged has an event's Label, type, place, times and name, and those words for its details. It reports false if there is no such event.
func (e Event) Abridged(words string) (Event, bool) {
	text := e.withOnly(fmt.Sprintf("%s %.500s", words, e.Remarks))
	if e.Subject() != e.UID {
		text = deletion(e.Time, Event{UID: e.Subject(), Type: "none"}, e.Disconnects == "")
	}
	short, err := Parse(withDetail(text, addressedTo(e.To)))
	return short, err == nil && short.Label() == e.Label()
}

func (e Event) shortName() string {
	return fmt.Sprintf("%.200s", cmp.Or(e.Callsign, e.room.sender, e.UID))
}

func (e Event) withOnly(remarks string) []byte {
	at, life := Point{e.Lat, e.Lon}, e.Stale.Sub(e.Time)
	if e.IsCancel() {
		return Cancellation(e.UID, e.Time)
	} else if e.IsEmergency() {
		return Contact{UID: fmt.Sprintf("%.*s", MaxUID, e.Raiser()), Callsign: e.shortName()}.alert(e.UID, e.Type, at, e.Time, life, remarks)
	}
	return composeAt(at, e.UID, e.Type, e.Time, life, func(out *bytes.Buffer) {
		if newTag("contact", "callsign", e.shortName()).write(out, "/>"); e.Archived {
			out.WriteString("<archive/>")
		}
		newTag("remarks").writeAround(out, shortened(remarks))
	})
}

// TooLong is a chat message which says that ATAK is not shown an event. A client shows it once.
func (e Event) TooLong() []byte {
	return Notice(fmt.Sprintf("%.16x", sha256.Sum256(e.XML)), e.Time, fmt.Sprintf("%.200q is too long for ATAK. Look for it on the tidecast map.", cmp.Or(e.Callsign, e.UID)))
}
