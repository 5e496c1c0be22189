package sim

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestASpareStandsInWhileThePostsDiskIsFull(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 5, links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [2,3,400], [3,4,400], [1,4,400]], spares: [4],
		duration: 90s, load: [{pps: 50}]`, quick)
	expectPost := func(seconds float64, post int) {
		t.Helper()
		runUntil(t, run, seconds)
		if node, now := run.Node(post); !node.Ledger().Status(now).Sure || !node.Ledger().Leads() || gained(t, run, 2, seconds+2) == 0 {
			t.Fatalf("at %v s, node %d is %+v", seconds, post, node.Ledger().Status(now))
		}
	}
	runUntil(t, run, 5)
	run.FillDisk(0, true)
	expectPost(35, 4)
	expectPost(55, 4)
	run.FillDisk(0, false)
	expectPost(80, 0)
}
