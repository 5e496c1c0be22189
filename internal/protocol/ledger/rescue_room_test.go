package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/keep"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// smallIslands is threeIslands with small segments. Nodes 1 and 2 have that much room, on their disks or as a quota.
func smallIslands(t *testing.T, bytes int64, quota bool) *story {
	var pairs [][2]int
	for a := 0; a < 9; a += 3 {
		pairs = append(pairs, [2]int{a, a + 1}, [2]int{a + 1, a + 2}, [2]int{a, a + 2}, [2]int{a + 2, (a + 4) % 9})
	}
	m, _ := shortOfRoom(t, pairs, 0, 1, 2)
	s := &story{mesh: m, owed: map[string]bool{}}
	s.makeSpare(3)
	s.makeSpare(6)
	for _, id := range []int{1, 2} {
		if quota {
			s.quota = bytes
		} else {
			s.nodes[id].disk.SetCapacity(bytes)
		}
		s.start(id)
	}
	s.quota = 0
	s.awaitState(0, StateAccepting)
	return s
}

func (s *story) publishSegments(at, segments int) {
	for range segments * smallSegment / 200 {
		if !s.publishAt(at, 200) {
			s.t.Fatalf("node %d accepts no more\n%s", at, s.mesh)
		}
		s.run(200 * time.Millisecond)
	}
}

func TestTabletsThatShedKeepWhatAThiefHasRecovered(t *testing.T) {
	for _, quota := range []bool{false, true} {
		s := smallIslands(t, 4*segmentBytes, quota)
		s.loseTheBranchToAThief(func() { s.publishAt(0, 10) }, s.expectEmptyShelves)
	}
}

func TestNoLimitOnRoomOutranksWhatAThiefHasRecovered(t *testing.T) {
	longtest.Only(t)
	for _, quota := range []bool{false, true} {
		s := smallIslands(t, 4*segmentBytes, quota)
		s.loseTheBranchToAThief(func() { s.publishSegments(0, 2) }, func() { s.run(30 * time.Second) })
	}
}

func TestABranchOutlastsAThiefThoughItsPostIsBackOnAnEmptyDisk(t *testing.T) {
	longtest.Only(t)
	for _, segments := range []int{2, 3} { // the second is more than a tablet's allowance
		s := smallIslands(t, 4*segmentBytes, true)
		s.loseTheBranchToAThief(func() { s.publishSegments(0, segments) }, func() {
			s.wipe(0)
			s.start(0)
			s.run(30 * time.Second)
		})
	}
}

func TestSmallTabletsLetGoOfARecoveredBranchOnlyIfItsPostStillHasIt(t *testing.T) {
	longtest.Only(t)
	for _, isWiped := range []bool{false, true} {
		s := smallIslands(t, 4*segmentBytes, true)
		s.publishSegments(0, 4)
		s.run(10 * time.Second)
		s.meet()
		s.publishSegments(0, 3)
		s.run(time.Second)
		s.crash(0)
		s.takeOver(3)
		s.partition()
		s.await("the branch", time.Minute, func() bool { s.run(time.Second); return s.lacking(3) == 0 })
		s.run(30 * time.Second)
		held := func() int64 { return s.nodes[1].ledger.shelf.Allocated() + s.nodes[2].ledger.shelf.Allocated() }
		before := held()
		if isWiped {
			s.wipe(0)
		}
		s.start(0)
		s.run(time.Minute)
		s.publishSegments(3, 2)
		s.run(time.Minute)
		if held() >= before != isWiped {
			t.Errorf("the post is wiped: %t, and the tablets keep %d bytes of %d", isWiped, held(), before)
		}
	}
}

func TestARestartNeitherMakesNorBreaksAPostsPromiseToKeepItsBranch(t *testing.T) {
	longtest.Only(t)
	for segments, wantsPromise := range map[int64]bool{8: false, 100: true} {
		s := smallIslands(t, 100*segmentBytes, true)
		s.nodes[0].disk.SetCapacity(segments * segmentBytes)
		s.publishSegments(0, 1)
		s.run(10 * time.Second)
		s.meet()
		s.publishSegments(0, 3)
		s.takeOver(3)
		s.partition()
		s.await("the branch", time.Minute, func() bool { s.run(time.Second); return s.lacking(3) == 0 })
		s.run(time.Minute)
		s.nodes[0].ledger.shed(s.now) // as a roll would
		s.run(time.Second)
		for _, when := range []string{"before", "after"} {
			if shelf := s.nodes[0].ledger.shelf; shelf.Allocated() == 0 || len(shelf.Promise(s.now)) > 0 != wantsPromise {
				t.Errorf("on %d segments, %s a restart, it keeps %d bytes and promises %v", segments, when, shelf.Allocated(), shelf.Promise(s.now))
			}
			s.crash(0)
			s.nodes[0].disk.SetCapacity(8 * segmentBytes)
			s.start(0)
		}
	}
}

