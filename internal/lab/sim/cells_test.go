package sim

import (
	"reflect"
	"testing"

	"tidecast/internal/lab/check"
	"tidecast/internal/testkit/longtest"
)

// twoShelters has a satellite hop to one cell, and an ordinary link from that to another.
const twoShelters = `nodes: 10, duration: 82s, load: [{pps: 20}], links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [2, 3, 300, 280ms, 20ms], [6, 7, 400]],
	cells: [{nodes: [3, 4, 5, 6], pps: 600, group: {pps: 250}}, {nodes: [7, 8, 9], pps: 900}]`

func TestCellsBeyondASatelliteHopAreJudgedTheSameWithAnyWorkers(t *testing.T) {
	longtest.Middling(t)
	t.Parallel()
	var first *check.Result
	for _, workers := range []int{1, 3} {
		run := start(t, twoShelters, Options{StandIn: true, Workers: workers})
		result := keepsPromises(t, run, 1600)
		if s := result.Settled; s.CutPPS != 200 || s.GroupPPS != 250 || s.FloorS < 0.28 || s.P99S < s.FloorS || run.ChannelTraffic().Offered < 5*1600 {
			t.Errorf("with %+v on the channels:\n%s", run.ChannelTraffic(), result.Summary())
		}
		if first == nil {
			first = result
		} else if !reflect.DeepEqual(result, first) {
			t.Errorf("with %d workers:\n%s\nWith one:\n%s", workers, result.Summary(), first.Summary())
		}
	}
}
