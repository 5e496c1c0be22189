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
	at, life, name := Point{e.Lat, e.Lon}, e.Stale.Sub(e.Time), fmt.Sprintf("%.200s", cmp.Or(e.Callsign, e.room.sender, e.UID))
	remarks := "(This was too long for ATAK, and its details are left out.) " + e.Remarks
	var text []byte
	switch {
	case e.IsChat():
		text = Notice(fmt.Sprintf("%.16x", sha256.Sum256([]byte(e.UID))), e.Time, name+": "+remarks)
	case e.IsCancel():
		text = Cancellation(e.UID, e.Time)
	case e.IsEmergency():
		text = Contact{UID: fmt.Sprintf("%.*s", MaxUID, e.Raiser()), Callsign: name}.alert(e.UID, e.Type, at, e.Time, life, remarks)
	case e.Form() != MarkerForm:
		text = deletion(e.Time, Event{UID: e.Subject(), Type: "none"}, e.Disconnects == "")
	default:
		text = composeAt(at, e.UID, e.Type, e.Time, life, func(out *bytes.Buffer) {
			if newTag("contact", "callsign", name).write(out, "/>"); e.Archived {
				out.WriteString("<archive/>")
			}
			newTag("remarks").writeAround(out, shortened(remarks))
		})
	}
	fitted, err := Parse(text)
	if err != nil || len(text) > MaxEvent { // its very type is too long
		fitted, _ = Parse(e.TooLong())
	}
	fitted.To, fitted.Arrived = e.To, e.Arrived
	return fitted
}

// TooLong is a chat message which says that ATAK is not shown an event. A client shows it once.
func (e Event) TooLong() []byte {
	return Notice(fmt.Sprintf("%.16x", sha256.Sum256(e.XML)), e.Time, fmt.Sprintf("%.200q is too long for ATAK. Look for it on the tidecast map.", cmp.Or(e.Callsign, e.UID)))
}