// loseTheBranchToAThief has the post make a branch with nodes 1 and 2 and die. A thief recovers that, and is revoked.
func (s *story) loseTheBranchToAThief(branch, afterRecovery func()) {
	s.publishSegments(0, 4)
	s.run(10 * time.Second)
	s.meet()
	branch()
	s.run(time.Second)
	s.crash(0)
	honest := s.owed
	s.owed = map[string]bool{}
	s.takeOver(3)
	s.partition(6, 7, 8)
	s.run(10 * time.Second)
	afterRecovery()
	s.publishSegments(3, 2)
	s.run(10 * time.Second)
	s.crash(3)
	s.takeOver(6)
	s.revokeAt(6, 3)
	s.partition()
	s.owed = honest
	s.await("every update of the true post", time.Minute, func() bool { s.run(time.Second); return s.lacking(6) == 0 })
}

// dismissedOnSmallTablets has a thief all but fill nodes 1 and 2, while the true post is in the last island.
func dismissedOnSmallTablets(t *testing.T, quota bool) *story {
	s := smallIslands(t, 5*segmentBytes, quota)
	s.publishAt(0, 10)
	s.run(time.Second)
	s.crash(0)
	s.partition(6, 7, 8)
	s.takeOver(3)
	s.publishSegments(3, 3)
	s.run(5 * time.Second)
	s.crash(3)
	s.takeOver(6)
	s.revokeAt(6, 3)
	s.partition()
	s.run(20 * time.Second)
	return s
}

func TestDismissedUpdatesGiveWayToALogThatNeedsTheRoom(t *testing.T) {
	longtest.Only(t)
	for _, quota := range []bool{false, true} {
		s := dismissedOnSmallTablets(t, quota)
		must(t, s.rule(6, 3, false))
		if s.run(10 * time.Second); !s.nodes[1].hasBranch() {
			t.Fatal("they went before the log needed the room")
		}
		s.publishSegments(6, 3)
		s.run(20 * time.Second)
		if small, large := s.nodes[1], s.nodes[4]; small.hasBranch() || small.ledger.diskTrouble() != nil || !large.hasBranch() {
			t.Errorf("a small tablet keeps them: %t, and a large one: %t\n%s", small.hasBranch(), large.hasBranch(), s.mesh)
		}
	}
}

func TestWithheldUpdatesThatAwaitARulingNeverGiveWay(t *testing.T) {
	s := dismissedOnSmallTablets(t, false)
	held := s.nodes[1].ledger.shelf.Held().Count()
	s.publishSegments(6, 3)
	if s.run(20 * time.Second); held < 2*smallSegment || s.nodes[1].ledger.shelf.Held().Count() != held {
		t.Errorf("of %d packets it keeps %v", held, s.nodes[1].ledger.shelf.Held())
	}
}

// republishedAfter dismisses updates that only nodes 1 and 2 have, lets the story go on, and counts those that a republish then brings back.
func republishedAfter(t *testing.T, meanwhile func(s *story)) uint64 {
	s := dismissedOnSmallTablets(t, false)
	s.wipe(4, 5)
	must(t, s.rule(6, 3, false))
	s.run(10 * time.Second)
	meanwhile(s)
	before := s.status(6).Accepted
	if err := s.rule(6, 3, true); !errors.Is(err, ErrNothingWithheld) {
		must(t, err)
	}
	s.run(time.Minute)
	return s.status(6).Accepted - before
}

func (s *story) crowd() {
	s.publishSegments(6, 3)
	s.run(time.Minute)
}

func TestRepublishingBringsBackDismissedUpdatesThatOnlyCrowdedTabletsHad(t *testing.T) {
	longtest.Only(t)
	all := republishedAfter(t, func(*story) {})
	if all == 0 {
		t.Fatal("nothing comes back though no tablet needed the room")
	}
	for name, meanwhile := range map[string]func(s *story){
		"the post takes them": func(s *story) {
			if s.crowd(); s.nodes[1].hasBranch() || s.nodes[2].hasBranch() {
				t.Error("a tablet keeps them")
			}
		},
		"everybody restarts": func(s *story) {
			s.crowd()
			s.crash(1, 2, 4, 5, 6, 7, 8)
			for _, id := range []int{1, 2, 4, 5, 6, 7, 8} {
				s.start(id)
			}
			s.awaitState(6, StateAccepting)
			s.run(5 * time.Second)
		},
		"the post has no room for them": func(s *story) {
			s.nodes[6].disk.SetCapacity(6 * segmentBytes)
			s.crowd()
			s.nodes[6].disk.SetCapacity(100 * segmentBytes)
		},
		"the post is short of room later": func(s *story) {
			s.crowd()
			s.nodes[6].disk.SetCapacity(8 * segmentBytes)
			s.publishAt(6, 200)
			s.run(time.Minute)
			s.nodes[6].disk.SetCapacity(100 * segmentBytes)
		},
		"the post's copy goes bad before it is asked for again": func(s *story) {
			s.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindCustody }
			s.crowd()
			for _, name := range s.nodes[6].branchSegments() {
				must(t, s.nodes[6].disk.Remove(name))
			}
			s.run(time.Second)
			s.unheard = nil
			s.run(2 * time.Minute)
		},
	} {
		if back := republishedAfter(t, meanwhile); back != all {
			t.Errorf("%s: %d of %d dismissed updates come back", name, back, all)
		}
	}
}

