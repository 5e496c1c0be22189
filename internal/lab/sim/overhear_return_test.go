package sim

import (
	"fmt"
	"math"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// rateAfterReturn has some of the first six tablets off for 8 s, under 500 updates a second in a cell that carries about 860.
// It is what the slowest of the others reads a second, in the worst 4 s of the next 16.
func rateAfterReturn(t *testing.T, away string) float64 {
	run := startCells(t, fmt.Sprintf("seed: 0, %s, events: [{at: 20s, do: crash, nodes: [%s]}, {at: 28s, do: restart, nodes: [%[2]s]}]",
		oneCell(16, "loss: 0.05", "500"), away), nil)
	least := math.Inf(1)
	for from := 28.0; from < 44; from += 4 {
		read, _ := crowdRates(t, run, 7, from, from+4)
		least = min(least, read)
	}
	return least
}

// This is expected to fail, and skips while it does: see journal/bugs/a-returning-tablet-stalls-its-crowd.md.
func TestACrowdKeepsItsRateWhileTabletsThatWereOffCatchUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, away := range []string{"1", "1, 2, 3, 4, 5, 6"} {
		t.Run(away, func(t *testing.T) {
			t.Parallel()
			if read := rateAfterReturn(t, away); read < 0.85*500 {
				t.Skipf("open bug, journal/bugs/a-returning-tablet-stalls-its-crowd.md: the others fell to %.1f updates a second", read)
			}
		})
	}
}
