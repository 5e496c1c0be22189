package peers

import (
	"math"

	"tidecast/internal/base/flow"
)

// cuts answers questions about the flows from node 0 of one graph, and remembers the answers.
type cuts struct {
	graph *flow.Graph
	own   float64      // the links of node 0
	near  []int        // nodes that no cut narrower than that parts from node 0
	flows []knownCut   // by node
	sides [][]knownCut // by node, and then by peer, from anywhere on
}

type knownCut struct {
	cut   float64
	known bool
}

func newCuts(nodes int, edges []flow.Edge) *cuts {
	c := &cuts{graph: flow.New(nodes, edges), near: []int{0}, flows: make([]knownCut, nodes)}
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
	a := &c.flows[node]
	if !a.known {
		// Those near are as good a source as node 0, and shorten the search.
		if *a = (knownCut{c.graph.MaxFlow(c.near, node, c.own), true}); a.cut >= c.own {
			c.near = append(c.near, node)
		}
	}
	return a.cut
}

// beside is the same, once node 0 has a new link of that rate to a peer. A cut either has that link in it, or the peer on this side.
func (c *cuts) beside(node, peer int, rate float64) float64 {
	for len(c.sides) <= node {
		c.sides = append(c.sides, nil)
	}
	if c.sides[node] == nil {
		c.sides[node] = make([]knownCut, len(c.flows)-anywhere)
	}
	a := &c.sides[node][peer-anywhere]
	if !a.known {
		if *a = (knownCut{c.linksOf(node), true}); a.cut > c.to(node) && peer != anywhere {
			a.cut = c.graph.MaxFlow([]int{0, peer}, node, math.Inf(1))
		}
	}
	return min(a.cut, c.to(node)+rate)
}

// anywhere stands for a peer in the best place that there could be.
const anywhere = -1
