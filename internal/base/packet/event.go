package packet

// Event is what the updates have in common of all publishers that have heard one thing. See Label.Trailer.
type Event struct {
	Subject string
	// Name is the label and the body, less the trailer. It shares the record's bytes.
	Name []byte
}

// Event reports false for an update that no other publisher's can stand for.
func (r Record) Event() (Event, bool) {
	l, body, _ := r.CutLabel()
	if l.Trailer == 0 || l.Trailer > len(body) {
		return Event{}, false
	}
	return Event{l.Subject, r.Body[:len(r.Body)-l.Trailer]}, true
}
