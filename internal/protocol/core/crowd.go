package core

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/hush"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/wire"
)

// restsMissed is how many of a peer's rests pass before its silence counts, since a full channel drops frames.
const restsMissed = 2

// warningLife is how long it counts as a sign that a neighbour has become crowded. A lasting sign would go round in circles.
const warningLife = 10 * time.Second

// lossHaste is how many times sooner than other news a loss is told.
const lossHaste = 3

// airedMemory is how long a crowd counts as served by group frames after this node or a neighbour was. A tablet that is deaf, or a short
// outage, must not make the post keep to a trickle.
const airedMemory = 5 * time.Second

// fullMemory is how long links are chosen for a full channel after the last sign of one. The tablets that bring the stream in see those only now and then.
const fullMemory = time.Minute

// aheadOfStream is the multiple of the pace past which a peer's copies are history, and so take only idle air.
const aheadOfStream = 1.25

// firstPart is the part of a share with which a link starts. All of a tablet's links may start at once.
const firstPart = 0.5

// enoughSigns keeps one node's mistake from spreading.
const enoughSigns = 2

// crowd is the node's place among the peers that its radio has on one network.
type crowd struct {
	hush.Crowd
	group, peers int
	inReach      int
	only         bool // it has no link out of the crowd
	// way is the one link that takes the worst values towards the post, so that the others can rest. It is nil outside a crowd.
	way *port
	// overhearing says that a group frame is being taken in.
	overhearing bool
	// heard counts the long ones since the last silence, with or without their key.
	heard               int
	heardAt, airedUntil time.Duration
	fullUntil           time.Duration
}

// A run of speechFrames with no speechPause is a stream, and not just a trial.
const speechFrames, speechPause = 32, 500 * time.Millisecond

func (c *crowd) hear(now time.Duration) {
	if now-c.heardAt > speechPause {
		c.heard = 0
	}
	c.heard, c.heardAt = c.heard+1, now
}

func (c *crowd) hearsSpeech(now time.Duration) bool {
	return c.heard >= speechFrames && now-c.heardAt <= speechPause
}

// quiet is a link's part in that. Its times are 0 outside a crowd.
type quiet struct {
	gap, rest  time.Duration // as hush.Crowd.Spacing has them
	toldRest   time.Duration // the peer expects a frame within this of the last
	peerRest   time.Duration
	warnsUntil time.Duration
	supplied   admit.Rate // data sent to the peer
	withheld   []withheld
	aired      bool    // the peer has overheard since the last data
	beyond     float64 // the tablets whose word comes by this link
}

