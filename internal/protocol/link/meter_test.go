package link

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

// onEachLink runs a test on every radio at every rate.
func onEachLink(t *testing.T, rates []float64, test func(t *testing.T, r *rig)) {
	eachRadio(func(name string, kind scenario.Radio) {
		for _, rate := range rates {
			t.Run(fmt.Sprint(name, rate), func(t *testing.T) {
				t.Parallel()
				test(t, newRig(t, kind, rate, 100+uint64(rate)))
			})
		}
	})
}

// chance is three standard deviations of the share of that many frames that get through, over its mean.
// No meter can do better.
func (r *rig) chance(frames float64) float64 {
	loss := r.radio.Loss
	return 3 * math.Sqrt(loss/(1-loss)*max(2*r.radio.LossBurst*(1-loss)-1, 1)/frames)
}

// expectFullUse runs a link that has data waiting, and has carried about that many frames.
func (r *rig) expectFullUse(t *testing.T, span time.Duration, frames float64) *tally {
	t.Helper()
	got := r.run(span)
	if busy := got.busy.Seconds() / span.Seconds(); busy < 0.995 || got.dropped > 0 {
		t.Errorf("by %v the link was busy %.4f of the time, and dropped %d frames", r.now, busy, got.dropped)
	}
	if most := 8*ms + r.radio.Jitter/2 + r.stations[0].longestStall; got.wait() > most {
		t.Errorf("by %v frames queued for %v on average, want at most %v", r.now, got.wait(), most)
	}
	if worst, most := got.errorAt(0.99), 0.01+r.chance(frames); worst > most {
		t.Errorf("by %v the goodput was out by %.3f, want at most %.3f", r.now, worst, most)
	}
	return got
}

func TestABusyLinkIsMeasuredAndKeptFull(t *testing.T) {
	longtest.Only(t)
	for name, prepare := range map[string]func(*rig){
		"one way":   func(*rig) {},
		"both ways": func(r *rig) { r.stations[1].load = flatOut },
		"late ends": func(r *rig) { r.stall(100*ms, 20*ms) },
	} {
		t.Run(name, func(t *testing.T) {
			onEachLink(t, []float64{40, 130, 400}, func(t *testing.T, r *rig) {
				r.stations[0].load = flatOut
				prepare(r)
				r.run(15 * time.Second)
				got := r.expectFullUse(t, 20*time.Second, 15*r.rate)
				if got.wronglyOK > 0 || got.wronglyLost > got.settled/1000 || got.settled < got.frames*9/10 {
					t.Errorf("of %d frames %d were settled: %d wrongly as arrived, %d wrongly as lost",
						got.frames, got.settled, got.wronglyOK, got.wronglyLost)
				}
			})
		})
	}
}

func TestLinksThatChargeByTheByteAreFilledWithFramesOfAnyLength(t *testing.T) {
	longtest.Only(t)
	for _, rate := range []float64{40, 75, 400} {
		for _, byteShare := range []float64{0, 0.5, 0.8, 1} {
			t.Run(fmt.Sprint(rate, byteShare), func(t *testing.T) {
				kind := radios()["near"]
				kind.ByteShare = byteShare
				r := newRig(t, kind, rate, 1)
				r.stations[0].load, r.stations[0].bareShare = flatOut, 0.5
				r.run(5 * time.Second)
				r.expectFullUse(t, 20*time.Second, 5*rate)
				r.tune(rate/2, kind.Loss)
				r.run(3 * time.Second)
				r.expectFullUse(t, 10*time.Second, 25*rate)
			})
		}
	}
}

func TestANewOrQuietLinkIsSoonMeasured(t *testing.T) {
	for _, share := range []float64{0, 0.2} {
		onEachLink(t, []float64{40, 130, 400}, func(t *testing.T, r *rig) {
			r.stations[0].load = share * r.rate
			frames := r.run(3 * time.Second).frames
			if got, most := r.run(20*time.Second), 0.1+r.chance(float64(frames)); got.errorAt(1) > most || !r.stations[0].sent.Measured() {
				t.Errorf("at a load of %g the goodput was out by %.3f, want at most %.3f", share, got.errorAt(1), most)
			}
		})
	}
}

