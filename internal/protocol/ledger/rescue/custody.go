package rescue

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// The operator may yet publish what was dismissed, and an unfinished update may yet be found whole. So a node that needs the room
// hands such packets over, a segment at a time: the post fetches them to its own shelf, and reads them back.
// The node deletes only what the post has read. The post deletes none.

const (
	// handOverGap follows a pass that has left the node short of room.
	handOverGap = 30 * time.Second
	// maxWards bounds the segments that the post is taking in at once.
	maxWards = 16
)

// custody is a node's part in that, as a holder and as the post.
type custody struct {
	// leaving is what the present pass has yet to offer. The next does not begin before passAt.
	leaving stretch.Set
	passAt  time.Duration
	wards   []*ward
}

// ward is a segment of a branch that the post has been asked to keep.
type ward struct {
	stretch.Stretch
	movedAt time.Duration // when packets last came
	reading *store.Log    // nil until no more are coming
	done    func(now time.Duration, held store.Spans)
}

// idle lists the packets that may be handed over.
func (s *Shelf) idle() stretch.Set {
	var all []stretch.Stretch
	for _, b := range s.branches {
		if from := s.idleFrom(b); from < b.log.End() {
			all = append(all, stretch.Of(b.term, b.log.Runs, stretch.Limit).Minus(stretch.Set{{Branch: b.term, To: from}})...)
		}
	}
	return stretch.Join(all)
}

func (s *Shelf) segmentOf(branch packet.Term, segment uint32) stretch.Stretch {
	size := s.node.Log.SegmentPackets()
	return stretch.Stretch{Branch: branch, From: uint64(segment) * size, To: uint64(segment+1) * size}
}

// Leaving names the segment that the post is to be asked to keep, if there is one.
func (s *Shelf) Leaving() (branch packet.Term, segment uint32, ok bool) {
	if len(s.leaving) == 0 {
		return branch, 0, false
	}
	if s.leaving = s.leaving.Within(s.idle()); len(s.leaving) == 0 || s.node.Rescuer() != nil {
		s.leaving = nil
		return branch, 0, false
	}
	last := s.leaving[len(s.leaving)-1]
	return last.Branch, uint32((last.To - 1) / s.node.Log.SegmentPackets()), true
}

// HandedOver takes the post's fresh proof of the segment that Leaving has just named. A file gives back room only at its end.
func (s *Shelf) HandedOver(now time.Duration, branch packet.Term, segment uint32, held store.Spans) {
	whole, log := s.segmentOf(branch, segment), s.find(branch)
	first, from := max(whole.From, s.leaving.Within(stretch.Set{whole})[0].From), whole.To
	for from > first && s.isReplaced(branch, max(first, from-packet.BlockSize), held) {
		from = max(first, from-packet.BlockSize)
	}
	log.Withdraw(now, from, whole.To)
	s.leaving, s.passAt = s.leaving.Minus(stretch.Set{whole}), now+handOverGap
	s.Claims.Review()
	s.tendBy(now)
}

// isReplaced reports that another copy has all of a block, from one packet on, that this node could prove or may yet read.
func (s *Shelf) isReplaced(branch packet.Term, from uint64, other store.Spans) bool {
	log, rest := s.find(branch), restOfBlock(branch, from)
	if other.Covers(store.Span{From: from, To: rest.To}) {
		return true
	}
	own, _ := s.verify(branch, packet.BlockStart(from), new(fetch.Block))
	for n, doubtful := from, log.Doubtful(); n < rest.To; n++ {
		one := store.Span{From: n, To: n + 1}
		unread := doubtful.Covers(one) || s.unread.awaits(n) || log.Has(n) && log.Read(n, nil) == nil
		if (own[n%packet.BlockSize] != nil || unread) && !other.Covers(one) {
			return false
		}
	}
	return true
}

// verify returns the packets of a block that signatures vouch for, among those that have come and the node's own.
func (s *Shelf) verify(branch packet.Term, start uint64, come *fetch.Block) (*fetch.Block, fetch.Verdict) {
	return s.verifyWith(branch, start, come, s.source(branch))
}

