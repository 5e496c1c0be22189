package link

import "time"

const (
	// A link is jammed while its frames wait over jamWait seconds behind its own. It then has one frame of data on its way at a time.
	jamWait = 0.5
	// A frame without data leaves no sooner after the last than bareShare of its wait.
	bareShare = 0.5
	// A link may have firstFlight frames of data on their way, and flightGrowth times what it has been seen to carry
	// in a round trip and flightTime.
	firstFlight, flightGrowth, flightTime = 26, 2, 500 * time.Millisecond
)

// flight bounds what a link has on its way by what it has been seen to carry. It owes nothing to the meter, which a
// shaper can fool, so that no mistake there can fill a long queue or let one stand.
type flight struct {
	lastFull uint64  // the newest frame with data or padding
	floor    float64 // the delay of a frame that finds none of the link's own before it
	wait     float64 // of the last frame to arrive, above that

	trip            time.Duration // until the ack of a frame that finds no queue
	from            time.Duration // when this count began
	carried, proven float64       // frames of data since then, and the most in any such count since the last jam
}

// arrived takes in a frame's delay. A longer path looks like a queue, until a frame that is alone takes as long.
func (f *flight) arrived(frame *departure, delay float64, first bool) {
	if first || frame.alone || delay < f.floor {
		f.floor = delay
	}
	f.wait = delay - f.floor
}

// carry counts a frame of that size, whose fate is now known.
func (f *flight) carry(now time.Duration, frame *departure, size float64) {
	if trip := now - frame.at; frame.alone || trip < f.trip {
		f.trip = trip
	}
	if now-f.from > f.trip+flightTime {
		f.from, f.carried = now, 0
	}
	if f.carried += size; f.carried > f.proven || f.wait > jamWait {
		f.proven = f.carried
	}
}

// flightFull reports that no more data may go until an ack comes. Its own acks do not count: on a long link they alone would fill it.
func (d *Departures) flightFull() bool {
	return d.dataOnItsWay() && (d.flight.wait > jamWait || float64(d.awaited) >= d.mostInFlight())
}

func (d *Departures) mostInFlight() float64 {
	return firstFlight + flightGrowth*d.flight.proven + float64(d.loss.fade)
}

// mostUnmeasured is the flight of a link whose rate is a guess. That is what a radio surely holds, and more for the frames that
// have been seen to be past the radio and on their way. A far link may be too fast ever to be measured.
func (d *Departures) mostUnmeasured() int {
	rate := d.flight.proven / (d.flight.trip + flightTime).Seconds()
	return mostQueued + int(flightGrowth*rate*d.dating.quickest.Seconds())
}

// BareAt is the earliest that a frame without data is worth sending. Behind a queue, news that waits
// for the next frame is little later, and a frame for each piece of it would keep the queue from draining.
func (d *Departures) BareAt() time.Duration {
	wait := d.flight.wait
	if d.sharing.isShared {
		wait = min(d.sharing.wait, d.longTrip/2)
	} else if wait <= jamWait {
		return 0
	}
	return d.lastSent + min(duration(bareShare*wait), IdleHeartbeat)
}
