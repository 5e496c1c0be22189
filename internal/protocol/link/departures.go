package link

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

// Fate is what became of a frame.
type Fate uint8

// The fates of a frame. One that is called Lost may, rarely, have arrived.
const (
	Lost Fate = iota
	Arrived
	Wasted // arrived, and its data taught the peer nothing
)

const (
	// Heartbeat is the longest gap between frames, and IdleHeartbeat the same while the stream has stopped.
	Heartbeat, IdleHeartbeat = 250 * time.Millisecond, 500 * time.Millisecond
	// ackGrace is how late an ack may be, beyond a quarter of the round trip, before it is asked for.
	ackGrace = 30 * time.Millisecond
	// patience is how long data then goes on, and lossPatience how much longer if every frame were lost.
	patience, lossPatience = 150 * time.Millisecond, 3 * time.Second
	// On a link that fades it goes on for the longest fade too. Acks are asked for at the link's own pace
	// for fadeProbes of those, so that the end of one is seen at once.
	fadeProbes = 3
	// maxUnsettled keeps frame numbers unambiguous in an ack's 16 bits.
	maxUnsettled = 1 << 14
	// The peer answers at once when surelyAcked frames wait for an ack.
	surelyAcked = ackEvery + ackEvery/4
	// Each ack walks a flight of up to shortFlight frames. A longer one is walked replansPerFlight times in a round trip.
	shortFlight, replansPerFlight = 1024, 16
)

// Cargo is what a frame carried, in its sender's terms.
type Cargo struct {
	Tag      uint64 // the scheduler's name for the data, or 0
	Told     uint64 // what Arrivals.Ack returned, or 0
	Messages bool
}

type departure struct {
	Cargo
	at      time.Duration
	ackBy   time.Duration // when the peer should answer, but for the round trip; or control.Never
	planned time.Duration // how long the meter expected it to spend in the radio
	bytes   int
	behind  int // frames that were on their way before it
	settled bool
	alone   bool // no frame with data or padding was on its way before it

	// As the latest ack has it.
	described, missing, wasted, timed bool
	batched                           bool // it was read with the next, so it may have arrived sooner
	arrival                           uint32
}

// Departures is the sending half of a link.
type Departures struct {
	pace
	log        []departure // frames from number first on; the meter has taken in those before
	first      uint64
	highest    uint64        // the highest frame acknowledged
	awaited    int           // unsettled frames that want an ack
	ackBy      time.Duration // the earliest of theirs
	heardAt    time.Duration // when an ack last settled a frame
	lastSent   time.Duration
	probedAt   time.Duration
	probes     int // requests for an ack since heardAt
	unplanned  int // frames that the meter has taken in since the queue was last worked out
	rtt        time.Duration
	dating     dating
	wayBack    wayBack
	overtaking overtaking
}

// NewDepartures returns a link whose rate is yet to be measured. All of a node's links have the same warning.
func NewDepartures(now time.Duration, warning *Warning) Departures {
	return Departures{pace: newPace(now, warning), first: 1, ackBy: control.Never, lastSent: now - Heartbeat, rtt: 30 * time.Millisecond, dating: dating{left: now}}
}

// Goodput is the frames of data a second that get through, a guess until Measured.
func (d *Departures) Goodput() float64 {
	if s := &d.sharing; s.isShared && (!s.unproved || s.crowding.on) {
		return (1 - d.loss.share()) * d.allowance.rate
	}
	return (1 - d.loss.share()) / d.statedAir()
}

// Shared reports that the link's frames queue with those of others.
func (d *Departures) Shared() bool { return d.sharing.isShared }

// SetWarning changes the links with which this one may share a channel.
func (d *Departures) SetWarning(warning *Warning) { d.sharing.warning = warning }

// PeerOnFullChannel has the link count as shared for a while, whatever it has seen itself.
func (d *Departures) PeerOnFullChannel(now time.Duration) {
	d.sharing.until = max(d.sharing.until, now+warningTime)
}

// ResumeAt is when a link that has spent its part of a shared channel may send data again, or else control.Never.
func (d *Departures) ResumeAt(now time.Duration) time.Duration {
	if d.allowance.spent(now) {
		return d.allowance.paidAt - standing
	}
	return control.Never
}

// RoundTrip is the smoothed time from sending a frame of data to its earliest possible ack.
func (d *Departures) RoundTrip() time.Duration { return d.rtt }

// LastSent is when the last frame left.
func (d *Departures) LastSent() time.Duration { return d.lastSent }

// Next is the number of the next frame.
func (d *Departures) Next() uint64 { return d.first + uint64(len(d.log)) }

// Highest is the number of the newest frame that is known to have arrived.
func (d *Departures) Highest() uint64 { return d.highest }

