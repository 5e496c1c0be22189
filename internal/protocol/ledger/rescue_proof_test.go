package ledger

import (
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// The honest camp meets the thief first, whose term publishes its updates again. Then it hears of the revocation.
func TestUpdatesThatAVoidTermRecoveredAreRecoveredAgain(t *testing.T) {
	s := threeIslands(t)
	s.takeOver(3)
	s.offer(3, 'x', 1, []byte("x from a thief"))
	s.takeOver(6)
	s.revokeAt(6, 3)
	s.run(time.Second)
	s.takeOver(6)
	s.meet(0, 1)
	s.expectEmptyShelves()
	s.crash(3)
	s.powerLoss(0, 1, 2)
	s.start(0, 1, 2)
	s.partition()
	s.await("every update", time.Minute, func() bool { return s.lacking(6) == 0 })
	if delivered := s.status(6).Delivered; delivered != 6 {
		t.Errorf("the stream has %d updates", delivered)
	}
}

// lateSmallHolder has node 1 come back with a branch once every tablet has shed its new copies.
func lateSmallHolder(t *testing.T, meanwhile func(*story)) *story {
	m, _ := shortOfRoom(t, twoCamps, 2)
	s := &story{mesh: m, owed: map[string]bool{}}
	s.makeSpare(5)
	s.awaitState(0, StateAccepting)
	s.partition(0, 1, 2)
	s.publishAt(0, 100)
	s.run(3 * time.Second)
	s.crash(0, 1)
	s.takeOver(5)
	s.partition()
	s.await("the rescue", time.Minute, func() bool { return s.lacking(5) == 0 })
	for range 4 * smallSegment / 200 {
		s.publishAt(5, 200)
	}
	s.run(20 * time.Second)
	meanwhile(s)
	s.start(1)
	s.await("the holder to shed", time.Minute, func() bool { return s.nodes[1].ledger.log.Trimmed() > 0 && s.nodes[1].hasBranch() })
	return s
}

func TestAHolderThatHasShedTheNewCopiesFetchesThemAsProof(t *testing.T) {
	s := lateSmallHolder(t, func(*story) {})
	s.await("an empty shelf", time.Minute, func() bool { return !s.nodes[1].hasBranch() })
}

func TestAHolderThatHasShedKeepsABranchWhoseNewCopiesAreLost(t *testing.T) {
	s := lateSmallHolder(t, func(s *story) {
		for _, n := range s.nodes[2:] {
			_ = store.Flip(n.disk, 10) // most have shed it
		}
	})
	s.run(time.Minute)
	if l := s.nodes[1].ledger; len(l.shelf.Held()) == 0 || l.shelf.Held()[0].From > 10 || s.status(1).Stranded != 1 {
		t.Fatalf("the holder keeps %v\n%s", l.shelf.Held(), s.mesh)
	}
	s.start(0) // now every tablet can say that it has no good copy
	s.await("every update", 2*time.Minute, func() bool { return s.status(5).Stranded == 0 && s.status(5).Accepted > uint64(s.published) })
}

func TestADamagedStrandedPacketCostsOnlyItsBatch(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.partition(0, 1, 2)
	for range 50 {
		s.publishAt(0, 1)
	}
	s.run(3 * time.Second)
	s.wipe(0, 2)
	s.rot(5, 1)
	s.takeOver(5)
	s.partition()
	s.await("the other 49", time.Minute, func() bool { return s.lacking(5) == 1 })
}

func TestAFalseBatchIsNotTakenForTheSakeOfALaterOne(t *testing.T) {
	s := newStory(t, triangle)
	for range 3 {
		s.publishAt(0, 2)
	}
	s.run(time.Second)
	s.partition(2)
	l := s.nodes[2].ledger
	forged := l.Packet(0, nil)
	forged[50] ^= 1
	if packet.IsSigned(forged) {
		t.Fatal("the batch has only one packet")
	}
	l.log.Withdraw(s.now, 0, 1)
	if l.Put(s.now, 0, forged); l.log.Has(0) || l.Forgeries() != 1 {
		t.Errorf("after %d forgeries, the log has the packet: %v", l.Forgeries(), l.log.Has(0))
	}
}

func TestATabletThatHasLostItsFactsStrandsTheSegmentsBelowThoseItShed(t *testing.T) {
	m, _ := shortOfRoom(t, twoCamps, 3)
	s := &story{mesh: m, owed: map[string]bool{}}
	s.makeSpare(5)
	s.awaitState(0, StateAccepting)
	s.publishAt(0, 10)
	s.run(time.Second)
	s.partition(0, 1, 2)
	s.crash(0)
	s.start(0)
	s.takeOver(5)
	for range 3 * smallSegment / 200 {
		s.publishAt(0, 200)
	}
	s.nodes[1].ledger.log.Trim(s.now, smallSegment, true, s.now+time.Minute)
	s.run(time.Second / 2)
	s.crash(0, 1, 2)
	must(t, s.nodes[1].disk.Remove("facts.state"))
	s.partition()
	s.start(1)
	l := s.nodes[1].ledger
	if l.log.Trimmed() == 0 {
		t.Fatal("it has shed nothing")
	}
	s.await("the new term", time.Minute, func() bool { return l.term.ID() == s.status(5).Term })
	if l.log.Has(500) {
		t.Error("the log keeps a packet of the branch")
	}
}

func TestAHolderWithNoRoomForBothCopiesFetchesTheNewOnesAsProof(t *testing.T) {
	s := strandCamp(t, 3000)
	holder := s.nodes[0]
	holder.disk.SetCapacity(holder.disk.Used() * 3 / 2)
	s.partition()
	s.await("every update", time.Minute, func() bool { return s.lacking(5) == 0 })
	s.await("the new copies in the place of the old", time.Minute, func() bool { return !holder.hasBranch() && holder.ledger.log.Unsynced(0) >= 3000 })
}

// The holder's shelf starts at the fork's block, as after an import or with the first stranded packet damaged.
func TestAnUpdateAcrossTheForkTakesItsStartFromThePostsLog(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.offerAside(6*packet.BlockSize, false)
	s.await("half of it", time.Second, func() bool { return s.status(5).Held > 3*packet.BlockSize })
	s.partition(0, 1, 2)
	s.await("its acceptance", time.Minute, func() bool { return len(s.owed) == 1 })
	s.run(3 * time.Second)
	s.wipe(0, 2)
	s.takeOver(5)
	fork := s.nodes[5].ledger.term.First
	s.crash(5)
	s.partition()
	s.run(3 * time.Second)
	for log := range s.nodes[1].ledger.shelf.Logs {
		log.Withdraw(s.now, 0, packet.BlockStart(fork))
	}
	s.takeOver(5)
	s.await("the update", time.Minute, func() bool { return s.lacking(5) == 0 })
}

// Only a post gives numbers, and the old one cannot tell a rival that is dead from one that is out of reach.
func TestABranchWaitsForAPostAndThenComesBack(t *testing.T) {
	s := strandCamp(t, 10)
	s.crash(5)
	s.partition()
	if s.run(2 * time.Minute); s.lacking(4) != 10 || s.status(0).State != StateFenced || s.status(0).Stranded != 1 {
		t.Fatalf("with no post\n%s", s.mesh)
	}
	s.promote(0)
	s.await("every update", time.Minute, func() bool { return s.lacking(4) == 0 })
}

// loseDigests deletes a stopped node's.
func (n *node) loseDigests() {
	names, err := n.disk.List()
	must(n.mesh.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "digests-") {
			must(n.mesh.t, n.disk.Remove(name))
		}
	}
}

