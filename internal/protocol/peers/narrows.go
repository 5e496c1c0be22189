package peers

import (
	"math"
	"math/bits"
	"slices"
)

// sharpness is the power of a cut's width by which its strain falls.
const sharpness = 16

// cutSet has a bit for each cut that has been found.
type cutSet [4]uint64

// narrow is one way to part a region in two.
type narrow struct {
	width     float64
	had, lost int  // the links between members that crossed it, and those of them that the plan gives up
	central   bool // it parts the core
}

// narrows is the cuts of a region that have been found to matter. Thousands of moves are weighed against them for the cost of a few max-flows.
type narrows struct {
	*region
	unit       float64  // the width at which a cut's strain is 1
	own, found []narrow // each node's links, and the other cuts
	beyond     []cutSet // for each node, those of found that part it from the caller
}

func newNarrows(r *region) *narrows {
	n := &narrows{region: r, beyond: make([]cutSet, len(r.ids))}
	for node := range r.ids {
		n.own = append(n.own, n.measure(func(other int) bool { return other == node }))
	}
	n.unit = n.prove(math.Inf(1))
	return n
}

// strain is how much a cut matters. A sum of strains follows the narrowest cut, and still falls when one of several such is widened.
func (n *narrows) strain(c *narrow) float64 {
	if !c.central && c.lost == 0 {
		return 0
	}
	x := n.unit / max(c.width, 1)
	if c.lost > 0 && c.lost == c.had {
		x = max(x, 2) // nothing would cross until the new links were up
	}
	x *= x
	x *= x
	x *= x
	return x * x
}

func (n *narrows) measure(beyond func(node int) bool) (c narrow) {
	for _, e := range n.fixed {
		if beyond(e.A) != beyond(e.B) {
			c.width += e.Capacity
		}
	}
	for i := range n.pairs {
		if p := &n.pairs[i]; (p.had || p.held) && beyond(p.A) != beyond(p.B) {
			c.width += p.Capacity * float64(flag(p.held, 1))
			c.had += int(flag(p.had, 1))
			c.lost += int(flag(!p.held, 1))
		}
	}
	c.central = slices.ContainsFunc(n.core, func(node int) bool { return beyond(node) != beyond(0) })
	return c
}

// note adds the cut round some nodes, if it is new and there is room.
func (n *narrows) note(side []int) {
	at := len(n.found)
	if len(side) == 1 || len(side) == len(n.ids)-1 || at == 64*len(cutSet{}) {
		return
	}
	beyond := make([]bool, len(n.ids))
	for _, node := range side {
		beyond[node] = true
	}
	home, same := beyond[0], cutSet{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	for node := range beyond {
		beyond[node] = beyond[node] != home
		for w, word := range n.beyond[node] {
			if !beyond[node] {
				word = ^word
			}
			same[w] &= word
		}
	}
	if same != (cutSet{}) {
		return
	}
	n.found = append(n.found, n.measure(func(node int) bool { return beyond[node] }))
	for node, far := range beyond {
		n.beyond[node][at/64] |= uint64(flag(far, 1)) << (at % 64)
	}
}

// prove returns the narrowest cut that parts the core or the ends of a link given up, or the limit. No other cut of the whole site has
// been narrowed. It is 0 if the links that are kept would not join those ends. It notes each cut that it finds.
func (n *narrows) prove(limit float64) float64 {
	held, kept, least := n.draw((*pair).isHeld, n.fixed), n.draw((*pair).isKept, nil), limit
	try := func(sources []int, sink int) {
		if width := held.MaxFlow(sources, sink, limit); width < limit-1 {
			least = min(least, width)
			n.note(held.SinkSide())
		}
	}
	for i := 1; i < len(n.core); i++ {
		try(n.core[:i], n.core[i])
	}
	for _, p := range n.pairs {
		if p.had && !p.held {
			if try([]int{p.A}, p.B); kept.MaxFlow([]int{p.A}, p.B, 1) == 0 {
				least = 0
				n.note(kept.SinkSide())
			}
		}
	}
	return least
}

// shift counts in the cuts a pair that is about to be toggled, or with a sign of -1 takes that back. It returns the strain added.
func (n *narrows) shift(i, sign int) (strain float64) {
	p := &n.pairs[i]
	if p.held {
		sign = -sign
	}
	width, lost := float64(sign)*p.Capacity, -sign*int(flag(p.had, 1))
	count := func(c *narrow) {
		strain -= n.strain(c)
		c.width, c.lost = c.width+width, c.lost+lost
		strain += n.strain(c)
	}
	count(&n.own[p.A])
	count(&n.own[p.B])
	for w := range n.beyond[p.A] {
		for left := n.beyond[p.A][w] ^ n.beyond[p.B][w]; left != 0; left &= left - 1 {
			count(&n.found[64*w+bits.TrailingZeros64(left)])
		}
	}
	return strain
}

// worst returns one side of the cut that is under most strain, and the strain of all.
func (n *narrows) worst() (beyond func(node int) bool, sum float64) {
	all, top := slices.Concat(n.own, n.found), 0
	for i := range all {
		strain := n.strain(&all[i])
		if sum += strain; strain > n.strain(&all[top]) {
			top = i
		}
	}
	if at := top - len(n.own); at >= 0 {
		return func(node int) bool { return n.beyond[node][at/64]>>(at%64)&1 != 0 }, sum
	}
	return func(node int) bool { return node == top }, sum
}