// Room says when the next frame may be handed to the radio. A node that is awake is free to send it a little sooner. A queue
// that seems long may be frames that the radio has dropped, which only acks can show, so the link never falls silent for it.
func (d *Departures) Room(now, cushion time.Duration) (at time.Duration, free bool) {
	asleep, awake := d.roomAt(cushion)
	return min(asleep, d.lastSent+Heartbeat), now >= min(awake, d.lastSent+Heartbeat)
}

// overdueAt is when an ack should have come.
func (d *Departures) overdueAt() time.Duration {
	if d.awaited == 0 {
		return control.Never
	}
	return max(d.ackBy+d.sharing.crowding.ackHold+d.rtt, d.heardAt) + d.rtt/4 + ackGrace
}

// Awaiting reports whether frames that want an ack are unsettled.
func (d *Departures) Awaiting() bool { return d.awaited > 0 }

// Troubled reports that frames may be overflowing the radio, so that few would get through.
func (d *Departures) Troubled(now time.Duration) bool {
	return d.vague && !d.sharing.isShared || now >= d.overdueAt()
}

// Stalled reports that no data may go: acks have stopped, so that it would probably be lost, or it waits for ResumeAt.
func (d *Departures) Stalled(now time.Duration) bool {
	if d.allowance.spent(now) || d.flightFull() || d.awaited > 0 && (len(d.log) >= maxUnsettled || !d.measured && d.awaited >= d.mostUnmeasured()) {
		return true
	}
	overdueAt := d.overdueAt()
	return now > overdueAt && now-overdueAt > d.rtt+patience+duration(d.loss.share()*lossPatience.Seconds()+float64(d.loss.fade)*d.air)
}

// ProbeDue is when to send a frame if there is no other reason to: to measure the link, or because an
// ack or the last frames may have been lost with nothing after them to show it.
func (d *Departures) ProbeDue() time.Duration {
	if d.train > 0 {
		return d.lastSent
	}
	if d.probes < fadeProbes*d.loss.fade && !d.sharing.isShared {
		return max(d.overdueAt(), d.probedAt+max(duration(d.air), standing))
	}
	return max(d.overdueAt(), d.probedAt+min(d.rtt+ackGrace*time.Duration(d.probes), Heartbeat))
}

// Want is how soon the next frame should be acknowledged, given what its cargo needs.
func (d *Departures) Want(now time.Duration, cargo wire.Want) wire.Want {
	switch {
	case d.train == 1 || d.train == 0 && (d.highest == 0 || now >= d.overdueAt()):
		return wire.WantNow
	case cargo != wire.WantNothing && d.awaited+1 == int(d.mostInFlight()/2):
		return wire.WantNow
	case (d.vague || d.unchecked()) && cargo != wire.WantNothing && d.freeAt > now && !d.sharing.isShared:
		return max(cargo, wire.WantSoon)
	}
	return cargo
}

// Send records that frame Next leaves now, and is that long.
func (d *Departures) Send(now time.Duration, bytes int, want wire.Want, cargo Cargo) {
	if now >= d.overdueAt() {
		d.probes, d.probedAt = d.probes+1, now
	}
	if len(d.log) >= 2*maxUnsettled { // only heartbeats get here, and only if the peer acknowledges nothing
		d.dropOldest()
	}
	if cargo.Tag != 0 {
		d.dataBytes += (float64(bytes) - d.dataBytes) / 64
	} else if d.train > 0 && !d.rechecking {
		d.trainsPaid = max(d.trainsPaid, now) + trainCost
	}
	d.enqueue(now, bytes, time.Hour)
	if d.sharing.isShared {
		d.allowance.charge(now, float64(bytes)/d.dataBytes)
	}
	frame := departure{Cargo: cargo, at: now, ackBy: control.Never, planned: d.freeAt - now, bytes: bytes, alone: !d.dataOnItsWay()}
	frame.behind = len(d.log)
	if cargo.Tag != 0 || d.train > 0 {
		d.flight.lastFull = d.Next()
	}
	if want != wire.WantNothing {
		frame.ackBy = now + ackWait[want]
	}
	d.await(&frame)
	d.log, d.lastSent, d.train = append(d.log, frame), now, max(d.train-1, 0)
}

// dropOldest makes room in the log. The next frame takes over the oldest's wait for an ack.
func (d *Departures) dropOldest() {
	switch oldest, next := &d.log[0], &d.log[1]; {
	case !oldest.awaited():
	case next.awaited() || next.settled:
		d.awaited--
	default:
		next.ackBy = oldest.ackBy
	}
	d.log, d.first = d.log[1:], d.first+1
}

func (f *departure) awaited() bool { return !f.settled && f.ackBy != control.Never }

