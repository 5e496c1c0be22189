// Package mesh is a scenario's fixed links as the peers get them: its cut, its widest tree, and the
// price of bytes on the air.
package mesh

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

// Mesh is a site in which every pair in reach is a link. Node 0 is the post.
type Mesh struct {
	Links [][]world.Pair // by node
	Radio scenario.Radio
}

// New refuses a site on which the peers would need what they lack: a way to choose links, or to follow events.
func New(s *scenario.Scenario) (*Mesh, error) {
	if len(s.Events) > 0 {
		return nil, fmt.Errorf("%s has events, and the comparison needs fixed links", s.Name)
	}
	if len(s.AllCells()) > 0 || slices.ContainsFunc(s.Links, func(l scenario.Link) bool { return l.Delay != nil }) {
		return nil, fmt.Errorf("%s has a shared channel, or a link with its own latency, and the peers' links have neither", s.Name)
	}
	m, w := &Mesh{Radio: s.Radio}, world.New(s)
	w.Advance(0)
	for node := range s.Nodes {
		pairs := w.Reach(node)
		if len(pairs) > s.Radio.MaxLinks {
			return nil, fmt.Errorf("%s: node %d hears %d others but may hold %d links, and the comparison needs fixed links",
				s.Name, node, len(pairs), s.Radio.MaxLinks)
		}
		m.Links = append(m.Links, pairs)
	}
	if reached := len(m.WidestTree()) + 1; reached < s.Nodes {
		return nil, fmt.Errorf("%s: the post reaches only %d of %d nodes", s.Name, reached, s.Nodes)
	}
	return m, nil
}

// Capacity is a link's frames a second after loss.
func Capacity(link world.Pair) float64 { return link.PPS * (1 - link.Loss) }

// Cut is the smallest max-flow from the post, in frames a second after loss.
func (m *Mesh) Cut() float64 {
	var edges []flow.Edge
	for node, links := range m.Links {
		for _, link := range links {
			if node < link.Peer {
				edges = append(edges, flow.Edge{A: node, B: link.Peer, Capacity: Capacity(link)})
			}
		}
	}
	return flow.New(len(m.Links), edges).MinCut(0).Capacity
}

// Branch is a link of a tree. Its Peer is the child.
type Branch struct {
	Parent int
	world.Pair
}

// WidestTree is a maximum spanning tree from the post, parents before children. No tree has a wider
// narrowest link. Of equal links it takes the one nearer the post.
func (m *Mesh) WidestTree() []Branch {
	var tree []Branch
	depth := make([]int, len(m.Links)) // from 1; 0 is outside the tree
	depth[0] = 1
	for {
		var best Branch
		for parent, links := range m.Links {
			for _, link := range links {
				if depth[parent] == 0 || depth[link.Peer] != 0 {
					continue
				}
				if gain := Capacity(link) - Capacity(best.Pair); gain > 0 || gain == 0 && depth[parent] < depth[best.Parent] {
					best = Branch{parent, link}
				}
			}
		}
		if best.PPS == 0 {
			return tree
		}
		tree, depth[best.Peer] = append(tree, best), depth[best.Parent]+1
	}
}

// TreeWidth is the capacity of the widest tree's narrowest link.
func (m *Mesh) TreeWidth() float64 {
	width := math.Inf(1)
	for _, branch := range m.WidestTree() {
		width = min(width, Capacity(branch.Pair))
	}
	return width
}

// Channel is one direction of a link, which sends one thing at a time and charges it by the byte.
type Channel struct {
	BytesPerSecond float64
	busyUntil      time.Time
}

// Backlog is how many bytes have yet to leave.
func (c *Channel) Backlog(now time.Time) float64 {
	if c.busyUntil.Before(now) {
		return 0
	}
	return c.busyUntil.Sub(now).Seconds() * c.BytesPerSecond
}

// Send queues that many bytes, and returns when the last is off the air.
func (c *Channel) Send(now time.Time, bytes int) time.Time {
	if c.busyUntil.Before(now) {
		c.busyUntil = now
	}
	c.busyUntil = c.busyUntil.Add(time.Duration(float64(bytes) / c.BytesPerSecond * float64(time.Second)))
	return c.busyUntil
}
