package rescue

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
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
	if names, _ := n.disk.List(); slices.ContainsFunc(names, func(name string) bool { return name[0] == branchPrefix[0] }) {
		t.Errorf("files are left: %v", names)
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
