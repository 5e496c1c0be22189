package core

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/seal"
	"tidecast/internal/protocol/wire"
)

const (
	// mostBody is the room in a frame, less the seal's tag and the length of the messages.
	mostBody = radio.MaxFrame - (seal.Overhead - seal.Header) - 2
	// leastAck is the room that an ack has even if a message must wait for it.
	leastAck = 40
	// markGrowth is how far past control.MaxRider a mark still finds room beside data.
	markGrowth = 16
	// idleRide is how long an Idle message waits before it rides beside data, in case a newer one replaces it.
	idleRide = 200 * time.Millisecond
	// pulseGap is the longest that frames of data go without a pulse that has no news.
	pulseGap = 100 * time.Millisecond
	// lostBeats is how many may be lost on the whole way, at half a second each, before they are worth repeating.
	lostBeats = 2
)

// send builds, seals and sends one frame.
func (n *Node) send(p *port, data []byte, tag uint64) {
	f, number := &n.out, p.sent.Next()
	if len(p.quiet.withheld) > 0 {
		n.release(p, true)
	}
	// Data is charged at its longest, so that the schedule does not depend on what updates hold.
	room, want, idleSince := mostBody, wire.WantNothing, n.now
	if tag != 0 {
		room, want, idleSince = room-schedule.MaxData, wire.WantLater, n.now-idleRide
	} else if p.outbox.Has(control.Soon) {
		p.soonAt = n.now
	}
	if tag == 0 && n.gauge.Awaits(p.number) && p.sent.Loss()*float64(n.gauge.Pulse.Deepest) > lostBeats {
		want = wire.WantSoon // so that the link soon sends another, if this is lost
	}
	if p.sparePassed++; tag == 0 || !p.outbox.Has(control.Spare) {
		p.sparePassed = 0
	}
	frame, told := n.appendState(p, room, tag != 0)
	n.riders, f.Want = p.outbox.Load(n.riders[:0], room-len(frame), number, p.sent.Loss(), idleSince)
	cargo := link.Cargo{Tag: tag, Told: told, Messages: len(n.riders) > 0}
	if tag == 0 {
		p.bareAt = n.now
		n.riders = wire.Pad(n.riders, min(p.sent.Padding(), mostBody)-len(frame))
	}
	f.Want, f.Messages, f.Data, p.greet = p.sent.Want(n.now, max(want, f.Want)), n.riders, data, false
	f.Awaiting = p.sent.Awaiting()
	frame = p.session.Seal(number, f.AppendCargo(frame, seal.Header))
	bytes := len(frame)
	if tag != 0 {
		bytes += n.shortBy // so that a simulation's short packets leave the schedule as it is
	}
	p.sent.Send(n.now, bytes, f.Want, cargo)
	n.transmit(p, frame)
}

// longestRider is the longest message, on the wire, that waits for room beside data. A field that a later release adds
// to the mark must not make each one take a frame.
func (n *Node) longestRider() int {
	return min(max(control.MaxRider, len(n.ledger.SignedMark())), control.MaxRider+markGrowth) + wire.MessageOverhead
}

// appendState starts a frame. Beside data it has only what is news or due. It also returns what its ack told.
func (n *Node) appendState(p *port, room int, withData bool) (frame []byte, told uint64) {
	f := &n.out
	if epoch := n.wireEpoch(); epoch != p.epoch {
		p.epoch, p.epochFrom = epoch, p.sent.Next()
	}
	f.Epoch, f.HasEpoch, f.HasAck = p.epoch, p.sent.Highest() < p.epochFrom, false
	if f.Report = n.report[:0]; p.trading {
		n.report = n.policy.Report(n.now, p.number, f.Report)
		f.Report = n.report
	}
	pulse := &n.gauge.Pulse
	f.HasPulse = !withData || pulse.Stamp != p.pulseStamp || n.now-p.pulseAt >= pulseGap || n.gauge.News(p.number)
	// A revoked tablet is greeted at each of its calls, and would take itself to be in touch with the post.
	if f.HasPulse = f.HasPulse && (p.joined || !n.shuns(p.session.Peer())); f.HasPulse {
		f.Pulse, f.Goodput, f.Clock = n.gauge.Tell(n.now, p.number), p.sent.Goodput(), link.Clock(n.now)
		n.tellCrowd(p, f)
	}
	frame = f.AppendState(n.frame[:seal.Header])
	acks := p.got.Unconfirmed() && (!withData || p.sent.Troubled(n.now) || p.got.AckRides(n.now, len(f.Report) > 0))

	// A message that would fit takes the pulse's place, but not twice running. A pulse that does not fit waits for a shorter report.
	message, ackRoom := p.outbox.Foremost(), 0
	if withData && message > n.longestRider() {
		message = 0
	}
	if acks {
		ackRoom = leastAck
	}
	displaced := !p.pulseOwed && message > 0 && len(frame)+ackRoom+message > room
	if p.pulseOwed = f.HasPulse && (displaced || len(frame)+wire.AckHeader > room); p.pulseOwed {
		f.HasPulse = false
		frame = f.AppendState(n.frame[:seal.Header])
	}
	if f.HasPulse {
		p.pulseAt, p.pulseStamp, p.quiet.toldRest = n.now, pulse.Stamp, f.Rest
		n.gauge.Told(p.number)
	}
	if f.HasAck = acks; acks {
		told = p.got.Ack(n.now, &f.Ack, !withData || p.sent.Troubled(n.now))
		f.Ack.Trim(min(max(room-len(frame)-message, leastAck), room-len(frame)))
		frame = f.AppendState(n.frame[:seal.Header])
	}
	return frame, told
}
