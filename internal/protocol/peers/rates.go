package peers

import (
	"math"

	"tidecast/internal/base/assume"
)

const (
	topSignal = 7
	// rateMemory is how many measurements a step of signal remembers.
	rateMemory = 8
	// A measurement counts nextStep times as much for each step of signal away from its own.
	nextStep = 0.25
	// hunchWeight is how many measurements the first guess counts for. It keeps a node whose first links
	// were all poor from believing that there are no better.
	hunchWeight = 0.5
)

// rates learns what a link carries for each step of signal. It begins with a hunch that the rate is in
// proportion to the signal, and scales that by the links measured at that step or near it.
type rates struct {
	steps [topSignal + 1]struct{ count, scale float64 }
	known [topSignal + 1]float64 // 0 until something is measured
}

func hunch(signal float64) float64 { return assume.FastestLink * (signal + 1) / (topSignal + 1) }

// at is the rate expected at a signal, which may lie between two steps.
func (r *rates) at(signal float64) float64 {
	if r.known[0] == 0 {
		return hunch(signal)
	}
	below := min(int(signal), topSignal-1)
	return r.known[below] + (r.known[below+1]-r.known[below])*(signal-float64(below))
}

func (r *rates) learn(signal, rate float64) {
	step := &r.steps[int(math.Round(signal))]
	step.count = min(step.count+1, rateMemory)
	step.scale += (rate/hunch(signal) - step.scale) / step.count
	for i := range r.known {
		sum, weights := hunchWeight, hunchWeight
		for j, other := range r.steps {
			weight := other.count * math.Pow(nextStep, math.Abs(float64(i-j)))
			sum, weights = sum+weight*other.scale, weights+weight
		}
		r.known[i] = hunch(float64(i)) * sum / weights
	}
}
