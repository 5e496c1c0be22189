package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestAReaderAheadOfItsNodeAfterAPowerCutWaitsAndSkipsNothing(t *testing.T) {
	t.Parallel()
	// Node 4 is no witness, so it delivers what it has not synced. It comes back out of reach.
	run := start(t, tail+`duration: 12s, load: [{pps: 100}], events: [{at: 6s, do: power_loss, nodes: [4]},
		{at: 6s, do: partition, nodes: [4]}, {at: 6s, do: restart, nodes: [4]}, {at: 9s, do: heal}]`, quick)
	runUntil(t, run, 7)
	requireReaderAhead(t, run, 4)
	keepsPromises(t, run, 1100)
}

func TestEightHundredNodesStartInTheSameInstantAndAgainAfterAPowerCut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	all := "0"
	for node := 1; node < 800; node++ {
		all += fmt.Sprint(",", node)
	}
	run := start(t, fmt.Sprintf(`nodes: 800, layout: {kind: even}, duration: 6s, load: [{pps: 2}],
		events: [{at: 3s, do: power_loss, nodes: [%s]}, {at: 3s, do: restart, nodes: [%[1]s]}]`, all), quick)
	runUntil(t, run, 2.9)
	if least := lowestCursor(run); least == 0 {
		t.Error("a tablet has nothing 2.9 s after the start")
	}
	keepsPromises(t, run, 11)
}

// The 60,000 updates that it misses all come at the end of the hour, which keeps the run short.
func TestATabletBackAfterAnHourCatchesUpInFlatMemory(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const back = 3600
	run := start(t, tail+`duration: 3780s, load: [{pps: 0}, {at: 3400s, pps: 300}, {at: 3600s, pps: 100}],
		events: [{at: 1s, do: crash, nodes: [4]}, {at: 1h, do: restart, nodes: [4]}]`, quick)
	var warm [5]int
	for at := back + 30; at <= back+170; at += 10 {
		run.schedule(Action{At: time.Duration(at) * time.Second, Do: func(*Sim) {
			for node := range warm {
				size := footprint(run, node)
				if warm[node] = cmp.Or(warm[node], size); size > warm[node]*5/4 {
					t.Errorf("node %d has grown from %d to %d bytes by %v", node, warm[node], size, run.Now())
				}
			}
		}})
	}
	if result := keepsPromises(t, run, 77_000); result.Settled.CatchingUp != 1 {
		t.Errorf("%d tablets were judged as catching up", result.Settled.CatchingUp)
	}
}
