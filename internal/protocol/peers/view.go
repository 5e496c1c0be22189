package peers

import (
	"bytes"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/flow"
	"tidecast/internal/base/site"
)

const (
	radius      = 3  // a node knows the links of those this many hops away
	maxRecords  = 96 // bounds the work where nodes hold many links
	maxMap      = control.MaxMessage - 16
	surveyEvery = 500 * time.Millisecond
	rateUnit    = 4 // packets a second, so that a radio's rate takes one byte
)

type heldLink struct {
	peer site.ID
	rate uint32 // in rateUnit
}

// record is the links that one node holds.
type record struct {
	id    site.ID
	hops  int // from the node whose map it is in
	links []heldLink
}

// view is the held links of the nodes within radius hops, as the neighbours tell them.
type view struct {
	stale bool // a link or a neighbour's map has changed since the last survey
	due   time.Duration

	nodes   []viewNode // nearest first, so this node is 0
	index   map[site.ID]int
	known   map[site.ID]record
	edges   []flow.Edge
	graph   *flow.Graph
	sources []int
	told    []byte // the map that the neighbours have
}

type viewNode struct {
	record
	charted bool // its links are known; the others are the view's rim
	nearby  bool // it is on this node's side of the cut that supply last found
}

// survey redraws the view if it is stale, and tells the neighbours their part of it.
func (c *Chooser) survey(now time.Duration) {
	v := &c.view
	if !v.stale && v.nodes != nil {
		return
	}
	v.stale, v.due = false, now+surveyEvery
	own := record{id: c.config.Identity.ID}
	var maps [][]record
	for _, s := range c.slots {
		if s.state == joined {
			own.links = append(own.links, heldLink{s.id, uint32(math.Ceil(s.rate / rateUnit))})
			maps = append(maps, s.records)
		}
	}
	v.draw(own, maps)
	body := v.encode()
	changed := !bytes.Equal(body, v.told)
	v.told = body
	for _, s := range c.slots {
		if s.state == joined && (changed || !s.hasMap) {
			s.hasMap = true
			c.tell(s, mapMessage, body, control.Idle)
		}
	}
}

// draw walks out from this node. Of two records of one node, the one that came fewer hops is fresher.
func (v *view) draw(own record, maps [][]record) {
	if v.index == nil {
		v.index, v.known = map[site.ID]int{}, map[site.ID]record{}
	}
	clear(v.index)
	clear(v.known)
	for _, records := range maps {
		for _, r := range records {
			if other, ok := v.known[r.id]; !ok || r.hops < other.hops {
				v.known[r.id] = r
			}
		}
	}
	v.nodes = append(v.nodes[:0], viewNode{record: own, charted: true})
	v.index[own.id] = 0
	v.edges = v.edges[:0]
	for from := 0; from < len(v.nodes); from++ {
		for _, l := range v.nodes[from].links {
			v.addLink(from, l)
		}
	}
	v.graph = flow.New(len(v.nodes), v.edges)
}

// addLink adds a link from its nearer end, unless the other end's record denies it.
func (v *view) addLink(from int, l heldLink) {
	near := &v.nodes[from]
	to, met := v.index[l.peer]
	if met && to <= from {
		return
	}
	far := viewNode{record: record{id: l.peer, hops: near.hops + 1}}
	if met {
		far = v.nodes[to]
	} else if r, ok := v.known[l.peer]; ok && far.hops <= radius && len(v.nodes) < maxRecords {
		far.links, far.charted = r.links, true
	}
	if far.charted {
		back := slices.IndexFunc(far.links, func(b heldLink) bool { return b.peer == near.id })
		if back >= 0 {
			l.rate = min(l.rate, far.links[back].rate)
		} else if from != 0 {
			return
		}
	}
	if !met {
		to = len(v.nodes)
		v.index[l.peer] = to
		v.nodes = append(v.nodes, far)
	}
	v.edges = append(v.edges, flow.Edge{A: from, B: to, Capacity: float64(l.rate) * rateUnit})
}

func (v *view) encode() (body []byte) {
	for _, n := range v.nodes {
		if n.charted && n.hops < radius {
			longer := appendRecord(body, n.record)
			if len(longer) > maxMap {
				break
			}
			body = longer
		}
	}
	return body
}

// shows reports whether a node is in view, and so joined to this one.
func (v *view) shows(id site.ID) bool {
	_, ok := v.index[id]
	return ok
}

// bypass is the flow, up to limit, that could reach a peer over links in view other than its own.
func (v *view) bypass(id site.ID, limit float64) float64 {
	to, ok := v.index[id]
	if !ok {
		return 0
	}
	return bypass(v.graph, 0, to, limit)
}

// bypass is the flow, up to limit, between two nodes of a graph over links other than their own.
func bypass(graph *flow.Graph, from, to int, limit float64) float64 {
	direct := 0.0
	for node, rate := range graph.Neighbours(from) {
		if node == to {
			direct += rate
		}
	}
	return graph.MaxFlow([]int{to}, from, math.Ceil(limit)+direct) - direct
}

// supply is the flow, up to limit, that could reach this node from the root and the rim. If that is
// less than limit, beyond then tells the two sides of the cut apart.
func (v *view) supply(root site.ID, limit float64) float64 {
	v.sources = v.sources[:0]
	for i := 1; i < len(v.nodes); i++ {
		if !v.nodes[i].charted || v.nodes[i].id == root {
			v.sources = append(v.sources, i)
		}
	}
	if len(v.sources) == 0 {
		return limit
	}
	supply := v.graph.MaxFlow(v.sources, 0, limit)
	for i := range v.nodes { // the graph forgets at its next max-flow
		v.nodes[i].nearby = v.graph.OnSinkSide(i)
	}
	return supply
}

func (v *view) beyond(id site.ID) bool {
	i, ok := v.index[id]
	return !ok || !v.nodes[i].nearby
}
