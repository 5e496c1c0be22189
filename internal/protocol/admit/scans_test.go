package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/wire"
)

func TestAPeerIsGoneAsSoonAsTheRadioCanTell(t *testing.T) {
	for loss, within := range map[float64]int{0: 3, 0.01: 5, 0.1: 9, 0.3: longestGap} {
		g, random, second := NewGauge(0, 5, 1), rand.New(rand.NewPCG(1, 2)), 0
		scan := func(peers int) (changed uint64) {
			second++
			g.Heard(time.Duration(second)*time.Second, 0, &wire.Pulse{Stamp: stamps(float64(second))}, false)
			var inReach []radio.Sighting
			for peer := range peers {
				if second == 1 || random.Float64() >= loss {
					inReach = append(inReach, radio.Sighting{Peer: radio.Addr(peer), Signal: 3 + random.IntN(3)})
				}
			}
			g.Scanned(inReach)
			return g.Pulse.Changed
		}
		start := scan(4)
		for range 20_000 {
			if scan(4) != start {
				t.Fatalf("losing %v of its sightings, it saw a change at %d s on a still site", loss, second)
			}
		}
		for range within - 1 {
			scan(3)
		}
		if scan(3) == start {
			t.Errorf("losing %v of its sightings, it had not missed a peer after %d scans", loss, within)
		}
	}
}

func TestARestartIsAChangeEvenWithNoBacklog(t *testing.T) {
	g := NewGauge(0, 5, 1)
	g.Update(time.Second, Own{})
	g.Heard(2*time.Second, 0, &wire.Pulse{Stamp: stamps(100)}, false)
	g.Update(2*time.Second, Own{})
	if at := SecondsBetween(0, g.Pulse.Changed); at < 97.9 || at > 98.1 {
		t.Errorf("a tablet that started at 98 s dated the change at %.1f s", at)
	}
}

func TestNoiseDoesNotMakeAnOldShiftOfSignalANewChange(t *testing.T) {
	for seed := range uint64(50) {
		g, random, signal := NewGauge(0, 5, 1), rand.New(rand.NewPCG(seed, 2)), 5
		for second := 1; second < 200; second++ {
			const lastChurn = 20
			if second <= lastChurn {
				signal = random.IntN(8)
			}
			noise := 0
			if random.Float64() < 0.1 {
				noise = 2*random.IntN(2) - 1
			}
			g.Heard(time.Duration(second)*time.Second, 0, &wire.Pulse{Stamp: stamps(float64(second))}, false)
			g.Scanned([]radio.Sighting{{Peer: 1, Signal: signal + noise}})
			if at := SecondsBetween(0, g.Pulse.Changed); at > lastChurn+0.1 {
				t.Fatalf("seed %d: the signal last shifted by %d s, and a change is dated %.0f s", seed, lastChurn, at)
			}
		}
	}
}
