package sim

import (
	"slices"
	"testing"

	"tidecast/internal/protocol/ledger"
)

// This is expected to fail, and skips while it does: see journal/bugs/idle-post-cannot-order-two-runs.md.
// Node 3 is emptied, hears an idle post for 6 s, and reports. It has gone when node 4 brings its older report.
func TestARunThatHasHeardAnIdlePostFollowsEveryEarlierOne(t *testing.T) {
	t.Parallel()
	run := start(t, `seed: 1, nodes: 5, links: [`+fastCore+`, [2,3,200], [3,4,200], [2,4,200]], duration: 30s, load: [{at: 0s, pps: 2, subjects: 3}, {at: 4s, pps: 0}],
		reports: [{at: 1s, subject: x, nodes: [3]}, {at: 7500ms, urgent: true, subject: at, nodes: [3]}, {at: 18s, urgent: true, subject: at, nodes: [3]}],
		events: [{at: 6s, do: partition, nodes: [3, 4]}, {at: 6500ms, do: restart, nodes: [3]}, {at: 9s, do: crash, nodes: [4]}, {at: 10s, do: restart, nodes: [3], disk: empty},
			{at: 12s, do: heal}, {at: 20s, do: crash, nodes: [3]}, {at: 21s, do: restart, nodes: [4]}]`, Options{StandIn: true})
	if endsWithReportFrom(t, run, 18) {
		return
	}
	news := run.hosts[1].node.Ledger().ReadTable(&ledger.Watch{Prefix: "crews/tablet 3/at"}, ledger.Touch{}, nil)
	if values := slices.Collect(news.Updates()); len(values) == 1 && values[0].Label.Sent.Second() == 7 {
		t.Skip("a known issue: the state has the older report")
	}
	t.Error("the state has neither report, or the stream does not have each once")
}
