package peers

import (
	"math"

	"tidecast/internal/base/flow"
)

// cuts answers questions about the flows from node 0 of one graph, and remembers the answers.
type cuts struct {
	graph *flow.Graph
	own   float64 // the links of node 0
	near  []int   // nodes that no cut narrower than that parts from node 0
	flows map[[2]int]float64
}

func newCuts(nodes int, edges []flow.Edge) *cuts {
	c := &cuts{graph: flow.New(nodes, edges), near: []int{0}, flows: map[[2]int]float64{}}
	c.own = c.linksOf(0)
	return c
}

func (c *cuts) linksOf(node int) (sum float64) {
	for _, rate := range c.graph.Neighbours(node) {
		sum += rate
	}
	return sum
}

// link is the rate of the link between two nodes, or 0.
func (c *cuts) link(a, b int) float64 {
	for end, rate := range c.graph.Neighbours(a) {
		if end == b {
			return rate
		}
	}
	return 0
}

// to is the narrowest cut between node 0 and another.
func (c *cuts) to(node int) float64 {
	key := [2]int{node, 0}
	cut, known := c.flows[key]
	if !known {
		// Those near are as good a source as node 0, and shorten the search.
		if cut = c.graph.MaxFlow(c.near, node, c.own); cut >= c.own {
			c.near = append(c.near, node)
		}
		c.flows[key] = cut
	}
	return cut
}

// beside is the same, once node 0 has a new link of that rate to a peer. A cut either has that link in it, or the peer on this side.
func (c *cuts) beside(node, peer int, rate float64) float64 {
	key := [2]int{node, peer}
	cut, known := c.flows[key]
	if !known {
		if cut = c.linksOf(node); cut > c.to(node) && peer != anywhere {
			cut = c.graph.MaxFlow([]int{0, peer}, node, math.Inf(1))
		}
		c.flows[key] = cut
	}
	return min(cut, c.to(node)+rate)
}

// anywhere stands for a peer in the best place that there could be.
const anywhere = -1
