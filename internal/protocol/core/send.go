package core

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/seal"
)

const (
	// soonGap is the least time between frames sent only for Soon messages.
	soonGap = 50 * time.Millisecond
	// echoGap is how long the next copy of a message on a lossy link waits for a frame that is going anyway.
	echoGap = 25 * time.Millisecond
	// lagGap is the least time before a frame that only passes on a changed lag.
	lagGap = 15 * time.Millisecond
	// spareEvery is how many frames of data may pass a Spare message.
	spareEvery = 100
	// rideFrames is the gap in data, in frames, after which no more is expected soon.
	rideFrames = 3
	// beatSlack is how long an idle relay waits for a late beat, before it sends a heartbeat without it.
	beatSlack = 150 * time.Millisecond
)

// By urgency, how long a message waits before it takes a frame from data: one that is too long to
// ride beside data, and one that has found no room there.
var (
	longMessageWait = [...]time.Duration{control.Idle: time.Second, control.Soon: soonGap, control.Now: 0}
	riderWait       = [...]time.Duration{control.Idle: time.Second, control.Soon: 4 * soonGap, control.Now: soonGap}
)

// serve sends what a port has room and reason for, and returns when to look at it again.
func (n *Node) serve(p *port) time.Duration {
	if !p.joined {
		return n.serveNew(p)
	}
	for {
		if freeAt, free := p.sent.Room(n.now, n.cushion.Size()); !free {
			return freeAt
		}
		data, tag := n.cargo[:0], uint64(0)
		_, spareSince := p.outbox.First(control.Spare)
		if p.dataOwed = !p.dataOwed && n.messagesOverdue(p); !p.dataOwed && spareSince > p.hurriedAt && p.trading && !p.sent.Stalled(n.now) {
			data, tag = n.policy.Next(n.now, p.number, data)
		}
		if tag != 0 {
			if p.quiet.rest > 0 {
				n.supplyCrowd(p)
			}
			n.cargo, p.dataAt = data, n.now
		} else if due := n.bareDue(p); !p.dataOwed && due > n.now {
			return min(due, p.sent.ResumeAt(n.now))
		}
		n.send(p, data, tag)
	}
}

// bareDue is when a frame without data is both worth sending and allowed.
func (n *Node) bareDue(p *port) time.Duration {
	return max(n.frameDue(p), n.rideUntil(p), p.sent.BareAt(), n.restsUntil(p), p.sent.LastSent()+n.bareGap(p))
}

// serveNew sends empty frames until the peer shows that it can open them, which ends the handshake.
func (n *Node) serveNew(p *port) time.Duration {
	if p.session.Deadline() <= n.now {
		n.handshake(p)
	}
	if !p.keyed && p.session.Peer() != nil {
		p.keyed, p.stepAt = true, n.now
	}
	if n.now-p.stepAt >= p.stepTime {
		n.reject(p)
		return control.Never
	}
	due := min(p.stepAt+p.stepTime, p.session.Deadline())
	if !p.keyed {
		return due
	}
	greetAt := func() time.Duration { return seal.RetryAt(p.stepAt, p.sent.LastSent()) }
	if p.greet || n.now >= greetAt() {
		n.send(p, nil, 0)
	}
	return min(due, greetAt())
}

func (n *Node) messagesOverdue(p *port) bool {
	overdue := p.sparePassed >= spareEvery
	for urgency := control.Idle; urgency <= control.Now && !overdue && p.outbox.HasFrom(urgency); urgency++ {
		size, since := p.outbox.First(urgency)
		overdue = size > 0 && n.now-since >= riderWait[urgency] ||
			size > n.longestRider() && n.now-since >= longMessageWait[urgency]
	}
	return overdue && !p.sent.Stalled(n.now) && n.now >= p.bareAt+n.bareGap(p)
}

// rideUntil is how long a link that the stream keeps busy waits for data to ride with. A frame sent into a short
// gap would hold up all the data that follows, at every hop. History cannot ride, and has only those gaps.
func (n *Node) rideUntil(p *port) time.Duration {
	rate := n.view.Links[p.number].Goodput
	if n.view.Pace < rate || p.sent.Padding() > 0 || p.outbox.Has(control.Spare) {
		return 0
	}
	return p.dataAt + min(time.Duration(rideFrames/rate*float64(time.Second)), link.Heartbeat/2)
}

// heartbeatDue has all the links of an idle node beat together, so that it wakes once.
func (n *Node) heartbeatDue(p *port) time.Duration {
	switch last := p.sent.LastSent(); {
	case !n.gauge.Idle():
		return last + link.Heartbeat
	case !n.gauge.Relays():
		return last.Truncate(link.IdleHeartbeat) + link.IdleHeartbeat
	case n.gauge.Untold(p.number):
		return n.now
	default:
		return last + link.IdleHeartbeat + beatSlack
	}
}

// frameDue is when a frame is worth sending without data.
func (n *Node) frameDue(p *port) time.Duration {
	last := p.sent.LastSent()
	if p.outbox.Has(control.Now) || p.greet || n.gauge.Awaits(p.number) {
		return n.now
	}
	if p.outbox.Has(control.Spare) && !p.sent.Stalled(n.now) {
		return n.now
	}
	due := min(n.heartbeatDue(p), p.got.AckDue(), p.sent.ProbeDue())
	if p.outbox.Has(control.Soon) {
		due = min(due, p.soonAt+soonGap)
	}
	if p.outbox.Echoing() {
		due = min(due, last+echoGap)
	}
	if p.trading {
		// A report leaves a little early or late, to share a wake-up.
		gap := min(n.policy.ReportGap(p.number), 2*link.IdleHeartbeat)
		if n.now >= last+gap-gap/8 {
			return n.now
		}
		due = min(due, last+gap+gap/4)
		if n.gauge.News(p.number) {
			due = min(due, last+lagGap)
		}
	}
	return due
}
