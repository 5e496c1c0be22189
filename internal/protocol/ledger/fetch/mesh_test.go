package fetch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// tick is the time in which a link carries one parcel, and any number of short messages.
const tick = 5 * time.Millisecond

var stream, branch = packet.Term{Count: 2, Nonce: 22}, packet.Term{Count: 1, Nonce: 11}

// mesh is fetchers with no ledger, whose packets are their own names. A node's port for a peer is the peer's number.
type mesh struct {
	t      *testing.T
	now    time.Duration
	random *rand.Rand
	nodes  []*node
	// disorder is the chance that a message is held back, and that it comes twice.
	disorder float64
	told     map[message.Kind]int
	// oneChannel has all links take turns, so that one parcel leaves in a tick.
	oneChannel bool
}

type node struct {
	*Fetcher
	mesh    *mesh
	held    map[place]bool
	wants   []Want
	post    bool
	cached  bool // it can read even what it does not hold
	forges  bool
	stopped bool     // it never gets a turn on the channel
	hurried bool     // it has sent some parcel before the stream
	taken   []uint64 // the blocks, in the order in which their last parts came
	queues  map[control.Port][]queued
	// stalled links carry no parcels.
	stalled [control.MaxPorts]bool
}

type queued struct {
	key   uint64
	raw   []byte
	since time.Duration
}

func newMesh(t *testing.T, seed uint64, pairs ...[2]int) *mesh {
	m := &mesh{t: t, random: rand.New(rand.NewPCG(seed, 0)), told: map[message.Kind]int{}}
	for _, pair := range pairs {
		for len(m.nodes) <= max(pair[0], pair[1]) {
			n := &node{mesh: m, held: map[place]bool{}, queues: map[control.Port][]queued{}}
			n.Fetcher = New(site.ID(len(m.nodes)), n, n, packet.Capacity)
			m.nodes = append(m.nodes, n)
		}
		m.link(pair[0], pair[1])
	}
	return m
}

func line(t *testing.T, nodes int) *mesh {
	var pairs [][2]int
	for i := 1; i < nodes; i++ {
		pairs = append(pairs, [2]int{i - 1, i})
	}
	return newMesh(t, 1, pairs...)
}

func (m *mesh) link(a, b int) {
	for _, ends := range [][2]int{{a, b}, {b, a}} {
		m.nodes[ends[0]].queues[control.Port(ends[1])] = nil
		m.nodes[ends[0]].Joined(control.Port(ends[1]))
	}
}

func (m *mesh) cut(a, b int) {
	for _, ends := range [][2]int{{a, b}, {b, a}} {
		m.nodes[ends[0]].Left(m.now, control.Port(ends[1]))
		delete(m.nodes[ends[0]].queues, control.Port(ends[1]))
	}
}

func (m *mesh) run(span time.Duration) {
	for end := m.now + span; m.now < end; m.now += tick {
		if m.oneChannel {
			m.giveTurn()
		}
		for id, n := range m.nodes {
			for _, port := range n.ports {
				for _, raw := range n.depart(port) {
					m.told[message.KindOf(raw)]++
					m.nodes[port].Heard(m.now, control.Port(id), raw)
				}
			}
			if n.Deadline() <= m.now {
				n.Wake(m.now)
			}
			if err := n.Check(); err != nil {
				m.t.Fatalf("node %d breaks the invariant that %v", id, err)
			}
		}
	}
}

// giveTurn stalls all links but one of those with a parcel.
func (m *mesh) giveTurn() {
	var waiting []*bool
	for _, n := range m.nodes {
		for _, port := range n.ports {
			if n.stalled[port] = true; !n.stopped && slices.ContainsFunc(n.queues[port], func(q queued) bool { return message.KindOf(q.raw) == message.KindParcel }) {
				waiting = append(waiting, &n.stalled[port])
			}
		}
	}
	if len(waiting) > 0 {
		*waiting[m.random.IntN(len(waiting))] = false
	}
}

// await returns the time until no node lacks anything that it wants.
func (m *mesh) await(limit time.Duration) time.Duration {
	m.t.Helper()
	began := m.now
	for ; slices.ContainsFunc(m.nodes, func(n *node) bool { return n.lacking() > 0 }); m.run(20 * tick) {
		if m.now > began+limit {
			m.t.Fatalf("after %v some node still lacks packets", limit)
		}
	}
	return m.now - began
}

