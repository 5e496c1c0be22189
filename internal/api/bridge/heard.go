package bridge

import (
	"context"
	"slices"

	"tidecast"
)

// surveyForHeard gives the post's cursor only to messages that were here before it was asked for.
// An earlier cursor could pass off an event that was sent again as a copy of its first sending.
func (o *Outbox) surveyForHeard(ctx context.Context) (Survey, error) {
	lacking := o.lackingHeard()
	s, err := o.Survey(ctx)
	o.setHeard(lacking, s.Status.Cursor)
	return s, err
}

func (o *Outbox) lackingHeard() []*Message {
	if !o.SavesHeard {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(o.AllHeld(), func(m *Message) bool { return !m.Heard.Term.IsZero() })
}

func (o *Outbox) setHeard(messages []*Message, at tidecast.Cursor) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range messages {
		if !m.Accepted && !at.Term.IsZero() {
			m.Heard = at
			o.Touch(m)
		}
	}
}

// labeller relies on a stream's labelling each body once, in order.
func (o *Outbox) labeller(f *feed) func([]byte) (tidecast.Label, error) {
	if !o.SavesHeard {
		return o.Label
	}
	return func(update []byte) (tidecast.Label, error) {
		label, err := o.Label(update)
		o.mu.Lock()
		defer o.mu.Unlock()
		label.Heard, f.unlabelled = f.unlabelled[0].Heard, f.unlabelled[1:]
		return label, err
	}
}

// heardOf is for an offer that a lane's stream has been given, and that is not yet accepted.
func (o *Outbox) heardOf(kind laneKind, counter uint64) tidecast.Cursor {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.feeds[kind]
	if f.void {
		return tidecast.Cursor{}
	}
	return o.queue.lanes[kind].offered[f.given-1-int(f.last.Counter-counter)].Heard
}
