package rescue

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

func TestATailOutlivesAPowerCutAtAnyStepOfItsMove(t *testing.T) {
	branch := branchOf(step+100, 1)
	for cutAt := time.Duration(0); cutAt < 12*tick; cutAt += tick {
		n := newHolder(t, branch)
		n.run(cutAt)
		n.jobs = nil
		n.disk.PowerLoss()
		n.open()
		n.enter()
		n.run(time.Second)
		for i, raw := range branch.packets {
			if !bytes.Equal(n.Read(oldTerm, uint64(i)), raw) {
				t.Fatalf("a power cut after %v lost packet %d", cutAt, i)
			}
		}
		if len(n.salvages) > 0 || n.log.End() > 0 {
			t.Fatalf("after a power cut at %v, the move did not end", cutAt)
		}
	}
}

func TestASweepDropsOnlyTheBlocksThatItFindsInTheHistory(t *testing.T) {
	branch := branchOf(256, 1)
	n := newHolder(t, branch)
	again := slices.Clone(branch.updates)
	again[70].Body = update(999, 1).Body // the same name, and other content
	again = slices.Delete(again, 200, 201)
	slices.Reverse(again)
	n.accept(again...)
	n.run(10 * time.Second)
	n.expectHeld(part(0, 256))
	n.hearSettled(part(0, 256))
	n.run(10 * time.Second)
	n.expectHeld(part(64, 128), part(192, 256))

	n.accept(branch.updates[70], branch.updates[200])
	n.hearSettled(part(0, 256))
	n.run(10 * time.Second)
	n.expectHeld()
	if n.hasFiles("stranded-") {
		t.Error("files are left")
	}
}

func TestASweepWaitsForTheNewCopiesToBeMarkedAndSynced(t *testing.T) {
	branch := branchOf(100, 1)
	n := newHolder(t, branch)
	n.run(time.Second)
	n.disk.SetCapacity(n.disk.Used())
	n.accept(branch.updates...)
	n.hearSettled(part(0, 100))
	n.run(10 * time.Second)
	n.expectHeld(part(0, 100))

	n.disk.SetCapacity(0)
	n.marked--
	n.run(10 * time.Second)
	n.expectHeld(part(0, 100))

	n.marked++
	n.run(10 * time.Second)
	n.expectHeld()
}

func TestASweepKeepsTheStartOfAnUpdateWhoseEndItLacks(t *testing.T) {
	branch := branchOf(30, 5)
	branch.packets = branch.packets[:2*packet.BlockSize]
	n := newHolder(t, branch)
	n.accept(branch.updates[:25]...)
	n.hearSettled(part(0, 128))
	n.run(10 * time.Second)
	if n.expectHeld(part(64, 128)); n.Unsettled() != 0 {
		t.Error("what is settled is still counted")
	}
}

func TestASweepGoesThroughABranchOfSeveralLots(t *testing.T) {
	longtest.Only(t)
	branch := branchOf(lotSize/7+100, 7)
	n := newHolder(t, branch)
	n.run(3 * time.Second)
	n.accept(branch.updates...)
	n.hearSettled(part(0, uint64(len(branch.packets))))
	n.run(10 * time.Second)
	n.expectHeld()
}

// overtaken is a branch in which a report has packet 62 and the last, and so many small updates lie between.
func overtaken(small uint64) (branch *history, report packet.Record) {
	report = update(1<<15, 2)
	report.Publisher = packet.Publisher{2}
	turns := []packet.Record{report}
	for counter := range small {
		turns = append(turns, update(63+counter, 1))
	}
	return inTurns(append(turns, report)...), report
}

func TestASweepKeepsAllThatAnUnprovenUpdatePassesOver(t *testing.T) {
	branch, report := overtaken(200)
	for _, held := range []uint64{264, 256} { // with the report's end, and without
		n := newHolder(t, &history{packets: branch.packets[:held]})
		n.accept(branch.updates[:262]...)
		n.hearSettled(part(0, held))
		n.run(10 * time.Second)
		n.expectHeld(part(0, held))

		n.accept(report)
		n.hearSettled(part(0, held))
		n.run(10 * time.Second)
		n.expectHeld()
	}
}

// Each report begins before the one ahead of it has ended, so every block reaches back into the last.
func TestAnUnprovenUpdateKeepsNoBlockThatOnlyProvenOnesReachBackFrom(t *testing.T) {
	turns := slices.Repeat([]packet.Record{update(100, 140)}, 70)
	for counter := range uint64(19) {
		turns = append(turns, slices.Repeat([]packet.Record{update(101+counter, 140), update(100+counter, 140)}, 70)...)
	}
	branch := inTurns(append(turns, slices.Repeat([]packet.Record{update(119, 140)}, 70)...)...)
	n := newHolder(t, branch)
	n.accept(slices.Delete(slices.Clone(branch.updates), 62, 63)...)
	n.hearSettled(part(0, uint64(len(branch.packets))))
	n.run(10 * time.Second)
	n.expectHeld(part(0, 384))
}