func (n *node) branchSegments() []string {
	names, err := n.disk.List()
	must(n.mesh.t, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, "stranded-") || !strings.HasSuffix(name, ".seg")
	})
	if len(names) == 0 {
		n.mesh.t.Fatalf("node %d has no branch", n.id)
	}
	return names
}

func TestDamageInADismissedBranchDoesNotKeepATabletFull(t *testing.T) {
	s := dismissedOnSmallTablets(t, false)
	s.wipe(4, 5)
	for _, id := range []int{1, 2} {
		for log := range s.nodes[id].ledger.shelf.Logs {
			prefix, _, _ := strings.Cut(s.nodes[id].branchSegments()[0], "000000000000.seg")
			must(t, errors.Join(store.Flip(vfs.Prefixed(s.nodes[id].disk, prefix), log.End()-1), store.Flip(vfs.Prefixed(s.nodes[id].disk, prefix), smallSegment+70)))
		}
	}
	must(t, s.rule(6, 3, false))
	s.crowd()
	if s.run(time.Minute); s.nodes[1].hasBranch() || s.nodes[1].ledger.diskTrouble() != nil {
		t.Errorf("it keeps %v\n%s", s.nodes[1].ledger.shelf.Held(), s.mesh)
	}
}

func TestAQuotaCountsBranchesAndTheirProvenCopiesOnALargeDisk(t *testing.T) {
	longtest.Only(t)
	const quota = 6 * segmentBytes
	for _, segments := range []int{3, 5} {
		s := smallIslands(t, quota, true)
		tablet := s.nodes[1]
		tablet.disk.SetCapacity(64_000_000_000)
		s.meet()
		s.publishSegments(0, segments)
		s.takeOver(3)
		s.publishSegments(3, 6)
		s.crash(3)
		s.partition()
		expectWithin := func(when string, limit int64) {
			if s.run(time.Minute); tablet.disk.Used() > limit+segmentBytes/2 {
				t.Errorf("%s a branch of %d segments, it uses %d bytes of %d", when, segments, tablet.disk.Used(), limit)
			}
		}
		expectWithin("with", max(quota, int64(segments+keep.Recent)*segmentBytes))
		s.takeOver(3)
		s.await("every update", 2*time.Minute, func() bool { s.run(time.Second); return s.lacking(3) == 0 })
		s.expectEmptyShelves()
		expectWithin("after", quota)
	}
}

// The old post is fenced in the middle of large updates. Their pieces stay, since their ends might be on another disk.
func TestPiecesOfUnfinishedUpdatesGoToThePostWhenTheLogNeedsTheirRoom(t *testing.T) {
	longtest.Only(t)
	for _, quota := range []bool{false, true} {
		s := smallIslands(t, 3*segmentBytes, quota)
		s.publishAt(0, 10)
		s.run(time.Second)
		s.meet()
		s.takeOver(6)
		for range 8 {
			s.offerAside(smallSegment, false)
		}
		tablet := s.nodes[1]
		s.await("their starts", time.Minute, func() bool { return tablet.ledger.mark.packets > 3*smallSegment/2 })
		s.crash(0)
		s.partition()
		s.run(time.Minute)
		pieces := tablet.ledger.shelf.Held().Count()
		if pieces < smallSegment || s.status(6).Stranded > 0 {
			t.Fatalf("it keeps %d packets\n%s", pieces, s.mesh)
		}
		s.crowd()
		if tablet.hasBranch() || tablet.ledger.diskTrouble() != nil || s.nodes[6].ledger.shelf.Held().Count() < pieces || s.status(6).Stranded > 0 {
			t.Errorf("the tablet keeps %v, and the post %v\n%s", tablet.ledger.shelf.Held(), s.nodes[6].ledger.shelf.Held(), s.mesh)
		}
	}
}