func TestChangesOfRateAreFollowed(t *testing.T) {
	longtest.Only(t)
	for _, back := range []float64{0, flatOut} {
		onEachLink(t, []float64{400}, func(t *testing.T, r *rig) {
			r.stations[0].load, r.stations[1].load = flatOut, back
			r.run(10 * time.Second)
			for _, rate := range []float64{40, 400, 200, 230, 100, 57, 400} {
				r.tune(rate, r.radio.Loss)
				// After a fall, acks wait behind 32 frames that were sent the other way.
				most := 1500 * ms
				if r.radio.LossBurst > 1 {
					most *= 2
				}
				if took := r.run(5 * time.Second).settledAfter(0.1); took > most {
					t.Errorf("a change to %g took %v to follow", rate, took)
				}
				r.expectFullUse(t, 8*time.Second, 4000)
			}
		})
	}
}

func TestAQuietLinkFollowsALargeChangeOfRate(t *testing.T) {
	onEachLink(t, []float64{400}, func(t *testing.T, r *rig) {
		r.stations[0].load = 20
		r.run(20 * time.Second)
		for _, rate := range []float64{40, 400, 100} {
			r.tune(rate, r.radio.Loss)
			if took := r.run(10 * time.Second).settledAfter(0.1 + r.chance(400)); took > 2500*ms {
				t.Errorf("a change to %g took %v to follow", rate, took)
			}
		}
	})
}

func TestAChangeOfPathIsFollowed(t *testing.T) {
	r := newRig(t, radios()["near"], 400, 1)
	r.stations[0].load = flatOut
	r.run(5 * time.Second)
	for _, path := range []struct {
		rate   float64
		detour time.Duration
	}{{400, 50 * ms}, {400, 0}, {45, 100 * ms}, {5000, 0}, {45, 20 * ms}, {400, 600 * ms}, {400, 0}} {
		r.tune(path.rate, r.radio.Loss)
		r.detour = path.detour
		r.run(10 * time.Second)
		r.expectFullUse(t, 5*time.Second, 2000)
	}
}

func TestAChangeOfLossIsFollowed(t *testing.T) {
	r := newRig(t, radios()["near"], 200, 1)
	r.stations[0].load = flatOut
	for _, loss := range []float64{0.01, 0.3, 0, 0.6, 0.1} {
		r.tune(r.rate, loss)
		r.run(10 * time.Second)
		if got := r.run(5 * time.Second); got.errorAt(1) > 0.02+r.chance(1000) {
			t.Errorf("at a loss of %g the goodput was out by %.3f", loss, got.errorAt(1))
		}
	}
}

func TestALossIsKnownAsSoonAsReorderingAllows(t *testing.T) {
	for _, name := range []string{"near", "slow", "far"} {
		r := newRig(t, radios()[name], 400, 1)
		r.stations[0].load = flatOut
		r.run(5 * time.Second)
		got := r.run(20 * time.Second)
		// The next frame arrives, the lost one cannot be late, and the ack returns.
		if took, most := got.lossNews/time.Duration(got.lost), r.radio.Latency+2*r.radio.Jitter+15*ms; took > most {
			t.Errorf("%s: losses took %v to be known, want at most %v", name, took, most)
		}
	}
}

// In 40 minutes the ack's frame number and its time both wrap, and the clocks part by a quarter of a second.
func TestCountersWrapAndClocksDrift(t *testing.T) {
	longtest.Only(t)
	for _, drift := range []float64{-100e-6, 100e-6} {
		t.Run(fmt.Sprint(drift), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, radios()["near"], 40, 1)
			r.stations[0].load, r.stations[1].drift = flatOut, drift
			for r.run(time.Minute); r.now < 40*time.Minute; {
				if got := r.expectFullUse(t, 5*time.Minute, 2400); got.wronglyOK+got.wronglyLost > 0 {
					t.Errorf("by %v, %d fates were wrong", r.now, got.wronglyOK+got.wronglyLost)
				}
			}
		})
	}
}

func TestDataStopsOnSilentLink(t *testing.T) {
	r := newRig(t, radios()["near"], 400, 1)
	a := r.stations[0]
	a.load = flatOut
	r.run(2 * time.Second)
	r.tune(400, 1)
	r.run(500 * ms)
	if got := r.run(2 * time.Second); got.frames > got.bare || got.frames > 24 {
		t.Errorf("a silent link was sent %d frames, %d of them without data", got.frames, got.bare)
	}
	r.tune(400, 0.01)
	if r.run(time.Second); a.sent.Stalled(a.time()) {
		t.Error("the link came back, and is still stalled")
	}
	if got := r.run(10 * time.Second); got.errorAt(0.5) > 0.02 {
		t.Errorf("its goodput is then out by %.3f", got.errorAt(0.5))
	}
}
