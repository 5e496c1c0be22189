package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/lineage"
)

// Any reader may keep just a number. Only the node can then tell it that it has read a branch, and after a crash nobody else
// in reach may know of that branch. So no reader gets a number until the node's disk has one as high.
// While the stream flows, the node saves a number that is still to come, and nobody waits.

const (
	// toldGap is the least time between saves for readers while the node catches up, which spares the card.
	toldGap = 100 * time.Millisecond
	// toldPatience is how long they wait for one. A disk that hangs must not keep the stream from them.
	toldPatience = time.Second
	// paceSpan is the time over which the stream's pace is measured.
	paceSpan = time.Second
	// spansAhead is how far a saved number leads a flowing stream. It is renewed at half of that.
	spansAhead = 4
)

// told bounds the updates that readers may have had.
type told struct {
	Term TermID
	// Seq was delivered, and the Ahead numbers that follow it may have been.
	Seq   uint64
	Ahead uint64 `json:",omitempty"`
}

func (t told) ceiling() uint64 { return t.Seq + t.Ahead }

// telling is the saving of that.
type telling struct {
	// reached may be beyond what is delivered, as the cursor of a state can be.
	reached told
	// durable is on the disk, and pending on its way there.
	durable, pending told
	saving           bool
	// until is the end of the wait for a save, or of the rest after one.
	until time.Duration
	saved func()
	pace  pace
}

// pace measures the stream for as long as somebody reads it.
type pace struct {
	measuring, read bool
	endsAt          time.Duration
	from            uint64
	// last is how many updates the last span had, and steady the lesser of the last two, so that a burst is no flow.
	last, steady uint64
}

// MayTell reports whether a reader may have an update that it has read, and those before it. If not, ask again
// at that time, or once saved has been called for any reader.
func (l *replica) MayTell(now time.Duration, update Cursor, saved func()) (may bool, askAt time.Duration) {
	s, t := &l.state, &l.telling
	// One that has been stranded since it was read is among the Reused.
	reached := l.toldSoFar()
	if reached.Seq = max(reached.Seq, update.Seq); update.Seq == 0 || !l.covers(reached, update) {
		return true, now
	}
	if !t.pace.measuring {
		t.pace = pace{measuring: true, endsAt: now + paceSpan, from: reached.Seq}
	}
	t.reached, t.saved, t.pace.read = reached, saved, true
	if l.covers(t.durable, update) {
		return true, now
	}
	if !l.covers(s.Told, update) {
		l.setTold()
	}
	if s.err != nil {
		return true, now
	}
	if now >= t.until || !l.Behind() {
		l.saveTold(now)
	}
	return now >= t.until, t.until
}

func (l *replica) toldSoFar() told {
	last := told{Term: l.history.delivered.Term, Seq: l.history.delivered.Seq}
	for _, t := range []told{l.telling.reached, l.state.Told} {
		last.Seq = max(last.Seq, min(t.Seq, l.updatesShared(t.Term, last.Term)))
	}
	return last
}

func (l *replica) updatesShared(a, b TermID) uint64 {
	return lineage.Share(l.terms.Find(a), l.terms.Find(b)).Updates
}

// covers reports that an update is in the history that ends with last.
func (l *replica) covers(last told, update Cursor) bool {
	return update.Seq <= min(last.ceiling(), l.updatesShared(last.Term, update.Term))
}

// setTold may lower the ceiling. Any save can take that to the disk, so a higher one stops counting at once.
func (l *replica) setTold() {
	t, next := &l.telling, l.toldSoFar()
	next.Ahead = spansAhead * t.pace.steady
	for _, earlier := range []*told{&t.durable, &t.pending} {
		if earlier.Term != next.Term {
			earlier.Ahead = 0
		} else if earlier.ceiling() > next.ceiling() {
			*earlier = next
		}
	}
	l.state.Told = next
}

func (l *replica) saveTold(now time.Duration) {
	t := &l.telling
	if t.saving {
		return
	}
	t.saving, t.until, t.pending = true, now+toldPatience, l.state.Told
	saving := t.pending
	l.saveState(func(now time.Duration, err error) {
		if t.saving, t.until = false, now+toldGap; err == nil {
			if t.durable = t.pending; l.state.Told != saving && !l.Behind() {
				l.saveTold(now)
			}
		}
		t.saved()
	})
}

func (l *replica) paceDeadline() time.Duration {
	if p := l.telling.pace; p.measuring {
		return p.endsAt
	}
	return control.Never
}

// keepPace ends a span. It keeps the saved number ahead of a stream that flows, and takes it back from one that has stopped.
func (l *replica) keepPace(now time.Duration) {
	p, reached := &l.telling.pace, l.toldSoFar().Seq
	var gained uint64
	if p.read && reached > p.from && !l.Behind() {
		gained = reached - p.from
	}
	*p = pace{measuring: p.read, endsAt: now + paceSpan, from: reached, last: gained, steady: min(p.last, gained)}
	saved, lead := l.state.Told, spansAhead*p.steady
	short, long := lead > 0 && saved.ceiling() <= reached+lead/2, saved.Ahead > 2*lead
	if short || long {
		l.setTold()
		l.saveTold(now)
	}
}

// SettleTold saves just how far readers have got. Call it before a clean stop.
func (l *replica) SettleTold() {
	if l.telling.pace = (pace{}); l.state.Told.Ahead > 0 {
		l.setTold()
		l.saveState(nil)
	}
}

// recallTold is for a start. If the node died while the stream flowed, it cannot know how much of its lead it had delivered.
// If it has lost the term's opening, it cannot know where that parts from the stream.
func (l *replica) recallTold() {
	s := &l.state
	if s.Told.Ahead == 0 && (s.Told.Seq == 0 || l.terms.Find(s.Told.Term) != nil) {
		return
	}
	last := s.Told
	s.Told.Ahead = 0
	if at := slices.IndexFunc(s.CutShort, func(t told) bool { return t.Term == last.Term }); at >= 0 {
		if s.CutShort[at].ceiling() < last.ceiling() {
			s.CutShort[at] = last
		}
		return
	}
	s.CutShort = append(slices.DeleteFunc(s.CutShort, func(t told) bool {
		highest := t.ceiling()
		if l.terms.Closed(t.Term) {
			highest = min(highest, l.terms.Inherited(t.Term))
		}
		return l.covers(s.Told, Cursor{Term: t.Term, Seq: highest})
	}), last)
	if len(s.CutShort) > mostReused {
		oldest := s.CutShort[0]
		s.CutShort = s.CutShort[1:]
		l.addReused(reused{Branch: oldest.Term, Through: oldest.ceiling()})
	}
}
