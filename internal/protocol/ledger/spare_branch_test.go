package ledger

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

// Both camps have accepted updates. They meet until the west is fenced, and part before it has any of them under a new number.
func TestABranchComesBackOnASideThatHasNeitherThePostNorItsPanel(t *testing.T) {
	longtest.Middling(t)
	const east = 3000 // updates
	none := func(uint64) bool { return false }
	for name, meeting := range map[string]struct {
		crosses func(n uint64) bool
		unheard message.Kind
	}{
		"the west gets the winner's stream": {func(uint64) bool { return true }, message.KindClaim},
		"it gets only the start":            {func(n uint64) bool { return n < 128 }, message.KindClaim},
		"it is left with a hole":            {func(n uint64) bool { return n < 128 || n >= east-packet.BlockSize }, message.KindClaim},
		"it hears of no panel":              {none, message.KindPanel},
		"it hears that the branch is back":  {crosses: func(n uint64) bool { return n < east }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := strandCamp(t, 10)
			west := &story{mesh: s.mesh, owed: maps.Clone(s.owed)}
			for range east / 250 {
				s.publishAt(5, 250)
			}
			s.takeover = true
			for _, post := range []int{0, 5} {
				s.restart(post)
				s.awaitState(post, StateAccepting)
			}
			s.unheard = func(to int, kind message.Kind) bool {
				return kind == message.KindParcel && to <= 2 || kind == meeting.unheard && (to > 2) == (kind == message.KindClaim)
			}
			s.tamper = func(from, to int, n uint64, raw []byte) []byte {
				if from > 2 && to <= 2 && !meeting.crosses(n) {
					return nil
				}
				return raw
			}
			s.partition()
			s.awaitState(0, StateFenced)
			s.run(time.Second)
			for _, n := range s.nodes[:3] {
				if meeting.crosses(east) {
					n.place(new(Latest))
				}
			}
			s.publishAt(5, 100)
			s.run(2 * time.Second)
			s.partition(0, 1, 2)
			s.unheard, s.tamper = nil, nil
			if west.lacking(1) == 0 {
				t.Fatalf("the branch is back already\n%s", s.mesh)
			}
			s.await("the branch", 45*time.Second, func() bool {
				_, whole := s.nodes[1].ledger.DeliveredPackets()
				return s.nodes[0].ledger.Leads() && whole && west.lacking(1) == 0
			})
			s.partition()
			s.await("every update, and the role back", 2*time.Minute, func() bool { return s.accepting(5) && s.lacking(5)+s.lacking(1) == 0 })
		})
	}
}

func TestATailThatNobodyAcceptedForcesNoTerm(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.tamper = func(int, int, uint64, []byte) []byte { return nil }
	u.nodes[0].ledger.Offer(u.now, Offer{Publisher: PublisherID{'b'}, Counter: 1, Done: func(time.Duration, Outcome) {}})
	u.run(200 * time.Millisecond)
	u.partition(0)
	u.tamper = nil
	u.work(6 * time.Second)
	u.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindClaim }
	u.partition()
	u.work(2 * time.Second)
	u.partition(0, 1, 2)
	if u.work(40 * time.Second); u.status(0).State != StateFenced || u.status(0).Stranded != 1 {
		t.Errorf("the old post has bid, or has no tail\n%s", u.mesh)
	}
}

// The holders have stopped claiming the branch, and the spare never had it.
func TestASettledBranchComesBackIfItsNewCopiesNeverCame(t *testing.T) {
	s := newStory(t, append(slices.Clone(twoCamps), [2]int{1, 6}), 5, 6)
	s.run(time.Second)
	s.crash(6)
	s.partition(0, 1, 2)
	s.publishAt(0, 10)
	s.run(time.Second)
	s.crash(0)
	s.takeOver(5)
	s.takeover = true
	s.start(6)
	s.tamper = func(from, to int, _ uint64, raw []byte) []byte {
		if from > 2 && to <= 2 {
			return nil
		}
		return raw
	}
	s.partition(0, 6)
	s.await("the new term", time.Minute, func() bool { return s.status(1).Term == s.status(5).Term })
	s.partition()
	s.await("the settlement", time.Minute, func() bool { return len(s.nodes[6].ledger.shelf.Claims.Settled) > 0 })
	s.partition(1, 2, 6)
	if s.tamper = nil; s.lacking(1) != 10 {
		t.Fatalf("the new copies have come\n%s", s.mesh)
	}
	s.await("the branch", 45*time.Second, func() bool { return s.lacking(1) == 0 })
}

// The old post keeps the start of a photo for good. Much later it is cut off, with a mark that is ahead of its packets.
func TestThePiecesOfAnUnfinishedUpdateForceNoTerm(t *testing.T) {
	longtest.Middling(t)
	for _, away := range [][]int{{0}, {0, 1, 3}} { // the promotion is sure, or forced
		u := newUnattended(t, 1, 9)
		u.settle(u.publisher)
		u.nodes[0].ledger.Offer(u.now, Offer{Publisher: PublisherID{'b'}, Counter: 1, Body: noise(200_000), Done: func(time.Duration, Outcome) {}})
		u.await("half of it", time.Minute, func() bool { return u.status(2).Held > 200 })
		u.tamper = func(int, int, uint64, []byte) []byte { return nil }
		u.run(200 * time.Millisecond)
		u.crash(away...)
		u.tamper = nil
		u.promote(9)
		u.work(10 * time.Second)
		u.startAll()
		u.work(15 * time.Second)
		u.tamper = func(_, to int, _ uint64, raw []byte) []byte { return map[bool][]byte{true: raw}[to > 1] }
		u.work(time.Second)
		u.partition(0, 1)
		if u.tamper = nil; len(u.nodes[0].ledger.shelf.Stranded()) == 0 {
			t.Fatalf("it has kept nothing\n%s", u.mesh)
		}
		if u.work(40 * time.Second); u.nodes[0].ledger.role() != follower {
			t.Errorf("the old post has bid\n%s", u.mesh)
		}
	}
}