// countCrowd finds the network that has most of those in reach.
func (n *Node) countCrowd(inReach []radio.Sighting) {
	if n.crowd.inReach, n.crowd.peers = len(inReach), 0; len(inReach) < hush.LeastCrowd {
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

// inCrowd goes by the radio's word if that has a crowd, and otherwise by what the link has found for itself.
func (n *Node) inCrowd(p *port) bool {
	if p == nil || !p.joined {
		return false
	}
	if n.crowd.peers < hush.LeastCrowd {
		return p.sent.Shared()
	}
	return radio.SpeakerOf(n.radio).GroupOf(p.addr) == n.crowd.group
}

// leavesCrowd reports a peer that the radio reaches by another network than its crowd's.
func (n *Node) leavesCrowd(peer radio.Addr) bool {
	return n.crowd.peers >= hush.LeastCrowd && radio.SpeakerOf(n.radio).GroupOf(peer) != n.crowd.group
}

// warningFor keeps the signs of a crowd's full channel from the links that bring it the stream.
func (n *Node) warningFor(peer radio.Addr) *link.Warning {
	if n.leavesCrowd(peer) {
		return &n.warningOutside
	}
	return &n.warning
}

// tally counts the node's links in the crowd, and those that show each sign of a full channel.
type tally struct{ links, jammed, waiting, warned, resting int }

func (t *tally) add(now time.Duration, p *port) {
	t.links++
	warned := now < p.quiet.warnsUntil
	if warned {
		t.warned++
	}
	if warned || p.sent.Jammed() {
		t.jammed++
	}
	if p.sent.Jammed() || p.sent.Waits() {
		t.waiting++
	}
	if p.quiet.peerRest > 0 {
		t.resting++
	}
}

func (n *Node) readCrowd() (r hush.Reading, t tally) {
	r = hush.Reading{Peers: n.crowd.peers, Intake: n.gauge.Pulse.Intake}
	supplied := 0.0
	for _, p := range n.ports {
		if !n.inCrowd(p) {
			continue
		}
		t.add(n.now, p)
		view, sends := &n.view.Links[p.number], p.quiet.supplied.Update(n.now-n.reviewedAt)
		r.Copies, r.Intake, supplied = r.Copies+view.UsefulIn, max(r.Intake, view.Intake), max(supplied, sends)
		r.Jammed = r.Jammed || view.Overhears && n.now < p.quiet.warnsUntil // a speaker is the second sign
		r.Doubted = r.Doubted || p.sent.MayBeFilledBy(sends) || p == n.crowd.way && p.quiet.peerRest == 0
	}
	r.Copies = max(r.Copies, supplied) // the post, and a tablet that brings the stream in, only send them
	r.Jammed, r.Full = r.Jammed || t.jammed >= enoughSigns || t.jammed > 0 && n.warning.Full(n.now), 2*t.waiting > t.links
	if n.crowd.hearsSpeech(n.now) && t.links > 0 && (n.view.CatchingUp || n.gauge.Pulse.Stamp == 0) {
		r.Jammed = true // those who return together may link only with each other at first, and their history would jam it
	}
	r.Doubted = r.Doubted || t.resting == 0
	if r.Peers < hush.LeastCrowd {
		r.Peers, r.Unsure = max(n.crowd.inReach, 1), true
		r.Jammed = t.links > 0 && n.view.ChannelFull && !n.view.OwnRadios && schedule.Trickles(n.view.Pace, true)
	}
	return r, t
}

// crowded reports a crowd that the radio vouches for. A smaller one only follows from a full channel.
func (n *Node) crowded() bool { return n.crowd.peers >= hush.LeastCrowd && n.crowd.On(n.now) }

// sharers is the copies of the stream whose air a slower post would free for one node. Only tablets that are current give any up,
// and all that are catching up share it.
func sharers(inReach, catchingUp int) float64 {
	return float64(max(inReach-1-catchingUp, 0)) / float64(1+catchingUp)
}

// reviewCrowd gives each link its spacing.
func (n *Node) reviewCrowd() {
	c := &n.crowd
	reading, signs := n.readCrowd()
	if c.Update(n.now, n.now-n.reviewedAt, reading); reading.Unsure && signs.warned >= enoughSigns {
		n.warning.FoundFull(n.now)
	}
	c.only = !slices.ContainsFunc(n.ports, func(p *port) bool { return p != nil && p.joined && !n.inCrowd(p) })
	n.view.SurelyFull = c.On(n.now) && signs.resting >= enoughSigns
	n.gauge.Crowded = n.crowded() && n.view.SurelyFull && n.view.ChannelFull && n.now >= c.airedUntil
	if n.crowded() || slices.ContainsFunc(n.view.Links, func(l schedule.LinkView) bool { return l.Overhears }) {
		c.fullUntil = n.now + fullMemory
	}
	n.chooseWay()
	for _, p := range n.ports {
		if p == nil {
			continue
		}
		if c.hearsSpeech(n.now) {
			n.holdTrains(p)
		}
		if n.release(p, false); !c.On(n.now) || !n.inCrowd(p) {
			p.sent.LeaveCrowd()
			p.quiet.gap, p.quiet.rest = 0, 0
			continue
		}
		// A link that rests takes seconds to be let go, and a dead feeder must be passed over sooner.
		n.view.Links[p.number].Uphill = n.gauge.Uphill(n.now, p.number)
		tablets := p.quiet.beyond
		if p == c.way {
			tablets = max(n.gauge.Pulse.Tablets, 1)
		} else if p.peerDepth > n.gauge.Pulse.Depth+1 { // it has yet to hear of this way
			tablets = 1
		}
		if c.peers >= hush.LeastCrowd {
			p.sent.JoinCrowd(firstPart * c.Share())
		} else {
			p.sent.LeaveCrowd()
		}
		view := &n.view.Links[p.number]
		p.quiet.gap, p.quiet.rest = c.Spacing(tablets, p.overhears && view.Overhears)
		p.sent.GiveWay((view.CatchingUp || p.outbox.Has(control.Spare)) && view.Intake > aheadOfStream*n.view.Pace)
		if p.quiet.aired = p.quiet.aired || p.overhears; p.overhears || view.Overhears {
			c.airedUntil = n.now + airedMemory
		}
	}
}

// supplyCrowd counts a copy that is leaving. A link's allowance grows while the air does its work. If that fails, all links
// start at once, so each starts again from its part of the peer's share.
func (n *Node) supplyCrowd(p *port) {
	if p.quiet.aired && n.now-p.dataAt > 2*hush.MostGap {
		p.sent.StartAgain(firstPart * n.crowd.Share())
	}
	p.quiet.aired = false
	p.quiet.supplied.Add(1)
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
		for _, other := range n.ports {
			n.holdTrains(other)
		}
	}
	p.quiet.peerRest, p.quiet.beyond = rest, f.Pulse.Tablets
	p.sent.PeerHoldsAcks(min(f.Rest, hush.MostGap))
}

// holdTrains gives a node that has just come time to hear that it is in a crowd. The padding of a few such would jam it.
func (n *Node) holdTrains(p *port) {
	if n.crowd.peers >= hush.LeastCrowd && n.inCrowd(p) {
		p.sent.HoldTrains(n.now + 2*link.Heartbeat)
	}
}

// restsUntil is when a link in a crowd may next send a frame without data. One that carries nobody's word to the post
// keeps its routine news for the end of its rest.
func (n *Node) restsUntil(p *port) time.Duration {
	q, last := &p.quiet, p.sent.LastSent()
	switch {
	case q.rest == 0 || p.greet || p.outbox.Has(control.Now) || p.got.Doubtful() || p.outbox.Has(control.Spare) && !p.sent.Stalled(n.now):
		return 0
	case p.outbox.Has(control.Soon) || p.trading && n.policy.ReportGap(p.number) == 0:
		return last + min(q.gap, q.toldRest)
	}
	return min(max(last+q.gap, min(p.got.AckDue(), p.sent.ProbeDue())), last+min(q.rest, q.toldRest))
}

// bareGap is the least time between frames without data on a full channel. History is not spaced: its lanes have windows of
// their own, and the stream may have been slowed just to make room for it.
func (n *Node) bareGap(p *port) time.Duration {
	switch gap := min(p.quiet.gap, p.quiet.toldRest); {
	case gap == 0 || p.outbox.Has(control.Spare):
		return 0
	case p.got.Doubtful(): // every tablet beyond waits for what was lost
		return gap / lossHaste
	case p.outbox.Has(control.Now):
		return n.crowd.Urgent(gap)
	default:
		return gap
	}
}
