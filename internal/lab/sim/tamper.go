package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/scenario"
)

// Tamper sees a frame that is about to arrive. It may change or replace m.Frame, or return false to
// lose it. Calls for different receivers may run in parallel.
type Tamper func(m *air.Message) bool

// Tampers applies each in turn.
func Tampers(all ...Tamper) Tamper {
	return func(m *air.Message) bool {
		for _, tamper := range all {
			if !tamper(m) {
				return false
			}
		}
		return true
	}
}

// OneWay loses every frame from one node to another for a time. Beacons still pass both ways.
func OneWay(sender, receiver int, from, to time.Duration) Tamper {
	return func(m *air.Message) bool {
		return int(m.From) != sender || int(m.To) != receiver || m.At < from || m.At >= to
	}
}

// Noise spoils a share of all frames for a time. It flips a bit, cuts the frame short, or puts in its
// place random bytes or an earlier frame, which may be of another link or another life.
func Noise(s *scenario.Scenario, share float64, from, to time.Duration) Tamper {
	const remembered = 64
	heard := make([][remembered][]byte, s.Nodes)
	return func(m *air.Message) bool {
		random := rand.New(rand.NewPCG(s.Seed, scenario.Draw(s.Seed, scenario.ForFaults, uint64(m.From), uint64(m.To), uint64(m.At))))
		earlier := &heard[m.To][random.IntN(remembered)]
		if m.At < from || m.At >= to || random.Float64() >= share || len(m.Frame) == 0 {
			if *earlier == nil || random.IntN(16) == 0 {
				*earlier = slices.Clone(m.Frame)
			}
			return true
		}
		switch random.IntN(4) {
		case 0:
			m.Frame[random.IntN(len(m.Frame))] ^= 1 << random.IntN(8)
		case 1:
			m.Frame = m.Frame[:random.IntN(len(m.Frame))]
		case 2:
			m.Frame = scenario.Payload(nil, s.Seed, random.Uint64(), random.IntN(radio.MaxFrame+1))
		default:
			m.Frame = slices.Clone(*earlier)
		}
		return true
	}
}
