package peers

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/flow"
	"tidecast/internal/base/radio"
)

// stream is a fluid: each tablet advances at up to its max-flow from the post, and the post keeps the
// worst connected lag near a second.
type stream struct {
	head, pace, pile float64
	cut              float64 // the least max-flow to an attached tablet
	detached         int     // running tablets with a path over pairs in reach, but none over links
	depth            int
	holding          bool
	links            []flow.Edge // as last measured
}

const (
	hopDelay  = 0.008 // seconds
	dataShare = 0.96  // of a link's frames
)

func (n *node) Way(radio.Addr) Way { return UnknownWay }

func (n *node) Stream() Stream {
	s := &n.stream
	if n.hops < 0 {
		return Stream{}
	}
	return Stream{Post: n.id == n.world.Post(), Lag: (s.head - n.prefix) / max(s.pace, assume.SlowestLink), Intake: n.intake, Pace: s.pace, HoldingBack: s.holding}
}

func (m *mesh) flow() {
	s, load := &m.stream, m.scenario.Load[0]
	if m.now%time.Second == 0 {
		m.measureSupply()
	}
	s.pile += load.PPS * tick.Seconds()
	pace := s.pile / tick.Seconds()
	if load.Max {
		pace = math.Inf(1)
	}
	pace = min(pace, 1.2*s.pace+50)
	for _, n := range m.nodes[1:] {
		if n.returning = n.returning && s.head-n.prefix > 2*s.pace; n.hops > 0 && !n.returning {
			pace = min(pace, max(0.8*n.supply, 2*n.supply-(s.head-n.prefix)))
		}
	}
	s.head += pace * tick.Seconds()
	s.pile = max(0, s.pile-pace*tick.Seconds())
	s.holding = load.Max || s.pile > 1
	s.pace += (pace - s.pace) / 3
	best := map[float64]float64{}
	for _, n := range m.nodes {
		n.before = n.prefix
		if n.hops >= 0 {
			n.prefix = max(n.prefix, min(n.prefix+n.supply*tick.Seconds(), s.head-pace*hopDelay*float64(n.hops)))
			if n.sharesACut {
				best[n.supply] = max(best[n.supply], n.prefix+pace*hopDelay*float64(n.hops))
			}
		}
	}
	// Tablets behind one cut share what has crossed it.
	for _, n := range m.nodes {
		if n.hops > 0 && n.sharesACut {
			n.prefix = max(n.prefix, best[n.supply]-pace*hopDelay*float64(n.hops))
		}
		smooth(&n.intake, (n.prefix-n.before)/tick.Seconds(), time.Second)
	}
}

// hopsOver returns each node's distance from the post over the pairs that pass, or -1.
func (m *mesh) hopsOver(pass func(a, b int) bool) []int {
	hops := make([]int, len(m.nodes))
	for i := range hops {
		hops[i] = -1
	}
	hops[m.world.Post()] = 0
	for queue := []int{m.world.Post()}; len(queue) > 0; queue = queue[1:] {
		for _, pair := range m.world.Reach(queue[0]) {
			if hops[pair.Peer] < 0 && pass(queue[0], pair.Peer) {
				hops[pair.Peer] = hops[queue[0]] + 1
				queue = append(queue, pair.Peer)
			}
		}
	}
	return hops
}

func (m *mesh) measureSupply() {
	const limit = 1600
	s := &m.stream
	var links []flow.Edge
	for _, n := range m.nodes {
		for _, session := range n.sessions {
			if session != nil && session.peer > n.id && m.holds(n.id, session.peer) {
				pair := m.world.Pair(n.id, session.peer)
				links = append(links, flow.Edge{A: n.id, B: session.peer, Capacity: pair.PPS * (1 - pair.Loss)})
			}
		}
	}
	if slices.Equal(links, s.links) && s.detached == 0 && links != nil {
		return
	}
	s.links = links
	graph := flow.New(len(m.nodes), links)
	own := make([]float64, len(m.nodes))
	for _, link := range links {
		own[link.A] += link.Capacity
		own[link.B] += link.Capacity
	}
	hops := m.hopsOver(m.holds)
	reach := m.hopsOver(func(_, b int) bool { return m.nodes[b].running() && !m.nodes[b].stranger })
	s.cut, s.detached, s.depth = limit, 0, 0
	flows := maxFlows(graph, m.world.Post(), own)
	for _, n := range m.nodes {
		n.hops, n.supply = hops[n.id], math.Inf(1)
		if n.hops > 0 {
			most := min(flows[n.id], limit)
			if n.returning {
				most = min(own[n.id], limit) // its neighbours have what it lacks
			}
			n.sharesACut = !n.returning && most < own[n.id]-1
			n.supply, s.cut, s.depth = math.Round(most*dataShare), min(s.cut, most), max(s.depth, n.hops)
		} else if reach[n.id] > 0 {
			s.detached++
		}
	}
}

// maxFlows is each node's max-flow from the post. Of the flows between three nodes the least two are equal,
// so a short search from a neighbour mostly settles it.
func maxFlows(graph *flow.Graph, post int, own []float64) []float64 {
	flows := make([]float64, len(own))
	flows[post] = math.Inf(1)
	for _, node := range graph.Component(post, nil)[1:] {
		near := node
		for peer := range graph.Neighbours(node) {
			if flows[peer] > flows[near] {
				near = peer
			}
		}
		local := graph.MaxFlow([]int{near}, node, min(flows[near]+1, own[node]))
		if flows[node] = min(local, flows[near]); math.Abs(local-flows[near]) < 0.5 && local < own[node]-0.5 {
			flows[node] = graph.MaxFlow([]int{post}, node, own[node])
		}
	}
	return flows
}
