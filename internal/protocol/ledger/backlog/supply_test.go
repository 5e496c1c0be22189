package backlog

import (
	"testing"
	"time"
)

func (r *rig) shed(start uint64) {
	r.Shedding(start, start+segment)
	r.log.Trim(r.now, start, true, r.now+time.Minute)
	r.update()
}

func TestWhatACurrentNeighbourLacksIsSuppliedAfterItIsShed(t *testing.T) {
	r := newRig(t)
	r.put(0, 4*segment)
	r.link.Current, r.link.Prefix = true, 3*block+5
	r.shed(0)
	r.shed(segment)
	if r.Floor() != 2*segment || r.SupplyFloor() != 3*block || r.told != 3*block {
		t.Fatalf("the log starts at %d and the supply at %d, and neighbours were told %d", r.Floor(), r.SupplyFloor(), r.told)
	}
	for n := uint64(3 * block); n < 2*segment; n++ {
		if r.Owed(n) == nil {
			t.Fatalf("packet %d is gone", n)
		}
	}
	r.link.Prefix = 2 * segment
	if r.update(); r.SupplyFloor() != 2*segment || r.told != 2*segment || r.Owed(segment) != nil {
		t.Errorf("the neighbour has it all, and the supply still starts at %d", r.SupplyFloor())
	}
}

func TestNothingIsHeldForANeighbourThatIsCatchingUp(t *testing.T) {
	r := newRig(t)
	r.put(0, 4*segment)
	if r.shed(0); r.SupplyFloor() != segment {
		t.Errorf("the supply starts at %d", r.SupplyFloor())
	}
}

func TestANeighbourThatStandsStillTakesBoundedMemory(t *testing.T) {
	r := newRig(t)
	r.link.Current = true
	for start := uint64(0); start < 2*mostOwed; start += segment {
		r.put(start, start+segment)
		if r.shed(start); len(r.owed.packets) > mostOwed {
			t.Fatalf("%d packets are held for it", len(r.owed.packets))
		}
	}
	if len(r.owed.packets) > 0 {
		t.Errorf("it is far behind, and %d packets are still held for it", len(r.owed.packets))
	}
}

func TestTheSupplyDoesNotSpanAJump(t *testing.T) {
	r := newRig(t)
	r.put(0, 2*segment)
	r.link.Current = true
	r.shed(0)
	r.marked = 8 * segment
	if r.Pass(r.marked); r.SupplyFloor() != r.marked {
		t.Errorf("the live run starts at %d, and the supply at %d", r.Floor(), r.SupplyFloor())
	}
}
