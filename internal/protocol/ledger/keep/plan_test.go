package keep

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// shelves is disks that carry out each plan at once. They are in the plan's order, so the post is first.
type shelves struct {
	rooms []int
	holds [][]bool
	// fetched counts the segments that have moved.
	fetched int
}

func newShelves(rooms []int) *shelves {
	slices.SortFunc(rooms, func(a, b int) int { return b - a })
	return &shelves{rooms: append([]int{Unlimited}, rooms...), holds: make([][]bool, len(rooms)+1)}
}

// grow gives every disk more segments, a few at a time, until there are so many. It returns the plan that changes nothing.
func (s *shelves) grow(old, step int) *plan {
	for {
		have := min(len(s.holds[0])+step, old)
		var disks []*disk
		for id, room := range s.rooms {
			s.holds[id] = append(s.holds[id], slices.Repeat([]bool{true}, have-len(s.holds[id]))...)
			disks = append(disks, &disk{id: site.ID(id), free: room, holds: slices.Clone(s.holds[id])})
		}
		p, still := newPlan(disks, have, have), have == old
		for id, d := range disks {
			still, s.holds[id] = still && slices.Equal(s.holds[id], d.holds), d.holds
		}
		for _, coming := range p.coming {
			s.fetched += coming
		}
		if still {
			return p
		}
	}
}

func TestPlansSettleOnThreeCopiesWhereverSizesAllow(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		rooms, scale := make([]int, 2+random.IntN(10)), []int{6, 30, 400}[seed%3]
		var sum int
		for i := range rooms {
			rooms[i] = random.IntN(scale)
			sum += rooms[i]
		}
		s, fits := newShelves(rooms), min(sum/2, sum-slices.Max(rooms)) // two copies are on different tablets
		for _, old := range []int{fits, fits + 1} {
			p := s.grow(old, 1+scale/4)
			if short := slices.ContainsFunc(p.copies, func(copies int) bool { return copies < Copies }); short != (old > fits) || short != (p.scarce > 0) {
				t.Fatalf("rooms %v, %d segments: copies %v, and %d are called scarce", rooms, old, p.copies, p.scarce)
			}
			if slices.ContainsFunc(p.disks, func(d *disk) bool { return d.free < 0 }) {
				t.Fatalf("rooms %v, %d segments: a disk is over its room", rooms, old)
			}
		}
	}
}

func TestOneTabletsGoingMovesNoMoreThanItHeld(t *testing.T) {
	const old, room = 4700, 250
	s := newShelves(slices.Repeat([]int{room}, 40))
	s.grow(old, 100)
	s.rooms, s.holds, s.fetched = s.rooms[:40], s.holds[:40], 0
	if p := s.grow(old, 0); p.scarce > 0 || s.fetched == 0 || s.fetched > 2*room {
		t.Errorf("%d segments were fetched, and %d are scarce", s.fetched, p.scarce)
	}
}