func TestAFullDiskSweepsOneBranchToMakeRoomForTheNext(t *testing.T) {
	longtest.Only(t)
	first, second := branchOf(3*step, 1), &history{term: packet.Term{Count: 1, Nonce: 12}}
	for counter := range uint64(step) {
		second.add(update(5000+counter, 1))
	}
	n := newHolder(t, first)
	n.run(3 * time.Second)
	for i, raw := range second.packets {
		n.log.Put(n.now, uint64(i), raw)
	}
	n.run(3 * time.Second)
	n.disk.SetCapacity(n.disk.Used())
	n.crowded = true
	n.Strand(n.now, second.term, 0)
	n.Enter(n.now, n.node.Terms.Find(newTerm))
	for _, record := range first.updates {
		n.stream.add(record)
	}
	n.marked = uint64(len(n.stream.packets))
	n.hearSettled(part(0, 3*step))
	for range 100 {
		n.run(300 * time.Millisecond)
		for _, run := range n.unborrowed(n.loan.wanted) {
			for start := run.From; start < run.To; start += packet.BlockSize {
				n.Take(n.now, start, (*fetch.Block)(n.stream.packets[start:]))
			}
		}
	}
	n.expectHeld(stretch.Stretch{Branch: second.term, To: step})
	if len(n.salvages) > 0 || n.log.Err() != nil {
		t.Errorf("the log still cannot write: %v", n.log.Err())
	}
}

func (n *node) hasFiles(prefix string) bool {
	names, err := n.disk.List()
	n.must(err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
}

// sweptHolder has found all of a branch of 100 packets in the new term's history.
func sweptHolder(t *testing.T) *node {
	branch := branchOf(100, 1)
	n := newHolder(t, branch)
	n.accept(branch.updates...)
	n.hearSettled(part(0, 100))
	n.run(10 * time.Second)
	n.expectHeld()
	return n
}

func TestAProvenBranchIsClaimedAgainIfItsProofIsUndone(t *testing.T) {
	later := packet.Term{Count: 3, Nonce: 33}
	for _, c := range []struct {
		first, admitted uint64
		want            stretch.Set
	}{{100, 0, nil}, {99, 100, nil}, {99, 99, stretch.Set{part(0, 100)}}, {0, 0, stretch.Set{part(0, 100)}}} {
		first, want := c.first, c.want
		for cutAt := time.Duration(0); cutAt < 12*tick; cutAt += tick {
			n := sweptHolder(t)
			enter := func() {
				n.node.Terms.Add(message.Opening{Term: later, Parent: newTerm, First: first})
				n.Enter(n.now, n.node.Terms.Find(later))
				n.node.Terms.Admitted = func(term packet.Term) (lineage.Shared, bool) {
					if term == newTerm {
						return lineage.Shared{Packets: c.admitted}, true
					}
					return lineage.Shared{Packets: stretch.Limit}, false
				}
				n.Learned(n.now)
			}
			enter()
			n.run(cutAt)
			n.jobs = nil
			n.disk.PowerLoss()
			n.open()
			enter()
			if n.run(time.Second); !slices.Equal(n.Claims.Own(), want) || n.hasFiles("recovered-") != (want == nil) {
				t.Fatalf("in a term from packet %d, after a power cut at %v, it claims %v", first, cutAt, n.Claims.Own())
			}
		}
	}
}

func TestAProvenBranchGivesWayToTheLog(t *testing.T) {
	n := sweptHolder(t)
	if n.accept(update(101, 1)); !n.hasFiles("recovered-") {
		t.Fatal("it is not kept")
	}
	n.crowded = true
	if n.run(2 * roomGap); n.hasFiles("recovered-") {
		t.Error("it is kept with no room")
	}
}

func TestATornTailIsKeptButNotCounted(t *testing.T) {
	branch := branchOf(10, 1)
	torn := branchOf(11, 1).packets[10]
	torn = torn[:len(torn)-len(signature)]
	torn[0] &^= 1 // its signature was in the next packet
	branch.packets = append(branch.packets, torn)
	n := newHolder(t, branch)
	if n.run(time.Second); n.Unsettled() != 1 {
		t.Error("the signed part is not counted")
	}
	n.accept(branch.updates...)
	n.hearSettled(part(0, 10))
	n.run(10 * time.Second)
	if n.expectHeld(part(0, 11)); n.Unsettled() != 0 {
		t.Error("a tail that no post can verify is counted")
	}
}

func TestOnlySignedPacketsGoBackFromTheShelfToTheLog(t *testing.T) {
	branch := branchOf(100, 1)
	branch.packets[70][40] ^= 1 // under a right checksum
	n := newHolder(t, branch)
	n.run(time.Second)
	again := packet.Term{Count: 3, Nonce: 33}
	n.node.Terms.Add(message.Opening{Term: again, Parent: oldTerm, First: 100})
	n.node.Restored = func(time.Duration) {}
	n.Enter(n.now, n.node.Terms.Find(again))
	if n.run(time.Second); n.log.Has(70) || n.log.Missing(0) < packet.BlockSize {
		t.Errorf("the log is whole up to %d", n.log.Missing(0))
	}
}

// The post of a later term cannot verify the damaged block, and so never settles it.
func TestABlockKeptOnlyForADamagedPacketIsNotCounted(t *testing.T) {
	branch := branchOf(100, 1)
	n := newHolder(t, branch)
	n.accept(branch.updates...)
	n.run(3 * time.Second)
	n.must(store.Flip(n.branches[0].folder, 70))
	n.open()
	n.Enter(n.now, n.node.Terms.Find(newTerm))
	n.settle(n.now, n.Sign(message.Settlement{Round: message.Round{Term: newTerm, Count: 1}, Packets: 100, Stuck: true}, nil))
	n.run(10 * time.Second)
	if n.expectHeld(part(64, 70), part(71, 100)); n.Unsettled() != 0 {
		t.Error("updates that are all in the stream are counted as still to come")
	}
}
