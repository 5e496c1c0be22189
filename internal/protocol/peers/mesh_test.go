package peers

import (
	"bytes"
	"container/heap"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/level"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

const (
	heartbeat     = 300 * time.Millisecond
	handshakeTime = 60 * time.Millisecond
	handshakeWait = 3 * time.Second
)

// An urgent frame is acknowledged at once.
const plainFrame, urgentFrame = 0, 1

// mesh runs real Choosers over the emulated air, with a fluid stream in place of packets.
type mesh struct {
	t        testing.TB
	scenario *scenario.Scenario
	world    *world.World
	nodes    []*node
	now      time.Duration
	queue    agenda
	added    int
	stream   stream
	changes  int // links that have come or gone, counted at both ends
	huddled  int // messages told for huddles
}

type task struct {
	at    time.Duration
	order int
	do    func()
}

type agenda []task

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a *agenda) Push(x any) { *a = append(*a, x.(task)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func newMesh(t testing.TB, text string) *mesh {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	m := &mesh{t: t, scenario: s, world: world.New(s)}
	rules := air.NewRules(s, m.world)
	scanner := &air.Scanner{Beacon: func(i int) ([]byte, bool) { return m.nodes[i].end.Beacon() }}
	for i := range s.Nodes {
		n := &node{mesh: m, id: i, end: rules.NewEnd(i, m, 0), carried: map[int]bool{}}
		m.nodes = append(m.nodes, n)
		m.at(0, n.start)
		m.every(n.end.NextScan(0), air.ScanEvery, func() { scanner.Scan(n.end) })
		m.every(n.end.NextScan(0)%heartbeat, heartbeat, n.sendHeartbeats)
	}
	for _, e := range s.Events {
		m.at(e.At, func() { m.apply(e) })
	}
	m.every(0, tick, m.flow)
	return m
}

func (m *mesh) at(at time.Duration, do func()) {
	m.added++
	heap.Push(&m.queue, task{at, m.added, do})
}

func (m *mesh) every(first, gap time.Duration, do func()) {
	m.at(first, func() { do(); m.every(first+gap, gap, do) })
}

// runTo advances to that many seconds from the start.
func (m *mesh) runTo(seconds float64) {
	for m.queue[0].at.Seconds() <= seconds {
		next := heap.Pop(&m.queue).(task)
		m.now = next.at
		if m.world.Next() <= m.now {
			for _, change := range m.world.Advance(m.now) {
				m.nodes[change.A].end.Changed(change)
				m.nodes[change.B].end.Changed(change)
			}
		}
		next.do()
	}
}

func (m *mesh) apply(e scenario.Event) {
	for _, i := range e.Nodes {
		switch n := m.nodes[i]; e.Do {
		case scenario.Crash, scenario.PowerLoss:
			n.end.Stop()
			n.chooser, n.sessions = nil, nil
		case scenario.Restart:
			n.start()
			n.returning = true
		case scenario.Pause, scenario.Resume:
			n.end.Pause(e.Do == scenario.Pause)
		default:
		}
	}
}

func (m *mesh) Now() time.Duration { return m.now }

func (m *mesh) Carry(message *air.Message) {
	kept := *message
	kept.Frame = bytes.Clone(kept.Frame)
	m.at(kept.At, func() { m.nodes[kept.To].end.Deliver(&kept) })
}

func (m *mesh) Held(node, peer int, up bool) {
	m.changes++
	m.nodes[node].carried[peer] = up
}

// session stands in for a link's handshake and outbox.
type session struct {
	peer      int
	joined    bool
	since     time.Duration
	lastHeard time.Duration
	waiting   map[uint64][]byte
}

// node is the least that a Chooser needs around it.
type node struct {
	*mesh
	radio.Radio
	id             int
	end            *air.End
	chooser        *Chooser
	sessions       []*session   // by port
	carried        map[int]bool // the air has a link to that peer
	stranger       bool         // its handshakes fail
	deaf           bool         // it is heard, and hears no beacon or dial
	mute           bool         // its frames are lost
	earlier        bool         // it is of a release that has no huddles
	supply         float64
	intake, before float64
	prefix         float64
	hops           int
	sharesACut     bool // its own links are not its narrowest cut
	returning      bool // it is back from away, and the post does not wait for it
}

func (n *node) start() {
	n.Radio, n.sessions = n.end, make([]*session, control.MaxPorts)
	n.end.Start(n)
	chooser := New(n.now, Config{
		Identity: &site.Identity{Member: site.Member{ID: site.ID(n.id)}},
		Levels:   level.Spoken,
		MaxLinks: n.scenario.Radio.MaxLinks,
		Random:   rand.New(rand.NewPCG(n.scenario.Seed+uint64(n.now), uint64(n.id))),
		Radio:    n,
		Host:     n,
	}, n)
	n.chooser = chooser
	var wake func()
	wake = func() {
		if n.chooser == chooser {
			if n.running() {
				chooser.Wake(n.now)
			}
			n.at(max(chooser.Deadline(), n.now+handshakeTime), wake)
		}
	}
	n.at(chooser.Deadline(), wake)
}

func (n *node) running() bool { return n.chooser != nil && n.world.State(n.id) == world.Running }

func (n *node) portOf(peer int) int {
	return slices.IndexFunc(n.sessions, func(s *session) bool { return s != nil && s.peer == peer })
}

// holds reports whether frames can pass both ways between the two.
func (m *mesh) holds(a, b int) bool {
	joined := func(n *node, peer int) bool {
		port := n.portOf(peer)
		return n.running() && !n.mute && port >= 0 && n.sessions[port].joined
	}
	return joined(m.nodes[a], b) && joined(m.nodes[b], a) && m.nodes[a].carried[b] && m.nodes[b].carried[a]
}

func (n *node) sendHeartbeats() {
	for port, s := range n.sessions {
		if s != nil && n.running() {
			n.flush(port, plainFrame)
		}
	}
}

// flush sends a frame, and hands over the waiting messages as if they had ridden on it until one got through.
func (n *node) flush(port int, kind byte) {
	s := n.sessions[port]
	if !s.joined && n.now-s.since > handshakeWait {
		n.Drop(radio.Addr(s.peer))
		n.chooser.Rejected(n.now, radio.Addr(s.peer))
		return
	}
	if n.mute {
		return
	}
	n.end.Send(radio.Addr(s.peer), []byte{kind})
	for _, key := range slices.Sorted(maps.Keys(s.waiting)) {
		if peer, message := n.nodes[s.peer], s.waiting[key]; n.holds(n.id, s.peer) {
			delete(s.waiting, key)
			if key < callMessage || !peer.earlier {
				peer.chooser.Heard(n.now, control.Port(peer.portOf(n.id)), message)
			}
		}
	}
}

func (n *node) Tell(port control.Port, key uint64, message []byte, urgency control.Urgency) {
	s := n.sessions[port]
	s.waiting[key] = message
	n.huddled += int(flag(key >= callMessage, 1))
	if urgency != control.Idle {
		n.at(n.now+handshakeTime/2, func() {
			if n.running() && n.sessions[port] == s {
				n.flush(int(port), urgentFrame)
			}
		})
	}
}

func (n *node) Waiting(control.Port) int { return 0 }

func (n *node) Link(port control.Port) Link {
	s := n.sessions[port]
	link := Link{Addr: radio.Addr(s.peer), Silence: n.now - s.lastHeard}
	if pair := n.world.Pair(n.id, s.peer); n.now-s.since > time.Second {
		link.SendRate = pair.PPS * (1 - pair.Loss)
	}
	return link
}

func (n *node) Drop(peer radio.Addr) {
	n.endSession(peer)
	n.end.Drop(peer)
}

func (n *node) endSession(peer radio.Addr) {
	if port := n.portOf(int(peer)); port >= 0 {
		if n.sessions[port].joined {
			n.chooser.Left(n.now, control.Port(port))
		}
		n.sessions[port] = nil
	}
}

func (n *node) Scan(now time.Duration, inReach []radio.Sighting) {
	if n.deaf {
		inReach = nil
	}
	if n.earlier {
		n.chooser.huddle.churnTo = control.Never
	}
	n.chooser.Scan(now, inReach)
}

func (n *node) Asked(now time.Duration, peer radio.Addr) {
	if !n.deaf {
		n.chooser.Asked(now, peer)
	}
}

func (n *node) Linked(now time.Duration, peer radio.Addr) {
	port := slices.Index(n.sessions, nil)
	n.sessions[port] = &session{peer: int(peer), since: now, waiting: map[uint64][]byte{}}
	n.flush(port, urgentFrame)
	n.chooser.Linked(now, peer)
}

func (n *node) Unlinked(now time.Duration, peer radio.Addr) {
	n.endSession(peer)
	n.chooser.Unlinked(now, peer)
}

func (n *node) Receive(now time.Duration, peer radio.Addr, frame []byte) {
	port := n.portOf(int(peer))
	if port < 0 || !n.running() || n.stranger || n.nodes[peer].stranger {
		return
	}
	s := n.sessions[port]
	if s.lastHeard = now; frame[0] == urgentFrame && !n.mute {
		n.end.Send(peer, []byte{plainFrame})
	}
	if !s.joined {
		s.joined = true
		n.chooser.Joined(now, control.Port(port), site.Member{ID: site.ID(peer)})
	}
}
