package picture

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"tidecast"
)

// subject is what ends the words that last with it. Each of its words may be nil.
type subject struct {
	latest, sweep, expiry *Word
	// verdict says that as of its Cursor the state had the update with its Name, or if it Removes, none.
	verdict *Word
	// These are the numbers of its last value and its last sweep that came straight into the stream.
	valueSeq, sweepSeq uint64
	// stamp is the highest that it has had in the stream, but for superseded values.
	stamp tidecast.Stamp
	// shed is the stamp of a crew's value that the post has taken out of the state only to make room. That has not ended it.
	shed tidecast.Stamp
}

// sheds reports the post's removal of a crew's value that is past that crew's share. It has that value's stamp, and nobody else can remove one.
func (w *Word) sheds(value *Word) bool {
	return w.Removes && w.Sender == "" && value.Sender != "" && !w.Stamp.IsZero() && w.Stamp == value.Stamp && w.Footing != Void
}

// isStraight reports that nothing but its number orders a word of the post's.
func (w *Word) isStraight() bool {
	return w.Sender == "" && w.Stamp.IsZero() && !w.isFromBranch() && !w.hasWaited() && !w.Superseded && !w.Unjudged
}

// hasEndedForGood reports that no other update can bring a word back.
func (s subject) hasEndedForGood(w *Word) bool {
	return w.isStraight() && (w.Cursor.Seq < s.valueSeq || w.Kind == Thing && w.Cursor.Seq < s.sweepSeq)
}

// inOrder does not depend on the order in which the words came.
func inOrder(words map[slot]*Word) (all []*Word) {
	for _, at := range slices.SortedFunc(maps.Keys(words), func(a, b slot) int { return bytes.Compare(a[:], b[:]) }) {
		all = append(all, words[at])
	}
	return all
}

var verdictSlot, expirySlot = slotOf(verdict), slotOf(expiry)

func (p *Picture) subject(name string) subject {
	words := p.store.words(keyOfSubject(name))
	return subjectOf(name, words, words[verdictSlot])
}

func subjectOf(name string, words map[slot]*Word, v *Word) subject {
	s, isBefore := subject{verdict: v, expiry: words[expirySlot]}, (*Word).BeforeInState
	if isCrews(name) {
		isBefore = reportBefore
	}
	for _, w := range words {
		if w.Footing == InStream && !w.Superseded && w.Stamp.Compare(s.stamp) > 0 {
			s.stamp = w.Stamp
		}
	}
	all := inOrder(words)
	for _, w := range all {
		if w.Stamp.Compare(s.shed) > 0 && slices.ContainsFunc(all, w.sheds) {
			s.shed = w.Stamp
		}
	}
	for _, w := range all {
		if w.Kind == value && w.isStraight() {
			s.valueSeq = w.Cursor.Seq
		} else if w.Kind == sweep && w.isStraight() {
			s.sweepSeq = w.Cursor.Seq
		}
		switch {
		case w.Kind >= verdict || w.Footing == Void || w.isSuperseded() || s.isOutdated(w) || w.Removes && s.hasShed(w):
		case w.Kind == sweep:
			if s.sweep == nil || s.sweep.Before(w) {
				s.sweep = w
			}
		case isCrews(name) && s.isAbsent(w):
		case s.latest == nil || isBefore(s.latest, w):
			s.latest = w
		}
	}
	return s.withAlertKept(name, words)
}

func (s subject) hasShed(w *Word) bool { return !s.shed.IsZero() && w.Stamp == s.shed }

// isAbsent reports that the state has taken account of a word's update, and does not have it.
func (s subject) isAbsent(w *Word) bool {
	v := s.verdict
	switch {
	case v == nil || w.Footing != InStream || w.Cursor.Seq > v.Cursor.Seq || v.Removes && s.hasShed(w):
		return false
	case w.Removes:
		return !v.Removes
	case w.Shared:
		return v.Removes && w.Expires == 0
	}
	return v.Removes || v.Name != w.Name
}

// fateBySubject takes a word that lasts with one.
func (p *Picture) fateBySubject(w *Word) Fate {
	switch s := p.subject(w.Subject); {
	case w.isSuperseded(), s.isOutdated(w), w.isStraight() && w.Cursor.Seq < s.valueSeq, s.latest != nil && !s.latest.Is(w) && (isCrews(w.Subject) || w.BeforeInState(s.latest)):
		return Replaced
	case s.expiry != nil && s.expiry.Name == w.Name:
		return Expired
	case s.isAbsent(w):
		return Absent
	}
	return Stands
}

