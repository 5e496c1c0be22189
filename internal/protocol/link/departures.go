package link

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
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
	Heartbeat, IdleHeartbeat = 250 * time.Millisecond, 520 * time.Millisecond
	// patience is how long, beyond a round trip, data goes on into a link that acknowledges nothing.
	patience = 200 * time.Millisecond
	// maxUnsettled keeps frame numbers unambiguous in an ack's 16 bits.
	maxUnsettled = remembered / 2
)

// Cargo is what a frame carried, in its sender's terms.
type Cargo struct {
	Tag      uint64 // the scheduler's name for the data, or 0
	Messages bool
	Awaited  bool // the peer was asked to acknowledge it soon
}

type departure struct {
	Cargo
	at      time.Duration
	wait    time.Duration // how long it was expected to queue
	bytes   int
	through int64 // bytes sent up to its end
	settled bool
}

// Departures is the sending half of a link.
type Departures struct {
	meter
	log       []departure // frames from number first on
	first     uint64
	highest   uint64 // the highest frame acknowledged
	awaited   int    // unsettled frames that are Awaited
	lastSent  time.Duration
	unheard   time.Duration // since when cargo has been awaited with no ack making progress
	probes    int           // requests for an ack since then
	loss      float64
	samples   float64 // frames behind the loss estimate, up to its memory
	rtt       time.Duration
	dataBytes float64 // the usual length of a frame with data
}

// NewDepartures returns a link whose rate is yet to be measured.
func NewDepartures(now time.Duration) Departures {
	return Departures{meter: newMeter(now), first: 1, lastSent: now - Heartbeat, rtt: 30 * time.Millisecond, dataBytes: radio.MaxFrame}
}

// Goodput is the frames of data a second that get through, a guess until Measured.
func (d *Departures) Goodput() float64 { return d.rate * (1 - d.loss) / d.cost(1, d.dataBytes) }

// RoundTrip is the smoothed time from sending a frame to its earliest possible ack.
func (d *Departures) RoundTrip() time.Duration { return d.rtt }

// LastSent is when the last frame left.
func (d *Departures) LastSent() time.Duration { return d.lastSent }

// Next is the number of the next frame.
func (d *Departures) Next() uint64 { return d.first + uint64(len(d.log)) }

// FreeAt is when the next frame may be handed to the radio. A queue that seems long may be frames that
// the radio has dropped, which only acks can show, so the link never falls silent for it.
func (d *Departures) FreeAt(cushion time.Duration) time.Duration {
	return min(max(d.roomAt(cushion), d.drainUntil), d.lastSent+Heartbeat)
}

// Stalled reports that acks have stopped, so that data would probably be lost.
func (d *Departures) Stalled(now time.Duration) bool {
	return d.awaited > 0 && (now-d.unheard > 2*d.rtt+patience || len(d.log) >= maxUnsettled)
}

// ProbeDue is when to send a frame that asks for an ack: to measure a new link, or because the last
// frames with cargo may have been lost with nothing after them to show it.
func (d *Departures) ProbeDue() time.Duration {
	switch {
	case d.burst > 0:
		return d.lastSent
	case d.awaited == 0 && (d.measured || d.probes > 8):
		return control.Never
	}
	return min(max(d.lastSent, d.freeAt), d.lastSent+Heartbeat) + min(d.rtt+AckDelay*time.Duration(1+d.probes), Heartbeat)
}

// WantsAck reports whether a frame that leaves now should ask for an ack at once.
func (d *Departures) WantsAck(now time.Duration) bool {
	return !d.measured && d.burst <= 1 || d.burst == 0 && now >= d.ProbeDue()
}

// Send records that frame Next leaves now, and is that long.
func (d *Departures) Send(now time.Duration, bytes int, cargo Cargo) {
	if d.burst == 0 && now >= d.ProbeDue() {
		d.probes++
	}
	if len(d.log) >= 2*maxUnsettled {
		d.log = d.log[1:] // only heartbeats get here, and only if the peer acknowledges nothing
		d.first++
	}
	if cargo.Awaited {
		if d.awaited++; d.awaited == 1 {
			d.unheard = now
		}
	}
	if cargo.Tag != 0 {
		d.dataBytes += (float64(bytes) - d.dataBytes) / 64
	}
	wait := d.enqueue(now, d.Next(), bytes)
	d.log = append(d.log, departure{Cargo: cargo, at: now, wait: wait, bytes: bytes, through: d.through})
	d.lastSent = now
}

// Acked takes in an ack, and calls settle once for each frame with cargo whose fate it tells.
func (d *Departures) Acked(now time.Duration, ack *wire.Ack, settle func(number uint64, cargo Cargo, fate Fate)) {
	last := d.Next() - 1
	unacked := uint64(uint16(last) - ack.Highest)
	if unacked >= uint64(len(d.log)) {
		return
	}
	highest := last - unacked
	top := int(highest - d.first)
	if highest > d.highest {
		aired := arrivedShare(ack, highest-d.highest) / (1 - d.loss)
		d.highest, d.unheard, d.probes = highest, now, 0
		d.rtt += (max(now-d.log[top].at-ack.Held, 0) - d.rtt) / 8
		d.observe(now, highest, ack.At, d.log[top:], aired)
	}
	done := 0
	for i := range d.log[:top+1] {
		frame := &d.log[i]
		if fate, known := fateOf(ack, uint64(top-i)); known && !frame.settled {
			frame.settled = true
			// A link's first frames may beat the handshake to the peer, and those that no ack described may have arrived.
			// What a swamped radio drops says nothing of the link.
			if d.measured && frame.wait < surelyQueued && uint64(top-i) <= ack.Skipped()+wire.AckSpan+ack.Run+1 {
				d.count(fate)
			}
			if frame.Awaited {
				d.awaited--
			}
			if frame.Cargo != (Cargo{}) {
				settle(d.first+uint64(i), frame.Cargo, fate)
			}
		}
		if frame.settled && done == i {
			done++
		}
	}
	d.log = d.log[:copy(d.log, d.log[done:])]
	d.first += uint64(done)
}

// arrivedShare is the share of an ack's last frames that it does not call lost.
func arrivedShare(ack *wire.Ack, frames uint64) float64 {
	frames = min(frames, remembered)
	arrived := 0
	for back := range frames {
		if fate, known := fateOf(ack, back); fate != Lost || !known {
			arrived++
		}
	}
	return float64(arrived) / float64(frames)
}

// fateOf reads the frame that is back frames before an ack's highest.
func fateOf(ack *wire.Ack, back uint64) (fate Fate, known bool) {
	switch skipped := ack.Skipped(); {
	case back > 0 && back <= skipped:
		return Lost, false
	case back > skipped+wire.AckSpan+ack.Run:
		return Lost, true
	case back > 0 && ack.Missing>>(back-skipped-1)&1 != 0:
		return Lost, back > ack.Pending
	case ack.Wasted>>back&1 != 0:
		return Wasted, true
	}
	return Arrived, true
}

func (d *Departures) count(fate Fate) {
	const memory = 1000 // frames: quotas need the loss to within a point
	d.samples = min(d.samples+1, memory)
	lost := 0.0
	if fate == Lost {
		lost = 1
	}
	d.loss += (lost - d.loss) / max(d.samples, 50)
}
