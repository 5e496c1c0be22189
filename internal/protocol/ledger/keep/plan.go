// Package keep decides which old segments a tablet keeps when it cannot keep all.
//
// A tablet that is short of room calls the roll, and members answer with what their disks hold. From
// those answers every node works out the same moves, with no master: who sheds which segment, and who
// fetches one that has too few copies. Apart from that plan, nothing is shed until other disks
// have just proved their copies. docs/design/durability.md has an example.
package keep

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tidecast/internal/base/site"
)

const (
	// Copies is how many disks are to hold each segment, the post's among them.
	Copies = 3
	// Recent is how many of the newest segments every node keeps.
	Recent = 2
	// Unlimited is the room of a node that sheds nothing.
	Unlimited = math.MaxInt32
	// plenty is the number of copies from which age decides, so that a large site keeps its recent history whole.
	plenty = 2 * Copies
)

// disk is a member's old segments, numbered from 0, as a plan changes them.
type disk struct {
	id    site.ID
	free  int // segments; below 0 if it must shed
	holds []bool
	// spares lists what it holds, the first to be shed first, once that is needed.
	spares []uint32
}

// plan is the moves that even out the copies of the old segments.
type plan struct {
	disks []*disk
	// copies counts those that exist and are to stay. coming counts those that are to be fetched.
	copies, coming []int
	// Before any move, scarce counts the segments with too few copies, and single those with one.
	scarce, single int
	room           int // for old segments, on all the disks
}

// newPlan takes the disks in an order that all nodes share, the roomiest first. Copies of the
// segments from counted on may not have been reported yet, so none is fetched.
func newPlan(disks []*disk, old, counted int) *plan {
	p := &plan{disks: disks, copies: make([]int, old), coming: make([]int, old)}
	for _, d := range disks {
		p.room += min(d.free, old)
		for segment, held := range d.holds {
			if held {
				p.copies[segment]++
				d.free--
			}
		}
	}
	for _, copies := range p.copies[:counted] {
		if copies < Copies {
			p.scarce++
		}
		if copies == 1 {
			p.single++
		}
	}
	for _, d := range slices.Backward(disks) { // the smallest have the least choice
		for d.free < 0 && p.shed(d, 1) {
		}
		d.spares = nil // the next disks' moves change its order
	}
	// Spare room takes one copy too many, which lets a full disk give up its own in a later plan.
	for level := 1; level <= Copies && p.scarce > 0; level++ {
		for segment := range counted {
			if p.copies[segment]+p.coming[segment] == level {
				p.fetch(uint32(segment), level)
			}
		}
	}
	return p
}

// shed takes from a disk the segment that it would miss least, if that has so many copies.
func (p *plan) shed(d *disk, least int) bool {
	if d.spares == nil {
		d.spares = []uint32{}
		for segment, held := range d.holds {
			if held {
				d.spares = append(d.spares, uint32(segment))
			}
		}
		slices.SortFunc(d.spares, func(a, b uint32) int { return p.order(d.id, a, b) })
	}
	if len(d.spares) == 0 || p.copies[d.spares[0]] < least {
		return false
	}
	segment := d.spares[0]
	d.spares, d.holds[segment], d.free = d.spares[1:], false, d.free+1
	p.copies[segment]--
	return true
}

// order puts first the segment with the most copies, and then the older by a draw of the member's own.
func (p *plan) order(id site.ID, a, b uint32) int {
	if more := cmp.Compare(min(p.copies[b], plenty), min(p.copies[a], plenty)); more != 0 {
		return more
	}
	age := func(segment uint32) float64 { return float64(len(p.copies)+1-int(segment)) * draw(id, segment) }
	return cmp.Compare(age(b), age(a))
}

// fetch gives a segment with so many copies to a disk that has room, or else to one that can make
// room and still leave more copies of what it sheds.
func (p *plan) fetch(segment uint32, copies int) {
	takers := slices.DeleteFunc(slices.Clone(p.disks), func(d *disk) bool { return d.holds[segment] })
	slices.SortFunc(takers, func(a, b *disk) int {
		return cmp.Or(cmp.Compare(min(b.free, 1), min(a.free, 1)), cmp.Compare(draw(a.id, segment), draw(b.id, segment)))
	})
	for _, d := range takers {
		if d.free > 0 || copies < Copies && p.shed(d, copies+2) {
			d.holds[segment], d.free = true, d.free-1
			p.coming[segment]++
			return
		}
	}
}

// draw is a number in [0, 1) that every node works out alike.
func draw(id site.ID, segment uint32) float64 {
	var source rand.PCG
	key := uint64(id)<<32 | uint64(segment)
	source.Seed(key*0x9e3779b97f4a7c15, key)
	return float64(source.Uint64()>>11) / (1 << 53)
}
