package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// strandCamp has the first camp accept that many updates alone, and then promotes the other's spare.
func strandCamp(t *testing.T, updates int) *story {
	s := newStory(t, twoCamps, 5)
	s.pace = 16
	s.partition(0, 1, 2)
	for ; updates > 0; updates -= 250 {
		s.publishAt(0, min(updates, 250))
	}
	s.run(3 * time.Second)
	s.takeOver(5)
	return s
}

func (s *story) expectEmptyShelves() {
	s.t.Helper()
	s.await("empty shelves", time.Minute, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.hasBranch() })
	})
}

func (n *node) hasBranch() bool {
	names, err := n.disk.List()
	must(n.mesh.t, err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "stranded-") })
}

func TestBranchesThatSettleEachOtherAreNotBothDropped(t *testing.T) {
	s := threeIslands(t)
	s.takeOver(3)
	// A tablet carries the first island's updates to the second, which publishes them again.
	s.cut[2] = s.cut[3]
	s.relink()
	s.await("a rescue", time.Minute, func() bool { return s.lacking(3) == 0 })
	s.run(6 * time.Second)
	s.crash(2)
	s.nodes[2].disk = vfs.NewSim(1)
	s.meet()
	s.start(2)
	for _, post := range []int{0, 0, 6, 6, 6} {
		s.takeOver(post)
	}
	s.meet(0, 1)
	s.expectState(0, StateAccepting)
	if post := s.end(); post != 6 {
		t.Fatalf("node %d won", post)
	}
	s.expectEmptyShelves()
}

func TestATailWhoseOnlyMarkDiedWithThePostComesBack(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.partition(0, 1, 2)
	s.takeOver(5)
	s.publishAt(0, 1)
	s.powerLoss(0)
	s.wipe(1, 2)
	s.start(0)
	l := s.nodes[0].ledger
	l.mark, l.state.Mark, l.reading.Packets, l.reading.Updates = mark{}, nil, 0, 0 // earlier releases answered before they saved it
	l.history.urgent.Extend(0, 0)
	s.end()
	s.expectEmptyShelves()
}

func TestABadBitCostsABranchOnlyItsPacket(t *testing.T) {
	for _, place := range []string{"log", "shelf"} {
		s := strandCamp(t, 1000)
		prefix := ""
		if s.destroy(func() { s.wipe(0, 2) }); place == "shelf" {
			s.crash(5)
			s.partition()
			s.run(time.Second)
			prefix = fmt.Sprintf("stranded-%v-", s.nodes[1].ledger.shelf.Held()[0].Branch)
		}
		s.destroy(func() { s.crash(1); must(t, store.Flip(vfs.Prefixed(s.nodes[1].disk, prefix), 100)) })
		s.end()
		if s.run(30 * time.Second); s.status(5).Accepted != uint64(s.published)-1 {
			t.Errorf("%d of %d updates are back", s.status(5).Accepted, s.published)
		}
	}
}

func TestTwoDamagedCopiesOfABranchMakeAWholeOne(t *testing.T) {
	s := strandCamp(t, 300)
	s.wipe(0)
	s.rot(100, 1)
	s.rot(120, 2)
	s.partition()
	s.await("every update", time.Minute, func() bool { return s.lacking(5) == 0 })
}

func TestAHolderKeepsItsBranchThroughAnyTimeOnABadDisk(t *testing.T) {
	longtest.Only(t)
	for name, spoil := range map[string]func(*vfs.Sim){
		"full": func(disk *vfs.Sim) { disk.SetCapacity(1) },
		"failing": func(disk *vfs.Sim) {
			disk.SetFault(func(op vfs.Op, _ string) error { return map[vfs.Op]error{vfs.OpWrite: syscall.EIO}[op] })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := strandCamp(t, 20_000) // more than a log's memory holds
			s.wipe(0, 2)
			spoil(s.nodes[1].disk)
			s.halted = true
			s.partition()
			s.run(2 * time.Minute)
			s.powerLoss(1)
			s.start(1)
			s.halted = false
			s.await("every update, at the holder too", 2*time.Minute, func() bool { return s.status(1).Delivered == 20_000 })
			s.nodes[1].disk.SetFault(nil)
			s.end()
			s.expectEmptyShelves()
		})
	}
}

func TestAFalseSettlementDeletesNothing(t *testing.T) {
	s := strandCamp(t, 100)
	branch, post := s.status(0).Term, s.nodes[5].ledger
	s.publishAt(5, 100)
	s.halted = true
	s.partition()
	lie := message.Settlement{Round: message.Round{Term: post.term.Term, Count: 1}, Packets: 100}
	post.Heard(s.now, 3, post.keys.SignAsPost(post.term.Term, lie, stretch.Set{{Branch: branch, To: 100}}.Encode(100)))
	s.run(time.Minute)
	if kept := s.nodes[1].ledger.shelf.Held(); len(s.nodes[1].ledger.shelf.Claims.Settled) != 1 || len(kept) != 1 || kept[0].To-kept[0].From != 100 {
		t.Fatalf("the holder kept %v", kept)
	}
}

