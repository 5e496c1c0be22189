package air

import (
	"math"
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.1*want {
		t.Errorf("%s is %.4f, want %.4f", what, got, want)
	}
}

func TestBurstsKeepTheShareOfLosses(t *testing.T) {
	const frames = 400_000
	for burst, wantRun := range map[float64]float64{1: 1 / 0.95, 4: 4, 20: 20} {
		_, a, _ := linkedPair(t, "seed: 1")
		var q queue
		q.tune(100, 0.05, burst)
		lost, runs := 0.0, 0.0
		for range frames {
			if was := q.inRun; q.loses(a.random.Uint64() >> 32) {
				if lost++; !was {
					runs++
				}
			}
		}
		near(t, "the share lost", lost/frames, 0.05)
		near(t, "a run of losses", lost/runs, wantRun)
	}
}

// signals counts a node's sightings by their signal.
type signals struct {
	radio.Listener
	seen map[int]float64
}

func (s signals) Scan(_ time.Duration, inReach []radio.Sighting) {
	for _, sighting := range inReach {
		s.seen[sighting.Signal]++
	}
}

func TestScansAreAsNoisyAsTheRadioSays(t *testing.T) {
	const scans = 20_000
	for keys, want := range map[string]map[int]float64{
		"signal_noise: 0.2, scan_loss: 0.5": {2: 0.05, 3: 0.4, 4: 0.05},
		"signal: false, signal_noise: 0.2":  {radio.NoSignal: 1},
	} {
		r := newRig(t, "nodes: 2, links: [[0, 1, 200]], radio: {"+keys+"}")
		heard := signals{seen: map[int]float64{}}
		r.nodes[0].Start(heard)
		scanner := Scanner{Beacon: func(int) ([]byte, bool) { return nil, true }}
		for range scans {
			r.now += ScanEvery
			scanner.Scan(r.nodes[0].End)
		}
		for signal, count := range heard.seen {
			near(t, keys, count/scans, want[signal])
		}
		if len(heard.seen) != len(want) {
			t.Errorf("%s: saw %v", keys, heard.seen)
		}
	}
}