// reconcile keeps the state's verdict on a subject where the words alone would say otherwise. It then outlasts the watch, and a restart.
func (p *Picture) reconcile(name string) {
	key := keyOfSubject(name)
	v, isKnown := p.state.verdictOn(name)
	words := p.store.words(key)
	held := words[verdictSlot]
	if !isKnown || held != nil && held.Cursor.Seq > v.Cursor.Seq {
		return
	}
	switch latest := subjectOf(name, words, nil).latest; {
	case latest == nil && !v.Removes, latest != nil && latest.Footing == InStream && latest.Cursor.Seq <= v.Cursor.Seq && !(subject{verdict: v}).isAbsent(latest):
		if held != nil {
			p.set(key, verdictSlot, nil)
		}
	case held == nil && latest != nil && latest.Footing == InStream && latest.Cursor.Seq > v.Cursor.Seq && !isCrews(name): // which has replaced all that the state speaks of
	case held == nil || held.Name != v.Name || held.Removes != v.Removes || held.Cursor.Seq < v.Cursor.Seq:
		p.set(key, verdictSlot, v)
	}
}

// awaitExpiry is due after each change to a subject.
func (p *Picture) awaitExpiry(name string) {
	s, key := p.subject(name), keyOfSubject(name)
	if s.latest == nil || s.latest.Until().IsZero() || s.isAbsent(s.latest) && s.expiry != nil {
		p.unlink(expiring, key)
		return
	}
	var due Word
	due.Time, due.Name = s.latest.Until(), s.latest.Name
	p.link(expiring, key, due)
	p.expireOne(&due, key)
}

func (p *Picture) expire() {
	if p.Clock.isDue() {
		for _, due := range p.linked(expiring) {
			p.expireOne(due, Key(due.UID))
		}
	}
}

// expireOne keeps an expiry as a word, so that a clock that is set back undoes it only if the state still has the value.
func (p *Picture) expireOne(due *Word, key Key) {
	hasPassed := p.Clock.HasPassed(due.Time)
	if !hasPassed {
		p.Clock.wakeAt(due.Time)
	}
	switch held := p.store.words(key)[expirySlot]; {
	case hasPassed && (held == nil || held.Name != due.Name):
		p.set(key, expirySlot, &Word{Update: tidecast.Update{Name: due.Name}, Kind: expiry, UID: key.UID()})
	case !hasPassed && held != nil && p.Clock.isCurrent && p.state.isExact && p.state.values[key.UID()].name == held.Name:
		p.set(key, expirySlot, nil)
	}
}

// Latest is a subject's last update, or nil. It has no body.
func (p *Picture) Latest(subject string) *Word {
	p.mu.Lock()
	defer p.unlock()
	return p.subject(subject).latest
}

// HasHadRoutineValue reports that a subject has had other values than orders.
func (p *Picture) HasHadRoutineValue(subject string) bool {
	p.mu.Lock()
	defer p.unlock()
	return slices.ContainsFunc(inOrder(p.store.words(keyOfSubject(subject))), func(w *Word) bool { return w.WasRoutine })
}

// Cancelled returns the orders that a removal of their subject ends, from the oldest. If they had ended already, it has the last one.
func (p *Picture) Cancelled(removal *Word) []*Word {
	p.mu.Lock()
	defer p.unlock()
	return p.cancelled(removal)
}

// ordersOn picks among the messages that a subject has had, from the oldest.
func (p *Picture) ordersOn(subject string, isPicked func(*Word) bool) (orders []*Word) {
	for _, l := range p.linked(ordersOf + Key(subject)) {
		all := inOrder(p.store.words(Key(l.UID)))
		if at := slices.IndexFunc(all, func(w *Word) bool { return w.Kind == Message && w.Footing != Void }); at >= 0 && isPicked(all[at]) {
			orders = append(orders, all[at])
		}
	}
	slices.SortStableFunc(orders, func(a, b *Word) int { return compareBy((*Word).BeforeInState, a, b) })
	return orders
}

func (p *Picture) cancelled(removal *Word) (orders []*Word) {
	if removal.ends != nil {
		return []*Word{removal.ends}
	}
	for _, w := range slices.Backward(p.ordersOn(removal.Subject, func(w *Word) bool { return w.wasGivenBefore(removal) })) {
		if len(orders) > 0 && (w.Removes || !w.Shared) {
			break
		} else if !w.Removes {
			orders = append(orders, w)
		}
	}
	slices.Reverse(orders)
	return orders
}

const mostQuoted = 20

// Quote has the words of what Cancelled has returned.
func Quote(orders []*Word, wordsOf func(*Word) string) string {
	var texts []string
	if len(orders) > mostQuoted {
		texts, orders = []string{"…"}, orders[len(orders)-mostQuoted:]
	}
	for _, order := range orders {
		texts = append(texts, wordsOf(order))
	}
	return strings.Join(texts, "\n")
}

func compareBy(isBefore func(a, b *Word) bool, a, b *Word) int {
	if isBefore(a, b) {
		return -1
	} else if isBefore(b, a) {
		return 1
	}
	return 0
}
