package core

import (
	"slices"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/wire"
)

// heldLately bridges the moments in which a post that holds back has nothing waiting, as its publishers pause.
const heldLately = 5 * time.Second

// Status is what a node knows of the stream and its links.
type Status struct {
	Prefix, Head uint64  // packets held in order, and made by the post as last heard
	Pace         float64 // packets a second that links plan for
	Admitted     float64 // and that the post is making
	HoldingBack  bool    // the post is offered more than it takes
	HeldLately   bool    // this node is the post, and has held back in the last few seconds
	MinRate      float64 // tablets slower than this may fall behind
	PostWait     float64 // seconds that its oldest offer has waited
	// WorstLag is the largest lag heard of, and Slowest the tablet that has it.
	WorstLag time.Duration
	Slowest  site.ID
	// Ceiling is the lowest pace that a tablet in catch-up asks for, or 0, and Straggler that tablet.
	Ceiling    float64
	Straggler  site.ID
	CatchingUp bool // this node is far behind
	// Limit is what holds the post back, if this node is that and has done so lately. It is set for the tablet LimitedBy, unless that is site.Nobody.
	Limit     admit.Limit
	LimitedBy site.ID
	// Alone lists the tablets that are behind for a trouble of their own, each after any starved relay beside it, if this node is the post.
	Alone []site.ID
	// Outdone says that a neighbour holds more of the stream in order.
	Outdone bool
	Links   []LinkStatus
	// Observers is the post's last word on them.
	Observers wire.Observers
}

// LinkStatus is one authenticated link.
type LinkStatus struct {
	Peer      site.Member
	Levels    level.Range
	Addr      radio.Addr
	SendRate  float64 // frames a second that get through; 0 until measured
	RoundTrip time.Duration
	Silence   time.Duration
	UsefulIn  float64 // packets a second from the peer that taught this node something
	Forger    bool    // this node has caught the peer sending forged data
}

// Status returns a copy of the node's view.
func (n *Node) Status(now time.Duration) Status {
	pulse := &n.gauge.Pulse
	status := Status{
		Prefix: pulse.Prefix, Head: pulse.Head, Pace: pulse.Pace, HoldingBack: n.holdsBack(),
		CatchingUp: pulse.CatchingUp, Slowest: pulse.Laggard, Ceiling: pulse.Ceiling, Straggler: pulse.Straggler,
		WorstLag: n.worstLag(now), PostWait: pulse.PostWait, MinRate: pulse.MinRate, HeldLately: now < n.heldUntil,
		Observers: n.observers.Observers, Admitted: n.gauge.Admitted(), LimitedBy: site.Nobody,
	}
	if n.leads() {
		n.describeLimit(now, &status)
	}
	if n.leads() || n.ledger.Keys().MinRate().Set {
		status.MinRate = n.minRate()
	}
	for _, p := range n.ports {
		if p != nil && p.joined {
			status.Outdone = status.Outdone || p.trading && n.view.Links[p.number].Prefix > pulse.Prefix
			status.Links = append(status.Links, LinkStatus{
				Peer: *p.session.Peer(), Levels: p.session.PeerCard().Levels(), Addr: p.addr, SendRate: n.sendRate(p), RoundTrip: p.sent.RoundTrip(),
				Forger: n.bans[p.session.Peer().ID] != ban{}, Silence: now - p.heardAt, UsefulIn: n.view.Links[p.number].UsefulIn,
			})
		}
	}
	return status
}

func (n *Node) describeLimit(now time.Duration, status *Status) {
	if status.HoldingBack || status.HeldLately {
		status.Limit = admit.Limit{Rate: n.pacer.Limit(), Rule: n.pacer.Rule()}
		status.LimitedBy = status.Limit.Tablet(&n.gauge.Pulse)
	}
	for _, c := range n.Watch().Troubled(now, n.observers.IDs) {
		if !c.IsSick() {
			continue
		}
		for _, id := range append(n.Watch().StrainedBeside(now, c), c.ID) {
			if id != status.LimitedBy && !slices.Contains(status.Alone, id) {
				status.Alone = append(status.Alone, id)
			}
		}
	}
}

// worstLag is no more than this node can vouch for. The pulse has only packets, and those over the pace are far too much once the post has slowed.
func (n *Node) worstLag(now time.Duration) time.Duration {
	pulse, lag := &n.gauge.Pulse, n.gauge.WorstLag()
	if pulse.Laggard == n.ledger.Keys().Me().ID {
		own, _ := n.Stale(now)
		return min(lag, own.Age)
	}
	if pulse.Lag == 0 || pulse.Head < pulse.Lag || pulse.Prefix == 0 {
		return 0
	}
	return min(lag, n.ledger.SentBetween(pulse.Head-pulse.Lag, min(pulse.Prefix, pulse.Head)-1))
}

// minRate is what this node goes by as the post.
func (n *Node) minRate() float64 {
	if word := n.ledger.Keys().MinRate(); word.Set {
		return word.Rate
	}
	return n.ownMinRate
}
