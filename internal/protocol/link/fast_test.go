package link

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

// At 5,000 frames a second, jitter reorders up to 25 frames, and the radio's queue lasts 6 ms.
func TestAFastLinkIsMeasuredAndKeptFullDespiteJitter(t *testing.T) {
	longtest.Only(t)
	for _, radio := range []scenario.Radio{
		{}, {Jitter: 2 * ms, Loss: 0.01}, {Jitter: 5 * ms, Loss: 0.05}, {Jitter: 2 * ms, Loss: 0.05, LossBurst: 10}, {Jitter: 5 * ms, Loss: 0.2, LossBurst: 3},
		{Jitter: 10 * ms, Loss: 0.05}, {Jitter: 20 * ms, Loss: 0.1},
	} {
		radio.Latency = 2 * ms
		t.Run(fmt.Sprint(radio.Jitter, radio.Loss, radio.LossBurst), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, radio, 5000, 1)
			r.stations[0].load = flatOut
			r.run(5 * time.Second)
			const span = 5 * time.Second
			got := r.run(span)
			if busy := got.busy.Seconds() / span.Seconds(); busy < 0.98 || got.errorAt(0.5) > 0.04 {
				t.Errorf("the link was busy %.3f of the time, with %d of %d frames dropped, and the goodput was out by %.3f", busy, got.dropped, got.frames, got.errorAt(0.5))
			}
		})
	}
}

// expectFastUse holds a link whose jitter hides its queue to its limits.
func (r *rig) expectFastUse(t *testing.T, span time.Duration) {
	t.Helper()
	got := r.run(span)
	if busy := got.busy.Seconds() / span.Seconds(); busy < 0.98 || got.dropped > got.frames/25 {
		t.Errorf("by %v the link was busy %.3f of the time, with %d of %d frames dropped", r.now, busy, got.dropped, got.frames)
	}
	if most := 8*ms + 2*r.radio.Jitter; got.wait() > most {
		t.Errorf("by %v frames queued for %v on average, want at most %v", r.now, got.wait(), most)
	}
	if last, usual := got.errors[len(got.errors)-1], got.errorAt(0.9); max(math.Abs(last), usual) > 0.04 {
		t.Errorf("by %v the goodput was out by %.3f, and mostly within %.3f", r.now, last, usual)
	}
}

// veryJittery reorders up to 100 frames at 5,000 a second, three times what the radio's queue holds.
var veryJittery = scenario.Radio{Latency: 2 * ms, Jitter: 20 * ms, Loss: 0.1}

func TestAFastLinkIsKeptFullThoughJitterHidesItsQueue(t *testing.T) {
	longtest.Only(t)
	for _, kind := range []scenario.Radio{
		{Latency: 2 * ms}, {Latency: 2 * ms, Jitter: 2 * ms, Loss: 0.01}, {Latency: 2 * ms, Jitter: 5 * ms, Loss: 0.05}, veryJittery,
	} {
		t.Run(fmt.Sprint(kind.Jitter, kind.Loss), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, kind, 5000, 1)
			r.stations[0].load = flatOut
			r.run(5 * time.Second)
			r.expectFastUse(t, 20*time.Second)
		})
	}
}

// Jitter here is several times a train's length, so some first measures are over ten times too high.
func TestAWildFirstMeasureIsCorrected(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(40) {
		r := newRig(t, veryJittery, 5000, seed)
		r.stations[0].load = flatOut
		r.run(3 * time.Second)
		if rate := 1 / r.stations[0].sent.air; math.Abs(rate/r.rate-1) > 0.1 {
			t.Errorf("seed %d: the rate is put at %.0f", seed, rate)
		}
	}
}

func TestChangesOfRateAreFollowedThoughJitterHidesTheQueue(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(4) {
		r := newRig(t, veryJittery, 5000, seed)
		r.stations[0].load = flatOut
		for _, rate := range []float64{5000, 2500, 5000, 400, 4000} {
			r.tune(rate, r.radio.Loss)
			r.run(10 * time.Second)
			r.expectFastUse(t, 5*time.Second)
		}
	}
}

// The filter keeps a cable's queue long enough for a busy machine, and bursts of eight would not.
func TestALinkThatLosesNothingIsNotPacedByDrops(t *testing.T) {
	r := newRig(t, scenario.Radio{Latency: ms, Jitter: 10 * ms}, 1e6, 1)
	r.shaper = &shaper{80e6, 3000, 2_000_000}
	r.stations[0].load = flatOut
	r.run(2 * time.Second) // until the receiver knows how late a frame can be, it calls some lost
	r.watch = func() {
		if r.stations[0].sent.overflow.hidden {
			t.Fatalf("at %v its queue is taken to be hidden", r.now)
		}
	}
	r.run(3 * time.Second)
}

func TestJitterDoesNotMakeADeepQueueFill(t *testing.T) {
	r := newRig(t, veryJittery, 1e6, 1)
	r.shaper = &shaper{40e6, 3000, 2_000_000}
	r.stations[0].load = flatOut
	r.run(5 * time.Second)
	r.expectFastUse(t, 5*time.Second)
}
