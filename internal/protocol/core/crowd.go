package core

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/hush"
	"tidecast/internal/protocol/wire"
)

// restsMissed is how many of a peer's rests pass before its silence counts, since a full channel drops frames.
const restsMissed = 2

// warningLife is how long it counts as a sign that a neighbour has become crowded. A lasting sign would go round in circles.
const warningLife = 10 * time.Second

// crowd is the node's place among the peers that its radio has on one network.
type crowd struct {
	hush.Crowd
	group, peers int
	// way is the one link that takes the worst values towards the post, so that the others can rest. It is nil outside a crowd.
	way *port
}

// quiet is a link's part in that. Its times are 0 outside a crowd.
type quiet struct {
	gap, rest  time.Duration // as hush.Crowd.Spacing has them
	toldRest   time.Duration // the peer expects a frame within this of the last
	peerRest   time.Duration
	warnsUntil time.Duration
	supplied   admit.Rate // data sent to the peer
	beyond     float64    // the tablets whose word comes by this link
}

// countCrowd finds the network that has most of those in reach.
func (n *Node) countCrowd(inReach []radio.Sighting) {
	if n.crowd.peers = 0; len(inReach) < hush.LeastCrowd {
		return
	}
	counts := map[int]int{}
	for _, seen := range inReach {
		if group := radio.SpeakerOf(n.radio).GroupOf(seen.Peer); group != 0 {
			if counts[group]++; counts[group] > n.crowd.peers {
				n.crowd.group, n.crowd.peers = group, counts[group]
			}
		}
	}
}

func (n *Node) inCrowd(p *port) bool {
	return p != nil && p.joined && n.crowd.peers >= hush.LeastCrowd && radio.SpeakerOf(n.radio).GroupOf(p.addr) == n.crowd.group
}

func (n *Node) readCrowd() hush.Reading {
	r := hush.Reading{Peers: n.crowd.peers, Intake: n.gauge.Pulse.Intake, Pressed: n.gauge.Pulse.HoldingBack}
	links, signs, waiting, supplied := 0, 0, 0, 0.0
	if n.warning.Full(n.now) {
		signs++
	}
	for _, p := range n.ports {
		if !n.inCrowd(p) {
			continue
		}
		if links++; p.sent.Jammed() || p.sent.Waits() {
			waiting++
		}
		if p.sent.Jammed() || n.now < p.quiet.warnsUntil {
			signs++
		}
		view := &n.view.Links[p.number]
		r.Copies, r.Intake = r.Copies+view.UsefulIn, max(r.Intake, view.Intake)
		supplied = max(supplied, p.quiet.supplied.Update(n.now-n.reviewedAt))
	}
	r.Copies = max(r.Copies, supplied)               // the post, and a tablet that brings the stream in, only send them
	r.Jammed, r.Full = signs >= 2, 2*waiting > links // so that one node's mistake does not spread
	return r
}

// reviewCrowd gives each link its spacing.
func (n *Node) reviewCrowd() {
	c := &n.crowd
	c.Update(n.now, n.now-n.reviewedAt, n.readCrowd())
	n.chooseWay()
	for _, p := range n.ports {
		if p == nil {
			continue
		}
		if !c.On(n.now) || !n.inCrowd(p) {
			p.sent.LeaveCrowd()
			p.quiet.gap, p.quiet.rest = 0, 0
			continue
		}
		tablets := p.quiet.beyond
		if p == c.way {
			tablets = max(n.gauge.Pulse.Tablets, 1)
		} else if p.peerDepth > n.gauge.Pulse.Depth+1 { // it has yet to hear of this way
			tablets = 1
		}
		p.sent.JoinCrowd(2 * c.Share())
		p.quiet.gap, p.quiet.rest = c.Spacing(tablets, p.overhears && n.view.Links[p.number].Overhears)
	}
}

// chooseWay prefers the link that brings the stream, whose acks go anyway.
func (n *Node) chooseWay() {
	var best *port
	most := -1.0
	for _, p := range n.ports {
		if p == nil || !n.crowd.On(n.now) || !n.gauge.Uphill(n.now, p.number) {
			continue
		}
		brings := n.view.Links[p.number].UsefulIn
		if p == n.crowd.way {
			brings = 2*brings + 1
		}
		if brings > most {
			best, most = p, brings
		}
	}
	n.crowd.way = best
}

// tellCrowd adds the link's rest to a frame with a pulse, and leaves the worst values to the one way.
func (n *Node) tellCrowd(p *port, f *wire.Frame) {
	if f.Rest = p.quiet.rest; n.crowd.way != nil {
		f.Pulse.HasWorst, f.Pulse.Worst = p == n.crowd.way, n.gauge.Pulse.Worst
	}
}

// hearRest has all that times the peer's silence allow for its rest.
func (n *Node) hearRest(p *port, f *wire.Frame) {
	rest := min(f.Rest, hush.MostRest)
	if rester, ok := n.radio.(radio.Rester); ok && rest != p.quiet.peerRest {
		rester.Rests(p.addr, rest)
	}
	if rest > 0 && p.quiet.peerRest == 0 {
		p.quiet.warnsUntil = n.now + warningLife
	}
	p.quiet.peerRest, p.quiet.beyond = rest, f.Pulse.Tablets
	p.sent.PeerHoldsAcks(min(f.Rest, hush.MostGap))
}

// restsUntil is when a link in a crowd may next send a frame without data. One that carries nobody's word to the post
// keeps its routine news for the end of its rest.
func (n *Node) restsUntil(p *port) time.Duration {
	q, last := &p.quiet, p.sent.LastSent()
	switch {
	case q.rest == 0 || p.greet || p.outbox.Has(control.Now) || p.outbox.Has(control.Spare) && !p.sent.Stalled(n.now):
		return 0
	case p.outbox.Has(control.Soon) || p.trading && n.policy.ReportGap(p.number) == 0:
		return last + min(q.gap, q.toldRest)
	}
	return min(max(last+q.gap, min(p.got.AckDue(), p.sent.ProbeDue())), last+min(q.rest, q.toldRest))
}
