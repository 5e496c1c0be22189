package picture

import (
	"cmp"
	"slices"
)

// address settles whether a message of the post's is this crew's business. It is if it is addressed to the crew, or ends an order that was.
func (p *Picture) address(s *Said) {
	isOurs := !s.ForOthers
	if name, isEnding := Ending(s.Subject); isEnding {
		for _, ended := range inOrder(p.store.words(KeyOfMessage(name.String()))) {
			if ended.Kind == Message {
				isOurs = !ended.ForOthers
			}
		}
	} else if s.Subject != "" && (s.ForOthers || s.Removes) {
		isOurs = p.addressEnd(s)
	}
	if !isOurs && (s.Fate == Stands || s.Fate == Withdrawn) {
		s.Fate = ForOthers
	}
}

// addressEnd keeps one rule for a subject that has had orders for others: either the crew's last order holds it, or the first
// message after that order stands as its cancellation. So no order leaves a screen unannounced, and none that stands is called cancelled.
func (p *Picture) addressEnd(s *Said) (isOurs bool) {
	all, holder := p.ordersOn(s.Subject, Anybody), p.subject(s.Subject).latest
	if s.Footing == Void { // which is taken back only where it was heard
		before := p.cancelled(s.Word)
		return slices.ContainsFunc(before, func(w *Word) bool { return !w.ForOthers }) || !s.ForOthers && len(before) == 0
	} else if !slices.ContainsFunc(all, func(w *Word) bool { return w.ForOthers }) {
		return true
	}
	var order, end, held *Word
	for _, w := range all {
		if holder != nil && w.Name == holder.Name {
			held = w
		}
		if !w.ForOthers && !w.Removes && (order == nil || order.wasGivenBefore(w)) {
			order = w
		}
	}
	if order == nil || held != nil && !held.ForOthers && !held.Removes {
		return false
	}
	for _, w := range all {
		if (w.Removes || w.ForOthers && !w.Shared) && order.wasGivenBefore(w) && (end == nil || w.wasGivenBefore(end)) {
			end = w
		}
	}
	if end = cmp.Or(end, held); end == nil || end.Key() != s.Key() || !s.Removes && !order.Until().IsZero() && !order.Until().After(s.Time) {
		return false
	}
	cancellation := *s.Word
	cancellation.Removes, cancellation.Label.To, cancellation.Expires, cancellation.Form, cancellation.Event, cancellation.Body = true, "", 0, Whole, nil, nil
	if cancellation.ends, s.Word = order, &cancellation; s.Fate != Removed {
		s.Fate = Stands // since what has come after it says nothing to this crew
	}
	return true
}

// wasGivenBefore goes by the posts' times where one is superseded, since that puts it before all others in the state.
func (w *Word) wasGivenBefore(other *Word) bool {
	if (w.Superseded || other.Superseded) && !w.Time.Equal(other.Time) {
		return w.Time.Before(other.Time)
	}
	return w.BeforeInState(other)
}

// endsOf is linked to those of a subject's messages that address judges by the others.
const endsOf Key = "c"

// linkAddressed has them judged again as each of the others is read, which may be at any time.
func (p *Picture) linkAddressed(message *Word) {
	if name, isEnding := Ending(message.Subject); isEnding {
		p.link(KeyOfMessage(name.String()), message.Key(), Word{})
	} else if message.ForOthers || message.Removes {
		p.link(endsOf+Key(message.Subject), message.Key(), Word{})
	}
	for _, l := range p.linked(endsOf + Key(message.Subject)) {
		p.changed.add(Key(l.UID))
	}
}

// Addressed puts whom an order is for before its words.
func Addressed(w *Word, words string) string {
	if w.Label.To == "" {
		return words
	} else if w.ToUnsure {
		return "To " + w.Label.To.String() + " (MAYBE NOT YOU: the post could not tell who that is, and sent it to all): " + words
	}
	return "To " + w.Label.To.String() + ": " + words
}
