package bridge

import "tidecast"

const withoutSubject = "published an update without its subject, so the state will lack it: %v"

// Label is a tidecast.Stream's. It refuses nothing, since the messages have nowhere else to go.
func (b *Bridge) Label(update []byte) (tidecast.Label, error) {
	return b.LabelWithin(update, len(update)), nil
}

// LabelWithin is Label for an update that is offered as a part of so many bytes.
func (b *Bridge) LabelWithin(update []byte, size int) (label tidecast.Label) {
	if b.LabelOf != nil {
		label = b.LabelOf(update)
	}
	if err := label.Check(size); err != nil {
		b.Count(1, withoutSubject, err)
		return label.WithoutSubject()
	}
	return label
}

// TellOfLostLabel hears how each attempt ended.
func (b *Bridge) TellOfLostLabel(a tidecast.Attempt) {
	if a.Verdict == tidecast.Accepted && a.Reason != "" {
		b.Count(1, withoutSubject, a.Reason)
	}
}
