package link

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/lab/air"
)

// side is one end of a link that is busy both ways, with a radio that drops what it has no room for.
type side struct {
	out    channel
	sent   Departures
	got    Arrivals
	frames int
	waited time.Duration
}

func (s *side) step(now time.Duration, random *rand.Rand, peer *side) {
	for _, f := range peer.out.arrivals(now) {
		if s.got.Note(now, f.number) && f.ack.At != 0 {
			s.sent.Acked(now, &f.ack, func(uint64, Cargo, Fate) {})
		}
	}
	for s.sent.FreeAt(0) <= now && (!s.sent.Stalled(now) || s.sent.ProbeDue() <= now) {
		f := flight{number: s.sent.Next(), bytes: dataFrame}
		s.got.Ack(now, &f.ack)
		s.sent.Send(now, f.bytes, Cargo{Tag: 1, Awaited: true})
		if s.out.freeAt-now <= (air.QueueLength-1)*s.out.airOf(f.bytes) {
			s.frames, s.waited = s.frames+1, s.waited+s.out.send(now, random, f)
		}
	}
}

type duplex struct {
	now    time.Duration
	random *rand.Rand
	sides  [2]side
}

func newDuplex(seed uint64) *duplex {
	s := side{out: channel{loss: 0.01, jitter: 2 * time.Millisecond}, sent: NewDepartures(0)}
	return &duplex{random: rand.New(rand.NewPCG(seed, seed)), sides: [2]side{s, s}}
}

func (d *duplex) run(rate float64, span time.Duration) {
	a, b := &d.sides[0], &d.sides[1]
	a.out.rate, a.frames, a.waited, b.out.rate, b.frames, b.waited = rate, 0, 0, rate, 0, 0
	for end := d.now + span; d.now < end; d.now += 250 * time.Microsecond {
		a.step(d.now, d.random, b)
		b.step(d.now, d.random, a)
	}
}

func (d *duplex) expectFullUse(t *testing.T, rate float64) {
	t.Helper()
	const span = 4 * time.Second
	d.run(rate, span)
	for _, s := range d.sides {
		used, wait := float64(s.frames)/rate/span.Seconds(), s.waited/time.Duration(max(s.frames, 1))
		if used < 0.97 || wait > 12*time.Millisecond || math.Abs(s.sent.Goodput()/(0.99*rate)-1) > 0.04 {
			t.Errorf("by %v: used %.3f, queued for %v, goodput put at %.1f of %.1f", d.now, used, wait, s.sent.Goodput(), 0.99*rate)
		}
	}
}

func TestALinkBusyBothWaysFollowsFallsAndRises(t *testing.T) {
	for _, rate := range []float64{200, 133, 80, 57, 40} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				d := newDuplex(seed)
				d.run(400, 5*time.Second+time.Duration(seed)*time.Second)
				for _, rate := range []float64{rate, 400} {
					d.run(rate, 5*time.Second)
					d.expectFullUse(t, rate)
					d.run(rate, 2*baseMemory)
					d.expectFullUse(t, rate)
				}
			}
		})
	}
}

func TestAQueueThatPassedForTheQuickestTripIsFound(t *testing.T) {
	d := newDuplex(1)
	d.run(40, 5*time.Second)
	// The radio gains a queue that the sender overlooks, until the period of its true quickest trip ends.
	const queue = 500 * time.Millisecond
	s := &d.sides[0]
	quickest, queued := s.sent.base, s.sent.base
	queued.delay += queue
	s.out.freeAt += queue
	for range 3000 {
		s.sent.base, s.sent.nextBase, s.sent.baseSince = queued, queued, d.now
		d.run(40, time.Millisecond)
	}
	s.sent.base, s.sent.baseSince = quickest, d.now-baseMemory
	d.run(40, 3*time.Second)
	d.expectFullUse(t, 40)
}