func (s *Shelf) verifyWith(term packet.Term, start uint64, come *fetch.Block, own packet.Source) (*fetch.Block, fetch.Verdict) {
	verified := func(first uint64, packets [][]byte) [][]byte { return s.node.Verified(term, first, packets) }
	return come.VerifyEach(start, own, verified, func(loose *fetch.Block) { s.node.Proven(term, start, loose) })
}

// Mind has the post fetch a segment of a branch, and then read it from its disk. done replaces that of an earlier call.
// It is not called if the reading has begun already, since that would be no proof of the present.
func (s *Shelf) Mind(now time.Duration, branch packet.Term, segment uint32, done func(now time.Duration, held store.Spans)) {
	if s.node.Rescuer() == nil || s.node.Terms.Find(branch) == nil {
		return
	}
	whole := s.segmentOf(branch, segment)
	if at := slices.IndexFunc(s.wards, func(w *ward) bool { return w.Stretch == whole }); at < 0 && len(s.wards) < maxWards {
		s.wards = append(s.wards, &ward{Stretch: whole, movedAt: now, done: done})
	} else if at >= 0 && s.wards[at].reading == nil {
		s.wards[at].done = done
	}
	s.tendBy(now)
}

// awaited lists what the post has yet to fetch of a ward, and has room for.
func (s *Shelf) awaited(w *ward) stretch.Set {
	log := s.find(w.Branch)
	if w.reading != nil || log != nil && log.Err() != nil || !s.node.Affords(s.Spare()) {
		return nil
	}
	run := w.Stretch
	run.From = max(run.From, s.shared(w.Branch, stretch.Limit))
	return stretch.Set{}.With(run).Minus(s.Held())
}

// TakeWard shelves as much of a fetched block as a signature vouches for, and reports whether a ward wanted it.
func (s *Shelf) TakeWard(now time.Duration, branch packet.Term, start uint64, come *fetch.Block) (verdict fetch.Verdict, wanted bool) {
	at := slices.IndexFunc(s.wards, func(w *ward) bool { return slices.ContainsFunc(s.awaited(w), restOfBlock(branch, start).Overlaps) })
	if at < 0 {
		return fetch.Taken, false
	}
	good, verdict := s.verify(branch, start, come)
	log, err := s.Branch(now, branch)
	for i, raw := range good {
		if n := start + uint64(i); err == nil && raw != nil && !log.Has(n) {
			log.Put(now, n, raw)
			s.wards[at].movedAt = now
		}
	}
	s.tendBy(now + reviewGap)
	return verdict, true
}

// tendWards reads each ward of which no more is coming.
func (s *Shelf) tendWards(now time.Duration) {
	s.wards = slices.DeleteFunc(s.wards, func(w *ward) bool { return w.reading != nil && w.reading != s.find(w.Branch) })
	for _, w := range slices.Clone(s.wards) {
		coming := func(run stretch.Stretch) bool {
			_, _, to := s.node.Fetcher.Absent(run.Branch, run.From)
			return to < run.To
		}
		if now < w.movedAt+patience && slices.ContainsFunc(s.awaited(w), coming) {
			s.node.Fetcher.Review()
			s.tendBy(now + reviewGap)
		} else if w.reading == nil {
			s.readWard(now, w)
		}
	}
}

func (s *Shelf) readWard(now time.Duration, w *ward) {
	done := func(now time.Duration, held store.Spans) {
		if at := slices.Index(s.wards, w); at >= 0 && !s.closed {
			s.wards = slices.Delete(s.wards, at, at+1)
			w.done(now, held)
		}
	}
	if w.reading = s.find(w.Branch); w.reading == nil {
		done(now, nil)
		return
	}
	w.reading.Sync(now, func(now time.Duration, _ error) { w.reading.Prove(now, w.From, done) }) // a proof has only what is synced
}
