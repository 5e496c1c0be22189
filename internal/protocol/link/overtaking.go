package link

import (
	"time"

	"tidecast/internal/protocol/wire"
)

// journal/bugs/short-datagrams-that-overtake-choke-the-site.md has the measurements behind these.
const (
	// A frame has overtaken if it arrives leastLead before an earlier one. A radio's jitter does less.
	leastLead = 40 * time.Millisecond
	// So many short frames must, while no long one does.
	sureOvertakes = 3
	// That is believed for overtakingMemory, and then until a short frame stays behind a long one.
	overtakingMemory = time.Minute
)

// overtaking finds a path that lets short frames pass a queue in which long ones wait. The meter would take the difference
// for the air time of a long frame. On such a path it is told the times of long frames alone, which then look like any far link's.
type overtaking struct {
	signs  int
	seenAt time.Duration
	lead   time.Duration // how much quicker short frames are, or 0 if they are not known to be

	// The last long frame that was timed, unless a short one has been compared with it.
	left     time.Duration
	arrival  uint32
	compared bool
}

// follow takes in a timed frame, and reports whether it is the one that proves the overtaking.
func (o *overtaking) follow(frame *departure, short bool) (proved bool) {
	ahead, apart := -time.Duration(wire.TicksBetween(o.arrival, frame.arrival))*wire.Tick, frame.at-o.left
	overtook, comparable := ahead > leastLead, o.left > 0 && !o.compared && apart < overtakingMemory
	switch o.compared = short; {
	case !short:
		if o.left, o.arrival = frame.at, frame.arrival; overtook && comparable {
			o.signs = 0
		}
	case !comparable:
	case overtook:
		if o.signs, o.seenAt = o.signs+1, frame.at; o.signs >= sureOvertakes {
			proved, o.lead = o.lead == 0, ahead+apart
		}
	case frame.at-o.seenAt > overtakingMemory && apart < max(o.lead-leastLead, leastLead):
		o.signs, o.lead = 0, 0
	}
	return proved
}

func (d *Departures) isShort(frame *departure) bool { return float64(frame.bytes) <= 0.9*d.dataBytes }

// followOrder takes in a frame whose fate is known, before the meter does.
func (d *Departures) followOrder(frame *departure) {
	short := d.isShort(frame)
	if frame.timed && d.overtaking.follow(frame, short) {
		d.measureAfresh(frame.at)
	}
	if short && d.overtaking.lead > 0 {
		frame.timed, frame.batched = false, false
	}
}

// measureAfresh forgets all that was learnt from frames' times and losses before then.
func (d *Departures) measureAfresh(from time.Duration) {
	old := d.pace
	d.pace = newPace(from, old.sharing.warning)
	d.skew, d.dataBytes, d.flight.lastFull, d.longTrip, d.far = old.skew, old.dataBytes, old.flight.lastFull, old.longTrip, old.far
	if d.sharing.crowding = old.sharing.crowding; d.sharing.crowding.on {
		d.sharing.isShared, d.allowance = true, old.allowance
	}
}

// dataOnItsWay reports that a frame with data or padding may yet arrive.
func (d *Departures) dataOnItsWay() bool {
	return d.flight.lastFull > d.highest || d.overtaking.lead > 0 && d.flight.lastFull >= d.first
}