func TestADamagedBatchWithNoDigestsIsKeptAndNotPublished(t *testing.T) {
	s := strandCamp(t, 300)
	s.destroy(func() { s.wipe(0, 2); s.crash(1); s.nodes[1].loseDigests(); s.rot(10, 1) })
	s.end()
	s.run(time.Minute)
	if lost := uint64(s.published) - s.status(5).Accepted; lost < 2 || lost >= packet.BlockSize {
		t.Errorf("%d updates are lost", lost)
	}
	if held := s.nodes[1].ledger.shelf.Held(); held.Count() == 0 || held[0].From != 0 || s.status(1).Stranded != 1 {
		t.Errorf("the holder keeps %v", held)
	}
}

func TestDamageOnABranchsOnlyHolderCostsOnlyItsOwnPacket(t *testing.T) {
	longtest.Only(t)
	for _, damaged := range [][]uint64{{10}, {0}, {15}, {299}, {62, 63, 64, 65, 66}, {1, 3, 5, 7, 9, 11, 13, 200}} {
		s := strandCamp(t, 300)
		s.destroy(func() {
			s.wipe(0, 2)
			for _, n := range damaged {
				s.rot(n, 1)
			}
		})
		s.end()
		s.run(30 * time.Second)
		if lost := uint64(s.published) - s.status(5).Accepted; lost != uint64(len(damaged)) || s.lacking(5) > 0 {
			t.Errorf("the damaged packets %v, with one update each, have cost %d", damaged, lost)
		}
	}
}

// A thief blanks one packet of a branch, so that its signature cannot be checked, and rewrites the next.
func TestAHolderCannotRewriteThePacketsBesideADamagedOne(t *testing.T) {
	s := strandCamp(t, 300)
	s.destroy(func() { s.wipe(0, 2); s.rot(10, 1) })
	s.nodes[1].rewrite(11)
	s.end()
	s.run(2 * time.Minute)
	if lost := uint64(s.published) - s.status(5).Accepted; lost < 2 {
		t.Errorf("%d updates are lost", lost)
	}
}

// rewrite changes a byte of the update in a packet of the node's log, and gives it a good checksum.
func (n *node) rewrite(number uint64) {
	log := n.ledger.log
	raw := log.Read(number, nil)
	raw[50] ^= 1
	log.Withdraw(n.mesh.now, number, number+1)
	log.Put(n.mesh.now, number, raw)
	n.step()
}
