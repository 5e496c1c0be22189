package core

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/seal"
)

// A new link has handshakeTime for each of its two steps, which are to agree on keys and to use them. A distant peer has handshakeTrips.
const handshakeTime, handshakeTrips = 3 * time.Second, 2

// port is one held link.
type port struct {
	number    control.Port
	addr      radio.Addr
	session   *seal.Session
	stepAt    time.Duration // when it was linked, and then when it was keyed
	stepTime  time.Duration // how long each of those steps may take
	keyed     bool
	heardAt   time.Duration // of the last authentic frame
	leftAt    time.Duration // when the newest with a pulse left the peer, or earlier
	joined    bool          // the peer is authenticated, and the parties know of it
	trading   bool          // both ends mean the same history, and the policy knows of the port
	overhears bool          // the peer takes the stream and its marks from group frames
	greet     bool          // a frame should leave at once, to show that this end is ready or in a new epoch

	got    link.Arrivals
	sent   link.Departures
	outbox link.Outbox
	quiet  quiet
	useful admit.Rate

	epoch     uint32 // as this end last sent it,
	epochFrom uint64 // first in this frame
	peerEpoch uint32
	peerDepth uint64 // hops from the post
	// The frames that brought the peer's epoch when it changed, and its newest ack, pulse and report.
	peerEpochFrom, ackFrom, pulseFrom, reportFrom uint64

	soonAt      time.Duration // when a frame last left for a Soon message
	dataAt      time.Duration // with data
	bareAt      time.Duration // without
	pulseAt     time.Duration // and with the pulse
	pulseStamp  uint64        // the stamp in that
	pulseOwed   bool          // the last frame left out a pulse that was due
	dataOwed    bool          // the last frame passed over data for messages
	sparePassed int           // frames of data in a row that have passed a Spare message
	hurriedAt   time.Duration // Spare messages from up to then go before data
}

func (n *Node) portOf(peer radio.Addr) *port {
	for _, p := range n.ports {
		if p != nil && p.addr == peer {
			return p
		}
	}
	return nil
}

// sendRate is the frames a second that get through on a port, or 0 until that is measured.
func (n *Node) sendRate(p *port) float64 {
	if !p.sent.Measured() {
		return 0
	}
	return n.view.Links[p.number].Goodput
}

// Scan implements radio.Listener.
func (n *Node) Scan(now time.Duration, inReach []radio.Sighting) {
	n.now = now
	n.countCrowd(inReach)
	n.gauge.Scanned(inReach)
	n.air.Scan(inReach)
	n.lookout.Scan(now, inReach)
	n.chooser.Scan(now, inReach)
}

// Asked implements radio.Listener.
func (n *Node) Asked(now time.Duration, peer radio.Addr) {
	n.now = now
	n.chooser.Asked(now, peer)
}

// Linked implements radio.Listener.
func (n *Node) Linked(now time.Duration, peer radio.Addr) {
	n.now = now
	n.close(n.portOf(peer))
	for i, p := range n.ports {
		if p == nil {
			n.ports[i] = &port{
				number: control.Port(i), addr: peer, session: seal.New(now, &n.sealing), stepAt: now, stepTime: n.stepTime(peer),
				greet: true, sent: link.NewDepartures(now, n.warningFor(peer)), soonAt: now - soonGap,
			}
			n.handshake(n.ports[i])
			break
		}
	}
	n.chooser.Linked(now, peer)
}

// Unlinked implements radio.Listener.
func (n *Node) Unlinked(now time.Duration, peer radio.Addr) {
	n.now = now
	n.close(n.portOf(peer))
	n.chooser.Unlinked(now, peer)
}

// stepTime follows the round trip, if the radio knows it. On another, a handshake that has failed may have been too slow.
func (n *Node) stepTime(peer radio.Addr) time.Duration {
	if ranger, ok := n.radio.(radio.Ranger); ok {
		return max(handshakeTime, handshakeTrips*ranger.RoundTrip(peer))
	}
	if n.chooser.WorthWaitingFor(peer) {
		return 2 * handshakeTime
	}
	return handshakeTime
}

func (n *Node) handshake(p *port) {
	if frame := p.session.Handshake(n.now); frame != nil {
		n.transmit(p, frame)
	}
}

func (n *Node) transmit(p *port, frame []byte) {
	n.counters.FramesSent++
	n.radio.Send(p.addr, frame)
}

func (n *Node) join(p *port) {
	p.joined, p.greet, p.heardAt, p.leftAt = true, true, n.now, p.stepAt
	n.view.Links[p.number] = schedule.LinkView{Peer: p.session.Peer(), Goodput: p.sent.Goodput(), GoodputIn: p.sent.Goodput(), RoundTrip: p.sent.RoundTrip()}
	n.holdTrains(p)
	for _, party := range n.parties {
		party.Joined(n.now, p.number, *p.session.Peer())
	}
}

// setTrading starts or stops the exchange of packets on a port.
func (n *Node) setTrading(p *port, trading bool) {
	if trading == p.trading {
		return
	}
	if p.trading = trading; trading {
		n.policy.Joined(n.now, p.number)
		n.putOnProbation(p)
		return
	}
	n.policy.Left(n.now, p.number)
	n.gauge.Left(p.number)
}

// close ends the session on a port, which may be nil.
func (n *Node) close(p *port) {
	if p == nil {
		return
	}
	n.setTrading(p, false)
	if p.joined {
		for _, party := range n.parties {
			party.Left(n.now, p.number)
		}
	}
	n.ports[p.number] = nil
}

// reject lets go of a link that the node will not have.
func (n *Node) reject(p *port) {
	n.close(p)
	n.radio.Drop(p.addr)
	n.chooser.Rejected(n.now, p.addr)
}
