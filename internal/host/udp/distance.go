package udp

import (
	"slices"
	"time"

	"tidecast/internal/base/radio"
)

// distance is a path's round trip, as the last dial either way showed it. Every wait for an answer follows that,
// so a distant peer is given longer, and a deaf one is not.
type distance struct {
	trip time.Duration
	// The dials that have had no answer, oldest first. A distant peer's may come after several have been given up.
	unanswered []dialled
}

type dialled struct {
	link uint32
	at   time.Duration // of its first try
}

func (d *distance) dial(now time.Duration, link uint32) {
	recent := slices.DeleteFunc(d.unanswered, func(old dialled) bool { return now-old.at > freshRounds*roundTime })
	d.unanswered = append(recent, dialled{link, now})
}

func (d *distance) answered(now time.Duration, link uint32) {
	if i := slices.IndexFunc(d.unanswered, func(old dialled) bool { return old.link == link }); i >= 0 {
		d.trip, d.unanswered = now-d.unanswered[i].at, d.unanswered[i+1:]
	}
}

// echoed takes in a peer's dial, which names a greeting that left here so many rounds ago. The nearest peer's can be one behind.
func (d *distance) echoed(rounds uint32) {
	if d.within(roundTime); rounds > 1 {
		d.trip = time.Duration(rounds) * roundTime
	}
}

// within takes in an answer that took that long. A dial may have lain with a peer that was stopped.
func (d *distance) within(took time.Duration) { d.trip = min(d.trip, took) }

// wait is how long an answer is awaited, given the least.
func (d *distance) wait(least time.Duration) time.Duration { return max(least, 2*d.trip) }

// RoundTrip implements radio.Ranger.
func (r *Radio) RoundTrip(peer radio.Addr) time.Duration {
	if l := r.linkTo(peer); l != nil && l.path != nil {
		return l.path.distance.trip
	}
	return 0
}