// depart takes what a link carries in one tick.
func (n *node) depart(port control.Port) (leaving [][]byte) {
	parcels, m := 0, n.mesh
	n.queues[port] = slices.DeleteFunc(n.queues[port], func(q queued) bool {
		if message.KindOf(q.raw) == message.KindParcel {
			if parcels++; parcels > 1 || n.stalled[port] {
				return false
			}
		}
		if m.random.Float64() < m.disorder {
			return false
		}
		leaving = append(leaving, q.raw)
		return m.random.Float64() >= m.disorder
	})
	return leaving
}

func (n *node) Tell(port control.Port, key uint64, raw []byte, urgency control.Urgency) {
	n.hurried = n.hurried || urgency == control.Hurried
	if at := slices.IndexFunc(n.queues[port], func(q queued) bool { return q.key == key }); at >= 0 {
		n.queues[port][at].raw = bytes.Clone(raw)
	} else {
		n.queues[port] = append(n.queues[port], queued{key, bytes.Clone(raw), n.mesh.now})
	}
}

func (n *node) Waiting(port control.Port) int { return len(n.queues[port]) }

func (n *node) Withdraw(port control.Port, key uint64) {
	if queue, linked := n.queues[port]; linked {
		n.queues[port] = slices.DeleteFunc(queue, func(q queued) bool { return q.key == key })
	}
}

func (n *node) Link(port control.Port) control.Link {
	link := control.Link{Goodput: 1 / tick.Seconds(), RoundTrip: 2 * tick, Shared: n.mesh.oneChannel}
	if queue := n.queues[port]; len(queue) > 0 {
		link.Queue = n.mesh.now - queue[0].since
	}
	return link
}

func (n *node) hold(term packet.Term, from, to uint64) {
	for ; from < to; from++ {
		n.held[place{term, from}] = true
	}
}

func (n *node) want(term packet.Term, from, to uint64, backward bool) {
	w := Want{Stretch: stretch.Stretch{Branch: term, From: from, To: to}, Backward: backward}
	if backward {
		w.Priority = Background
	}
	n.wants = append(n.wants, w)
	n.Review()
}

func (n *node) lacking() (packets uint64) {
	for w := range n.Wants {
		packets += w.To - w.From
	}
	return packets
}

func content(p place) []byte { return fmt.Append(nil, p) }

func (n *node) Held(term packet.Term, _ uint64) stretch.Set {
	var all []stretch.Stretch
	for p := range n.held {
		if p.term == term {
			all = append(all, stretch.Stretch{Branch: term, From: p.n, To: p.n + 1})
		}
	}
	return stretch.Join(all)
}

func (n *node) Read(term packet.Term, number uint64, into []byte) []byte {
	switch p := (place{term, number}); {
	case !n.held[p] && !n.cached:
		return nil
	case n.forges:
		return append(into, "forged"...)
	default:
		return append(into, content(p)...)
	}
}

func (n *node) AwaitsDigests(packet.Term, uint64) bool { return false }

func (n *node) HeardOfHole(time.Duration, stretch.Stretch) {}

func (n *node) MayYetRead(time.Duration, uint64, uint64) bool { return false }

func (n *node) Leads(term packet.Term) bool { return n.post && term == stream }

// SignAsPost stands for a signature with one byte that only the post can set.
func (n *node) SignAsPost(_ packet.Term, fields message.Fields) []byte {
	return message.Encode(fields, []byte{map[bool]byte{true: 1}[n == n.mesh.nodes[0]]})
}

func (n *node) SignedByPost(_ packet.Term, raw []byte) bool { return raw[len(raw)-1] == 1 }

func (n *node) Wants(yield func(Want) bool) {
	for _, w := range n.wants {
		var lacked []stretch.Stretch
		for number := w.From; number < w.To; number++ {
			if !n.held[place{w.Branch, number}] {
				lacked = append(lacked, stretch.Stretch{Branch: w.Branch, From: number, To: number + 1})
			}
		}
		if lacked = stretch.Join(lacked); w.Backward {
			slices.Reverse(lacked)
		}
		for _, s := range lacked {
			if !yield(Want{s, w.Backward, w.Priority}) {
				return
			}
		}
	}
}

func (n *node) Keeps(term packet.Term, start uint64) bool {
	return slices.ContainsFunc(n.wants, func(w Want) bool { return w.Covers(stretch.Stretch{Branch: term, From: start, To: start + 1}) })
}

func (n *node) Take(_ time.Duration, term packet.Term, start uint64, block *Block) Verdict {
	for i, raw := range block {
		if raw != nil && !bytes.Equal(raw, content(place{term, start + uint64(i)})) {
			return Forged
		}
	}
	for i, raw := range block {
		if raw != nil {
			n.held[place{term, start + uint64(i)}] = true
		}
	}
	n.taken = append(slices.DeleteFunc(n.taken, func(part uint64) bool { return part == start }), start)
	return Taken
}