func (d *Departures) await(frame *departure) {
	if !frame.awaited() {
		return
	}
	if d.awaited++; d.awaited == surelyAcked {
		d.ackBy = min(d.ackBy, frame.at)
	}
	d.ackBy = min(d.ackBy, frame.ackBy)
}

// Acked takes in an ack, and calls settle once for each frame with cargo whose fate it tells.
// Acks must come in the order in which they were sent.
func (d *Departures) Acked(now time.Duration, ack *wire.Ack, settle func(number uint64, cargo Cargo, fate Fate)) {
	unacked := int(uint16(d.Next()-1) - ack.Highest)
	if unacked >= len(d.log) {
		return
	}
	frames := d.log[:len(d.log)-unacked]
	if highest := d.Next() - 1 - uint64(unacked); highest > d.highest {
		trip := max(now-frames[len(frames)-1].at-ack.Held, 0)
		if d.highest == 0 {
			d.rtt = trip
		}
		d.dating.acked(now, frames[len(frames)-1].at, trip)
		if d.isShort(&frames[len(frames)-1]) {
			trip += d.overtaking.lead
		}
		d.highest, d.rtt = highest, d.rtt+(trip-d.rtt)/8
		d.longTrip, d.far = 2*max(trip, d.rtt).Seconds(), d.dating.quickest >= cableTrip
	}
	d.heardAt, d.probes = now, 0
	annotate(frames, ack)
	if d.vague || d.overflow.hidden {
		d.boundAir(frames, now-ack.Held)
	}
	closed := len(frames) - int(min(ack.Open, uint64(len(frames))))
	for i := range frames {
		frame := &frames[i]
		if i < closed {
			d.followOrder(frame)
			d.pass(frame)
			d.followUse(frame)
			d.flight.carry(now, frame, float64(frame.bytes)/d.dataBytes)
		}
		if !frame.settled && (i < closed || !frame.missing) {
			if frame.awaited() {
				d.awaited--
			}
			if frame.settled = true; frame.Cargo != (Cargo{}) {
				settle(d.first+uint64(i), frame.Cargo, frame.fate())
			}
		}
	}
	if last := &frames[len(frames)-1]; last.timed {
		trip := now - last.at - ack.Held
		d.wayBack.timeTrip(trip, d.Wait())
		d.sharing.crowding.timeTrip(last, trip, d.Wait())
		d.compareClocks(now-time.Duration(surelyHeld*float64(ack.Held)), last)
	}
	d.close(closed)
	if d.unplanned += closed; len(d.log) <= max(d.unplanned*replansPerFlight, shortFlight) {
		d.unplanned = 0
		d.replan(d.log)
	}
	d.considerTrain(now, d.first, d.Next())
}

// close forgets the oldest frames, and finds when the next ack is due.
func (d *Departures) close(frames int) {
	if d.first += uint64(frames); len(d.log) > shortFlight {
		d.log = d.log[frames:]
	} else {
		d.log = d.log[:copy(d.log, d.log[frames:])]
	}
	awaited := d.awaited
	d.awaited, d.ackBy = 0, control.Never
	for i := 0; i < len(d.log) && d.awaited < surelyAcked; i++ {
		d.await(&d.log[i])
	}
	d.awaited = awaited
}

// boundAir finds a cable at once, whose frames are read in batches and so tell the filter little.
func (d *Departures) boundAir(frames []departure, ackedAt time.Duration) {
	arrived := 0
	for _, frame := range slices.Backward(frames) {
		if !frame.missing && !d.isShort(&frame) {
			arrived++
			d.crossed(arrived, (ackedAt - frame.at).Seconds())
		}
	}
}

func (f *departure) fate() Fate {
	switch {
	case f.missing:
		return Lost
	case f.wasted:
		return Wasted
	}
	return Arrived
}

// annotate marks frames, the last of which is an ack's highest, with what it says of them.
func annotate(frames []departure, ack *wire.Ack) {
	runs, times := ack.Runs, ack.Times
	var next uint32 // when the next frame that arrived did
	for back := range uint64(len(frames)) {
		frame := &frames[len(frames)-1-int(back)]
		for len(runs) > 0 && runs[0].Back+runs[0].Frames <= back {
			runs = runs[1:]
		}
		flawed := len(runs) > 0 && runs[0].Back <= back
		frame.wasted = flawed && runs[0].Wasted
		frame.described = back < ack.Span
		frame.missing = !frame.described || flawed && !frame.wasted
		frame.batched = false
		if frame.timed = !frame.missing && back >= ack.Open && len(times) > 0; frame.timed {
			// Of frames that a stalled peer read together, only the last can have been on time.
			frame.arrival, frame.timed, frame.batched = times[0], times[0] != next, times[0] == next
			next, times = times[0], times[1:]
		}
	}
}
