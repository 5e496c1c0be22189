package campaign

import (
	"math/rand/v2"
	"time"

	"tidecast/internal/lab/scenario"
)

// drawHarshRadio keeps the stalls that stop a radio to a few percent of the time, since the checker's cut makes no allowance for them.
func drawHarshRadio(s *scenario.Scenario) {
	const ms = time.Millisecond
	d, r := &drawing{Rand: rand.New(s.Random(scenario.ForStalls))}, &s.Radio
	switch d.IntN(4) {
	case 0:
		r.Loss, r.Fade = max(r.Loss, 0.03), d.between(20*ms, 150*ms)
	case 1:
		r.Stall, r.StallEvery = d.between(10*ms, 100*ms), d.between(50*ms, time.Second)
	case 2:
		r.Stall, r.StallEvery = d.between(100*ms, 900*ms), d.between(4*time.Second, 15*time.Second)
	default:
		r.Stall, r.StallDrains = d.between(50*ms, 500*ms), true
		r.StallEvery = 20 * r.Stall
	}
}
