package link

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

func TestLinksThatChargeByTheByteAreFilledWithFramesOfAnyLength(t *testing.T) {
	for _, rate := range []float64{40, 75, 400} {
		for _, byteShare := range []float64{0, 0.5, 0.8, 1} {
			t.Run(fmt.Sprint(rate, byteShare), func(t *testing.T) {
				r := newRig(rate, 0.01, 2*time.Millisecond)
				r.out.byteShare, r.back.byteShare, r.bareShare = byteShare, byteShare, 0.5
				r.run(5 * time.Second)
				r.expectFullUse(t, 20*time.Second)
				r.out.rate /= 2
				r.run(3 * time.Second)
				r.expectFullUse(t, 10*time.Second)
			})
		}
	}
}

// misread is the share of 2,000 trains over c from which its byte share is read more than that far out.
func misread(c channel, by float64) float64 {
	const trains = 2000
	random, wrong := rand.New(rand.NewPCG(2, 2)), 0
	for range trains {
		for i := range uint64(trainFrames) {
			f := flight{number: 1 + i, bytes: bareFrame}
			if i < fullFrames {
				f.bytes = radio.MaxFrame
			}
			c.send(0, random, f)
		}
		var read tariff
		for _, f := range c.arrivals(math.MaxInt64) {
			read.hear(f.at, f.number, f.bytes)
		}
		if math.Abs(read.byteShare-c.byteShare) > by {
			wrong++
		}
	}
	return float64(wrong) / trains
}

func TestJitterSeldomPassesForAChargeByTheByte(t *testing.T) {
	for _, rate := range []float64{40, 400, 5000} {
		for _, jitter := range []time.Duration{0, 2e6, 5e6, 20e6} {
			if share := misread(channel{rate: rate, loss: 0.1, jitter: jitter}, 0); share > 0.002 {
				t.Errorf("at %g frames/s with %v of jitter, %.4f of trains were misread", rate, jitter, share)
			}
		}
	}
}

func TestOneTrainShowsASlowLinksByteShare(t *testing.T) {
	for _, byteShare := range []float64{0.5, 1} {
		if share := misread(channel{rate: 75, loss: 0.05, jitter: 5e6, byteShare: byteShare}, 0.1); share > 0.01 {
			t.Errorf("a byte share of %g was misread from %.4f of trains", byteShare, share)
		}
	}
}
