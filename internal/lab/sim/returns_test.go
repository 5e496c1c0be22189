package sim

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

// Both of the tablet's links are slower than the stream, so the scheduler could fill them at any pace.
func TestACeilingFreesFramesForHistoryOnLinksThatThin(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 5, duration: 150s, load: [{pps: max}], radio: {jitter: 2ms},
		links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [1,4,100], [2,4,60]],
		events: [{at: 30s, do: crash, nodes: [4]}, {at: 55s, do: restart, nodes: [4]}]`, quick)
	runUntil(t, run, 55)
	run.ReadLatest(4, true)
	if read, accepted := pace(t, run, 4, 125, 150); read == 0 || accepted < 0.85*160 {
		t.Error("each ceiling lowered the next")
	}
}