func TestAClaimThatIsNeverMetHoldsUpNoOtherBranch(t *testing.T) {
	s := strandCamp(t, 100)
	post := s.nodes[5].ledger
	s.unheard = func(to int, kind message.Kind) bool { return to == 3 && kind == message.KindOrder }
	lie := message.Claim{Serial: 1000, Round: message.Round{Term: post.term.Term}}
	s.partition()
	s.await("a claim", time.Second, func() bool { return len(post.shelf.Claims.Claimed) > 0 })
	post.Heard(s.now, 3, message.Encode(lie, stretch.Set{{Branch: s.nodes[1].ledger.shelf.Held()[0].Branch, To: 1 << 40}}.Encode(100)))
	s.await("every update", 2*time.Minute, func() bool { return s.lacking(5) == 0 })
}

func TestABranchThatIsTheHistoryAgainMendsTheStream(t *testing.T) {
	s := newStory(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 3}, {2, 4}, {4, 5}, {4, 6}, {5, 6}}, 6)
	s.partition(4, 5, 6)
	s.publishAt(0, 200)
	s.run(3 * time.Second)
	s.takeOver(6)
	s.crash(6)
	s.partition(2, 4, 5, 6) // node 2 shelves the updates, and finds no post
	s.run(time.Second)
	s.destroy(func() { s.rot(10, 0, 1, 3) })
	s.takeOver(0)
	s.takeOver(0)
	if post := s.end(); post != 0 || len(s.owed) != 201 || s.status(0).Delivered != 201 {
		t.Fatalf("%d updates are owed\n%s", len(s.owed), s.mesh)
	}
	s.expectEmptyShelves()
}

func TestAnIdleMeshSaysNothingOfAStrandedBranch(t *testing.T) {
	s := strandCamp(t, 100)
	s.crash(5)
	s.partition()
	s.run(10 * time.Second)
	clear(s.told)
	if s.run(time.Minute); len(s.told) > 0 {
		t.Fatal(s.told)
	}
	s.end()
}

func TestARecoveredUpdateKeepsItsFirstCursor(t *testing.T) {
	m, old, moved := splitSite(t)
	m.partition()
	m.settle(old, moved)
	origins := map[Cursor]bool{}
	for _, u := range m.nodes[4].reader.got {
		origins[u.Origin] = u.Recovered
	}
	if origins[Cursor{}] || !origins[old.accepted[200]] || !origins[old.accepted[100]] {
		t.Fatal(origins)
	}
}

// The update was accepted on both sides. The new post's copy rots, and the only other is away.
func TestAStrandedUpdateThatMayLieInAHoleWaitsWhileTheRestComesBack(t *testing.T) {
	s := newStory(t, append([][2]int{{5, 6}}, twoCamps...), 5)
	s.partition(0, 1, 2)
	s.takeOver(5)
	for _, post := range []int{0, 5} {
		if o := s.offer(post, 'k', 1, bytes.Repeat([]byte{'x'}, testCapacity)); o.Verdict != Accepted {
			t.Fatal(o)
		}
		for range 4 {
			s.publishAt(post, 250)
		}
	}
	s.run(5 * time.Second)
	s.crash(6)
	for _, n := range s.nodes[3:6] {
		must(t, store.Flip(n.disk, 0))
		n.ledger.log.Read(0, nil)
	}
	s.partition()
	s.run(2 * time.Minute)
	if status := s.status(5); s.lacking(5) > 0 || status.Stranded != 1 || status.Accepted != 2001 {
		t.Fatalf("%+v", status)
	}
	s.end()
	s.expectEmptyShelves()
}

func TestWhatFollowsAGapWaitsNoLongerAtAPostThatHasRunForLong(t *testing.T) {
	s := strandCamp(t, 300)
	s.destroy(func() { s.wipe(0, 2); s.rot(10, 1) })
	s.run(10 * time.Minute)
	s.crash(5)
	s.partition()
	s.run(time.Second)
	s.nodes[5].disk.Restore(s.nodes[1].disk.Snapshot()) // it holds the branch itself, from its first moment as the post
	s.takeOver(5)
	s.await("the blocks after the gap", 20*time.Second, func() bool { return s.lacking(5) == 0 })
}

func TestABranchThatFailsToReadForAWhileComesBackWhole(t *testing.T) {
	s := strandCamp(t, 1000)
	s.wipe(0, 2)
	s.crash(5)
	s.partition()
	s.run(3 * time.Second)
	s.nodes[1].disk.SetFault(func(op vfs.Op, _ string) error { return map[vfs.Op]error{vfs.OpRead: syscall.EIO}[op] })
	s.start(5)
	s.run(30 * time.Second)
	s.nodes[1].disk.SetFault(nil)
	s.end()
	s.expectEmptyShelves()
}

// A new round of claims clears a lie that is told once. This one is told in every round.
func TestAClaimThatIsRepeatedAndNeverMetHoldsUpNoOtherBranch(t *testing.T) {
	s := strandCamp(t, 100)
	var branch TermID
	s.partition()
	s.await("a branch", time.Second, func() bool {
		held := s.nodes[1].ledger.shelf.Held()
		if len(held) > 0 {
			branch = held[0].Branch
		}
		return len(held) > 0
	})
	lies := 0
	s.rewrite = func(to int, raw []byte) []byte {
		if claim, _, ok := message.Decode[message.Claim](raw); ok && to == 5 {
			lies++
			return message.Encode(claim, stretch.Set{{Branch: branch, To: 1 << 40}}.Encode(100))
		}
		return raw
	}
	s.await("every update", 2*time.Minute, func() bool { return s.lacking(5) == 0 })
	if s.run(time.Minute); lies < 2 {
		t.Errorf("it was told %d times", lies)
	}
}
