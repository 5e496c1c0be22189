package notices

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
)

// Any reader may keep just a number. Only the node can then tell it that it has read a branch, and after a crash nobody else
// in reach may know of that branch. So no reader gets a number until the node's disk has one as high.
// While the stream flows, the node saves a number that is still to come, and nobody waits.

const (
	// SaveGap is the least time between saves for readers while the node catches up, which spares the card.
	SaveGap = 100 * time.Millisecond
	// SavePatience is how long they wait for one. A disk that hangs must not keep the stream from them.
	SavePatience = time.Second
	// PaceSpan is the time over which the stream's pace is measured.
	PaceSpan = time.Second
	// SpansAhead is how far a saved number leads a flowing stream. It is renewed at half of that.
	SpansAhead = 4
)

// told bounds the updates that readers may have had.
type told struct {
	Term packet.Term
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
func (n *Notifier) MayTell(now time.Duration, update lineage.Cursor, saved func()) (may bool, askAt time.Duration) {
	s, t := n.memory, &n.telling
	// One that has been stranded since it was read is among the Reused.
	reached := n.toldSoFar()
	if reached.Seq = max(reached.Seq, update.Seq); update.Seq == 0 || !n.covers(reached, update) {
		return true, now
	}
	if !t.pace.measuring {
		t.pace = pace{measuring: true, endsAt: now + PaceSpan, from: reached.Seq}
	}
	t.reached, t.saved, t.pace.read = reached, saved, true
	if n.covers(t.durable, update) {
		return true, now
	}
	if !n.covers(s.Told, update) {
		n.setTold()
	}
	if n.node.SavesFail() {
		return true, now
	}
	if now >= t.until || !n.node.Behind() {
		n.saveTold(now)
	}
	return now >= t.until, t.until
}

func (n *Notifier) toldSoFar() told {
	last := told{Term: n.Delivered.Term, Seq: n.Delivered.Seq}
	for _, t := range []told{n.telling.reached, n.memory.Told} {
		last.Seq = max(last.Seq, min(t.Seq, n.updatesShared(t.Term, last.Term)))
	}
	return last
}

func (n *Notifier) updatesShared(a, b packet.Term) uint64 {
	return lineage.Share(n.terms.Find(a), n.terms.Find(b)).Updates
}

// covers reports that an update is in the history that ends with last.
func (n *Notifier) covers(last told, update lineage.Cursor) bool {
	return update.Seq <= min(last.ceiling(), n.updatesShared(last.Term, update.Term))
}

// setTold may lower the ceiling. Any save can take that to the disk, so a higher one stops counting at once.
func (n *Notifier) setTold() {
	t, next := &n.telling, n.toldSoFar()
	next.Ahead = SpansAhead * t.pace.steady
	for _, earlier := range []*told{&t.durable, &t.pending} {
		if earlier.Term != next.Term {
			earlier.Ahead = 0
		} else if earlier.ceiling() > next.ceiling() {
			*earlier = next
		}
	}
	n.memory.Told = next
}

func (n *Notifier) saveTold(now time.Duration) {
	t := &n.telling
	if t.saving {
		return
	}
	t.saving, t.until, t.pending = true, now+SavePatience, n.memory.Told
	saving := t.pending
	n.node.Save(func(now time.Duration, err error) {
		if t.saving, t.until = false, now+SaveGap; err == nil {
			if t.durable = t.pending; n.memory.Told != saving && !n.node.Behind() {
				n.saveTold(now)
			}
		}
		t.saved()
	})
}

// Deadline is when Wake is next due, or control.Never.
func (n *Notifier) Deadline() time.Duration {
	if p := n.telling.pace; p.measuring {
		return p.endsAt
	}
	return control.Never
}

// Wake ends a span. It keeps the saved number ahead of a stream that flows, and takes it back from one that has stopped.
func (n *Notifier) Wake(now time.Duration) {
	p, reached := &n.telling.pace, n.toldSoFar().Seq
	var gained uint64
	if p.read && reached > p.from && !n.node.Behind() {
		gained = reached - p.from
	}
	*p = pace{measuring: p.read, endsAt: now + PaceSpan, from: reached, last: gained, steady: min(p.last, gained)}
	saved, lead := n.memory.Told, SpansAhead*p.steady
	short, long := lead > 0 && saved.ceiling() <= reached+lead/2, saved.Ahead > 2*lead
	if short || long {
		n.setTold()
		n.saveTold(now)
	}
}

// Settle saves just how far readers have got. Call it before a clean stop.
func (n *Notifier) Settle() {
	if n.telling.pace = (pace{}); n.memory.Told.Ahead > 0 {
		n.setTold()
		n.node.Save(nil)
	}
}

// recall is for a start. If the node died while the stream flowed, it cannot know how much of its lead it had delivered.
// If it has lost the term's opening, it cannot know where that parts from the stream.
func (n *Notifier) recall() {
	s := n.memory
	if s.Told.Ahead == 0 && (s.Told.Seq == 0 || n.terms.Find(s.Told.Term) != nil) {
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
		if n.terms.Closed(t.Term) {
			highest = min(highest, n.terms.Inherited(t.Term))
		}
		return n.covers(s.Told, lineage.Cursor{Term: t.Term, Seq: highest})
	}), last)
	if len(s.CutShort) > MostBranches {
		oldest := s.CutShort[0]
		s.CutShort = s.CutShort[1:]
		n.addReused(reused{Branch: oldest.Term, Through: oldest.ceiling()})
	}
}
