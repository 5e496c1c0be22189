package peers

import (
	"math"
	"slices"

	"tidecast/internal/base/flow"
	"tidecast/internal/base/site"
)

// coreHops is how far from the caller cuts are widened. Those further out run near the rim, where the answers lack links.
const coreHops = 2

// pair is a link that two members hold or could hold.
type pair struct {
	flow.Edge
	had, held bool // before the plan, and in it
}

func (p *pair) isHeld() bool { return p.held }
func (p *pair) isKept() bool { return p.had && p.held }

// region is the links of a huddle's members, as a plan would leave them. The caller is node 0.
type region struct {
	ids   []site.ID
	fixed []flow.Edge // to nodes that have not answered
	pairs []pair
	among map[[2]int]int // the pair of two nodes, the lower first
	free  []int          // each node's slots
	links [][]int        // each node's pairs that are held
	core  []int          // the nodes whose cuts are to be widened
}

// newRegion walks out from the caller. A link counts only if both ends tell of it, and at the lower rate.
func newRegion(caller site.ID, answers []answer, leastBelieved func(site.ID) float64) *region {
	r := &region{ids: []site.ID{caller}, among: map[[2]int]int{}}
	answerOf, places, hops := map[site.ID]*answer{}, map[site.ID]int{caller: 0}, []int{0}
	for i := range answers {
		answerOf[answers[i].id] = &answers[i]
	}
	place := func(id site.ID, from int) int {
		if _, met := places[id]; !met {
			places[id], r.ids, hops = len(r.ids), append(r.ids, id), append(hops, hops[from]+1)
		}
		return places[id]
	}
	for a := 0; a < len(r.ids); a++ {
		near := answerOf[r.ids[a]]
		if near == nil {
			continue
		}
		for _, l := range near.links {
			if far := answerOf[l.peer]; far == nil {
				r.fixed = append(r.fixed, flow.Edge{A: a, B: place(l.peer, a), Capacity: float64(l.rate) * rateUnit})
			} else if rate := min(l.rate, rateTo(far.links, near.id)); rate > 0 {
				r.add(a, place(l.peer, a), rate, true)
			}
		}
	}
	r.free, r.links = make([]int, len(r.ids)), make([][]int, len(r.ids))
	for i, p := range r.pairs {
		r.links[p.A], r.links[p.B] = append(r.links[p.A], i), append(r.links[p.B], i)
	}
	graph := r.draw((*pair).isHeld, r.fixed)
	for a, id := range r.ids {
		near := answerOf[id]
		if near == nil {
			continue
		}
		r.free[a] = near.free
		for _, l := range near.hears {
			if b, met := places[l.peer]; met && answerOf[l.peer] != nil {
				r.add(min(a, b), max(a, b), min(l.rate, answerOf[l.peer].mostTo(id)), false)
			}
		}
		if hops[a] <= coreHops && graph.MaxFlow([]int{0}, a, math.Inf(1)) >= leastBelieved(id) {
			r.core = append(r.core, a)
		}
	}
	return r
}

// mostTo is the most that a member expects of a new link to a peer. A full list has only its fastest.
func (a *answer) mostTo(peer site.ID) uint32 {
	rate := rateTo(a.hears, peer)
	if rate == 0 && len(a.hears) == mostHeard {
		return a.hears[mostHeard-1].rate
	}
	return rate
}

func rateTo(links []heldLink, peer site.ID) uint32 {
	if i := slices.IndexFunc(links, func(l heldLink) bool { return l.peer == peer }); i >= 0 {
		return links[i].rate
	}
	return 0
}

func (r *region) add(a, b int, rate uint32, held bool) {
	if _, known := r.among[[2]int{a, b}]; a < b && rate > 0 && !known {
		r.among[[2]int{a, b}] = len(r.pairs)
		r.pairs = append(r.pairs, pair{flow.Edge{A: a, B: b, Capacity: float64(rate) * rateUnit}, held, held})
	}
}

// draw makes a graph of some pairs, and more edges.
func (r *region) draw(has func(*pair) bool, more []flow.Edge) *flow.Graph {
	edges := slices.Clone(more)
	for i := range r.pairs {
		if has(&r.pairs[i]) {
			edges = append(edges, r.pairs[i].Edge)
		}
	}
	return flow.New(len(r.ids), edges)
}

// toggle makes a pair's link, or gives it up.
func (r *region) toggle(i int) {
	p := &r.pairs[i]
	p.held = !p.held
	for _, end := range [2]int{p.A, p.B} {
		if p.held {
			r.links[end] = append(r.links[end], i)
			r.free[end]--
		} else {
			r.links[end] = slices.DeleteFunc(r.links[end], func(link int) bool { return link == i })
			r.free[end]++
		}
	}
}

// changes is what differs from the links that were held.
func (r *region) changes() (changed rewiring) {
	for _, p := range r.pairs {
		switch ends := [2]site.ID{r.ids[p.A], r.ids[p.B]}; {
		case p.had && !p.held:
			changed.drops = append(changed.drops, ends)
		case p.held && !p.had:
			changed.adds = append(changed.adds, ends)
		}
	}
	return changed
}
