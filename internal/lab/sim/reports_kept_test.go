package sim

import (
	"slices"
	"testing"

	"tidecast/internal/protocol/ledger"
)

func TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour(t *testing.T) {
	t.Parallel()
	for fate, byKeeper := range map[string]bool{
		`{at: 25s, do: power_loss, nodes: [4]}`: true,
		`{at: 25s, do: restart, nodes: [4], disk: empty}, {at: 25s, do: power_loss, nodes: [0, 3]}, {at: 26s, do: restart, nodes: [0, 3]}`: true,
		`{at: 25s, do: restart, nodes: [4]}`: false,
	} {
		run := start(t, `nodes: 5, links: [`+fastCore+`, [2,3,400], [3,4,400]], duration: 70s, load: [{pps: 1}],
			reports: [{at: 4s, every: 100ms, until: 8s, nodes: [4]}, {at: 5s, bytes: 200000, nodes: [4]}, {at: 28s, nodes: [4]}],
			events: [{at: 3s, do: partition, nodes: [3, 4]}, `+fate+`, {at: 27s, do: heal}]`, Options{StandIn: true})
		keepsPromises(t, run, 1)
		got := reportsAt(t, run, 1)
		if marked := slices.ContainsFunc(got, func(u ledger.Update) bool { return u.Recovered }); len(got) != 42 || marked != byKeeper {
			t.Errorf("%s: %d of 42 came, and marked is %v", fate, len(got), marked)
		}
	}
}
