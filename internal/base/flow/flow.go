// Package flow finds max-flows and smallest cuts in graphs whose edges carry their capacity each way.
package flow

import "math"

// spent is the residual capacity below which an arc counts as full, so that rounding ends a search.
const spent = 1e-9

// Edge joins two nodes.
type Edge struct {
	A, B     int
	Capacity float64
}

// Graph is a fixed set of edges, and room to search them. It is not safe for concurrent use.
type Graph struct {
	edges []Edge
	first []int32 // a node's arcs are arcs[first[node]:first[node+1]]
	arcs  []arc

	source  []bool
	via     []int32 // the arc by which the last search reached each node
	visited []int   // the number of the last search that did
	search  int
	queue   []int32
}

type arc struct {
	to, back       int32
	capacity, room float64
}

// New returns the graph of nodes 0 to nodes-1. It keeps edges.
func New(nodes int, edges []Edge) *Graph {
	g := &Graph{
		edges: edges, first: make([]int32, nodes+1), arcs: make([]arc, 2*len(edges)),
		source: make([]bool, nodes), via: make([]int32, nodes), visited: make([]int, nodes),
	}
	for _, e := range edges {
		g.first[e.A+1]++
		g.first[e.B+1]++
	}
	for node := range nodes {
		g.first[node+1] += g.first[node]
	}
	next := append([]int32(nil), g.first...)
	for _, e := range edges {
		out := next[e.A]
		next[e.A]++
		back := next[e.B]
		next[e.B]++
		g.arcs[out] = arc{to: int32(e.B), back: back, capacity: e.Capacity}
		g.arcs[back] = arc{to: int32(e.A), back: out, capacity: e.Capacity}
	}
	return g
}

// Cut is a set of edges that parts some nodes from the source.
type Cut struct {
	Capacity float64
	Edges    []Edge
	Beyond   []int // the nodes that it cuts off
}

// MinCut is the smallest max-flow from source to any node that it has a path to, or the zero Cut if
// there is none.
//
// Once a node has been the sink it joins the source: a smaller cut that it lay beyond would have been
// found already. The flow so far stays valid, so each next sink needs only a few short paths, and its
// search stops as soon as it matches the best cut.
func (g *Graph) MinCut(source int) Cut {
	order := g.Component(source, nil)
	if len(order) < 2 {
		return Cut{}
	}
	best := Cut{Capacity: math.Inf(1)}
	for _, node := range order[1:] {
		degree := 0.0
		for _, a := range g.from(int32(node)) {
			degree += a.capacity
		}
		if degree < best.Capacity {
			best = Cut{Capacity: degree, Beyond: []int{node}}
		}
	}
	g.reset(source)
	for _, sink := range order[1:] {
		if flow := g.fill(int32(sink), best.Capacity); flow < best.Capacity*(1-spent)-spent {
			best = Cut{Capacity: flow, Beyond: g.reached()}
		}
		g.source[sink] = true
	}

	beyond := make([]bool, len(g.source))
	for _, node := range best.Beyond {
		beyond[node] = true
	}
	best.Capacity = 0 // summed afresh, free of the flows' rounding
	for _, e := range g.edges {
		if beyond[e.A] != beyond[e.B] {
			best.Edges = append(best.Edges, e)
			best.Capacity += e.Capacity
		}
	}
	return best
}

// MaxFlow is the most that the sources together can send to sink, or limit if that is less.
func (g *Graph) MaxFlow(sources []int, sink int, limit float64) float64 {
	g.reset(sources...)
	if g.source[sink] {
		return limit
	}
	return min(g.fill(int32(sink), limit), limit)
}

// SinkSide lists the nodes beyond the narrowest cut, just after a MaxFlow that fell short of its limit.
func (g *Graph) SinkSide() []int { return g.reached() }

// Component lists the nodes that start has a path to, nearest first and itself included. The path
// passes no node for which skip, if given, is true.
func (g *Graph) Component(start int, skip []bool) []int {
	g.begin(int32(start))
	for i := 0; i < len(g.queue); i++ {
		for _, a := range g.from(g.queue[i]) {
			if g.visited[a.to] != g.search && (skip == nil || !skip[a.to]) {
				g.visited[a.to] = g.search
				g.queue = append(g.queue, a.to)
			}
		}
	}
	return g.reached()
}

// Neighbours yields the far end and capacity of each of a node's edges.
func (g *Graph) Neighbours(node int) func(yield func(int, float64) bool) {
	return func(yield func(int, float64) bool) {
		for _, a := range g.from(int32(node)) {
			if !yield(int(a.to), a.capacity) {
				return
			}
		}
	}
}

// Degree counts a node's edges.
func (g *Graph) Degree(node int) int { return len(g.from(int32(node))) }

func (g *Graph) from(node int32) []arc { return g.arcs[g.first[node]:g.first[node+1]] }

func (g *Graph) reset(sources ...int) {
	for i := range g.arcs {
		g.arcs[i].room = g.arcs[i].capacity
	}
	clear(g.source)
	for _, node := range sources {
		g.source[node] = true
	}
}

func (g *Graph) begin(start int32) {
	g.search++
	g.visited[start] = g.search
	g.queue = append(g.queue[:0], start)
}

func (g *Graph) reached() []int {
	nodes := make([]int, len(g.queue))
	for i, node := range g.queue {
		nodes[i] = int(node)
	}
	return nodes
}

// fill adds paths until the flow reaches limit. If it falls short, the queue holds the sink's side of
// the cut. Flow is booked from the sink to the sources, which is the same where capacities are symmetric.
func (g *Graph) fill(sink int32, limit float64) (flow float64) {
	for flow < limit-spent {
		end, found := g.nearestSource(sink)
		if !found {
			break
		}
		width := math.Inf(1)
		for node := end; node != sink; node = g.arcs[g.arcs[g.via[node]].back].to {
			width = min(width, g.arcs[g.via[node]].room)
		}
		for node := end; node != sink; {
			out := &g.arcs[g.via[node]]
			out.room -= width
			g.arcs[out.back].room += width
			node = g.arcs[out.back].to
		}
		flow += width
	}
	return flow
}

func (g *Graph) nearestSource(sink int32) (int32, bool) {
	g.begin(sink)
	for i := 0; i < len(g.queue); i++ {
		node := g.queue[i]
		for index := g.first[node]; index < g.first[node+1]; index++ {
			a := &g.arcs[index]
			if a.room <= spent || g.visited[a.to] == g.search {
				continue
			}
			g.visited[a.to], g.via[a.to] = g.search, index
			if g.source[a.to] {
				return a.to, true
			}
			g.queue = append(g.queue, a.to)
		}
	}
	return 0, false
}
