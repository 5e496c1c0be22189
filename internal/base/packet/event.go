package packet

import "bytes"

// Event is what the updates have in common of all publishers that have heard one thing. See Label.Trailer.
type Event struct {
	Subject string
	// Name is the body, less the trailer. It shares the record's bytes.
	Name  []byte
	label Label
}

// Event reports false for an update that no other publisher's can stand for.
func (r Record) Event() (Event, bool) {
	l, body, _ := r.CutLabel()
	if l.Trailer == 0 || l.Trailer > len(body) {
		return Event{}, false
	}
	return Event{l.Subject, body[:len(body)-l.Trailer], l}, true
}

// StandsFor reports that a reader who has e learns nothing from the other, which may have lost its subject for want of room.
func (e Event) StandsFor(other Event) bool {
	return (e.label == other.label || other.label == Label{Trailer: e.label.Trailer}) && bytes.Equal(e.Name, other.Name)
}
