package check

import (
	"cmp"
	"slices"

	"tidecast/internal/base/flow"
)

const (
	// searchWork bounds a search, in links visited: each graph that it draws costs as many as it has.
	searchWork = 30_000_000
	// widening is the least factor by which a swap must beat the cut that it mends.
	widening = 1.001
)

// bestCut is the cut of the best links that a local search finds, from those held and from a greedy choice.
// It is 0 if the search cannot attach every connected tablet.
func (m *moment) bestCut(inReach []flow.Edge, slots int) (best float64) {
	if m.cut.Capacity >= m.bound {
		return 0 // the links held are their own proof
	}
	among := func(edges []flow.Edge) []flow.Edge {
		return slices.DeleteFunc(slices.Clone(edges), func(e flow.Edge) bool { return !m.connected[e.A] || !m.connected[e.B] })
	}
	pairs := among(inReach)
	slices.SortStableFunc(pairs, func(a, b flow.Edge) int { return cmp.Compare(b.Capacity, a.Capacity) })
	for _, start := range [][]flow.Edge{among(m.held), spanningForest(len(m.running), pairs, slots)} {
		if best < m.bound {
			search := linkSearch{moment: m, pairs: pairs, slots: slots, links: start}
			cut := search.run()
			best = max(best, m.crowd(search.links).Copies(cut))
		}
	}
	return min(best, m.bound)
}

// spanningForest takes each pair in turn that joins two parts and has a slot at both ends.
func spanningForest(nodes int, pairs []flow.Edge, slots int) (links []flow.Edge) {
	part, degree := make([]int, nodes), make([]int, nodes)
	for node := range part {
		part[node] = node
	}
	root := func(node int) int {
		for part[node] != node {
			node, part[node] = part[node], part[part[node]]
		}
		return node
	}
	for _, e := range pairs {
		if a, b := root(e.A), root(e.B); a != b && degree[e.A] < slots && degree[e.B] < slots {
			part[a], links = b, append(links, e)
			degree[e.A]++
			degree[e.B]++
		}
	}
	return links
}

// linkSearch mends the narrowest cut, one swap at a time. A swap can narrow only the cuts that part the ends
// of a link given up, so it is progress if more than the present cut still flows between those.
type linkSearch struct {
	*moment
	pairs []flow.Edge // fastest first
	slots int
	links []flow.Edge
	work  int
}

func (s *linkSearch) run() float64 {
	s.fill()
	for {
		graph := s.draw(s.links)
		cut, beyond := s.narrowest(graph)
		if cut >= s.bound || !s.mend(graph, cut, beyond) {
			return cut
		}
	}
}

func (s *linkSearch) draw(links []flow.Edge) *flow.Graph {
	s.work += len(links) + len(s.running)
	return flow.New(len(s.running), links)
}

// fill uses the free slots, which can only help.
func (s *linkSearch) fill() {
	graph, added := s.draw(s.links), make([]int, len(s.running))
	for _, e := range s.pairs {
		if graph.Degree(e.A)+added[e.A] < s.slots && graph.Degree(e.B)+added[e.B] < s.slots && !joins(graph, e) {
			s.links = append(s.links, e)
			added[e.A]++
			added[e.B]++
		}
	}
}

func joins(graph *flow.Graph, pair flow.Edge) bool {
	for peer := range graph.Neighbours(pair.A) {
		if peer == pair.B {
			return true
		}
	}
	return false
}

// narrowest returns the smallest cut, which is 0 while a tablet is unattached, and marks one of its sides.
func (s *linkSearch) narrowest(graph *flow.Graph) (capacity float64, side []bool) {
	nodes := graph.Component(s.post, nil)
	if len(nodes) > s.tablets {
		cut, _ := s.bestCutOf(graph, s.links)
		capacity, nodes = cut.Capacity, cut.Beyond
	}
	side = make([]bool, len(s.running))
	for _, node := range nodes {
		side[node] = true
	}
	return capacity, side
}

// mend links the fastest pair across the cut whose ends can spare a slot.
func (s *linkSearch) mend(graph *flow.Graph, cut float64, side []bool) bool {
	s.work += len(s.pairs) / 16 // most are passed over at a glance
	for _, pair := range s.pairs {
		if side[pair.A] == side[pair.B] || joins(graph, pair) {
			continue
		}
		if s.work > searchWork {
			return false
		}
		links, spared := append(slices.Clone(s.links), pair), true
		for _, end := range [2]int{pair.A, pair.B} {
			if spared && graph.Degree(end) >= s.slots {
				links, spared = s.spare(links, graph, end, cut*widening)
			}
		}
		if spared {
			s.links = links
			return true
		}
	}
	return false
}

// spare gives up the node's old link whose ends are best joined without it, if that is by more than least.
func (s *linkSearch) spare(links []flow.Edge, old *flow.Graph, node int, least float64) ([]flow.Edge, bool) {
	graph, given := s.draw(links), -1
	for i, e := range links {
		if e.A != node && e.B != node || !joins(old, e) {
			continue
		}
		if bypass := graph.MaxFlow([]int{e.A}, e.B, s.bound*widening+e.Capacity+1) - e.Capacity; bypass > least+1e-6 {
			given, least = i, bypass
		}
	}
	if given < 0 {
		return nil, false
	}
	return slices.Delete(links, given, given+1), true
}
