package keep

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

func nobodyGone(site.ID) bool { return false }

// plans returns each member's own plan for that many old segments. Member 0 is the post.
func plans(rooms []uint32, old uint32) (all []*Plan) {
	head := old + Recent - 1
	for me := range rooms {
		p := New(site.ID(me))
		for _, id := range rand.New(rand.NewPCG(uint64(me), 0)).Perm(len(rooms)) {
			p.Hear(message.Keeper{ID: site.ID(id), Serial: 1, Head: head, Room: rooms[id]})
		}
		p.Advance(head, nobodyGone)
		all = append(all, p)
	}
	return all
}

func TestEverySegmentHasThreeKeepersWhereverSizesAllow(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		rooms, scale := []uint32{Unlimited}, []int{6, 30, 400}[seed%3]
		var sum, largest uint32
		for range 2 + random.IntN(10) {
			room := uint32(random.IntN(scale))
			rooms, sum, largest = append(rooms, room), sum+room, max(largest, room)
		}
		fits := min(sum/2, sum-largest) // two copies are on different tablets
		for _, old := range []uint32{fits, fits + 1} {
			all, copies := plans(rooms, old), make([]int, old)
			for id, p := range all {
				for _, segment := range p.Share() {
					copies[segment]++
				}
				if len(p.Share()) > int(rooms[id]) {
					t.Fatalf("rooms %v: member %d is given %d", rooms, id, len(p.Share()))
				}
			}
			short := slices.ContainsFunc(copies, func(count int) bool { return count < Copies })
			if short != (old > fits) || short != (all[0].Scarce(1) > 0) {
				t.Fatalf("rooms %v, %d segments: copies %v, and %d are called scarce", rooms, old, copies, all[0].Scarce(1))
			}
		}
	}
}

func TestOneKeepersGoingMovesLittleButItsOwnShare(t *testing.T) {
	rooms := append([]uint32{Unlimited}, slices.Repeat([]uint32{3000}, 40)...)
	const old = 4700
	moved := 0
	for _, p := range plans(rooms, old)[:40] {
		before := slices.Clone(p.Share())
		p.Advance(old+Recent-1, func(id site.ID) bool { return id == 40 })
		moved += len(slices.DeleteFunc(before, func(segment uint32) bool { return slices.Contains(p.Share(), segment) }))
	}
	if moved > 2*old/20 {
		t.Errorf("%d of %d copies left a keeper that stayed", moved, 2*old)
	}
}

func TestAKeeperThatFallsSilentIsDropped(t *testing.T) {
	p := plans([]uint32{Unlimited, 500, 500}, 10)[0]
	if p.Advance(11+expiry, nobodyGone); len(p.Keepers()) != 3 {
		t.Error("dropped early")
	}
	if p.Advance(12+expiry, nobodyGone); len(p.Keepers()) != 0 {
		t.Error("never dropped")
	}
}

func TestTabletsKeepTheRecentAndDifferentOldSegments(t *testing.T) {
	const head, room, tablets = 999, 500, 30
	held, copies := make([]uint32, head+1), make([]int, head+1)
	for segment := range held {
		held[segment] = uint32(segment)
	}
	for id := range site.ID(tablets) {
		p := New(id)
		p.Advance(head, nobodyGone)
		shed := p.Surplus(held, room, head, head)
		if len(shed) != head+1-room || slices.Max(shed) > head-room/4 {
			t.Fatalf("tablet %d sheds %d segments, up to %d", id, len(shed), slices.Max(shed))
		}
		for _, segment := range shed {
			copies[segment]--
		}
	}
	if kept := len(slices.DeleteFunc(copies, func(lacking int) bool { return lacking == -tablets })); kept < 990 {
		t.Errorf("with no plan, only %d segments are left on some tablet", kept)
	}
}
