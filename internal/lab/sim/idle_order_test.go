package sim

import (
	"strconv"
	"testing"
)

// Node 3 is emptied, hears an idle post for 6 s, and reports. It has gone when node 4 brings its older report.
func TestARunThatHasHeardAnIdlePostFollowsEveryEarlierOne(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 8; seed++ {
		run := start(t, `seed: `+strconv.Itoa(seed)+`, nodes: 5, links: [`+fastCore+`, [2,3,200], [3,4,200], [2,4,200]], duration: 30s, load: [{at: 0s, pps: 2, subjects: 3}, {at: 4s, pps: 0}],
		reports: [{at: 1s, subject: x, nodes: [3]}, {at: 7500ms, urgent: true, subject: at, nodes: [3]}, {at: 18s, urgent: true, subject: at, nodes: [3]}],
		events: [{at: 6s, do: partition, nodes: [3, 4]}, {at: 6500ms, do: restart, nodes: [3]}, {at: 9s, do: crash, nodes: [4]}, {at: 10s, do: restart, nodes: [3], disk: empty},
			{at: 12s, do: heal}, {at: 20s, do: crash, nodes: [3]}, {at: 21s, do: restart, nodes: [4]}]`, Options{StandIn: true})
		if !endsWithReportFrom(t, run, 18) {
			t.Errorf("seed %d: the state lacks the last report, or the stream does not have each once", seed)
		}
	}
}

// Node 3's second report is accepted. It is then emptied, leaves its third with node 4, which has been away since before that, and stops for good.
func TestTheSendersClockOrdersTwoReportsThatNothingElseDoes(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 5, links: [`+fastCore+`, [2,3,200], [3,4,200], [2,4,200]], duration: 30s, load: [{at: 0s, pps: 2, subjects: 3}],
		reports: [{at: 5s, urgent: true, subject: at, nodes: [3]}, {at: 7s, urgent: true, subject: at, nodes: [3]}, {at: 14s, urgent: true, subject: at, nodes: [3]}],
		events: [{at: 3s, do: crash, nodes: [4]}, {at: 9s, do: crash, nodes: [3]}, {at: 9s, do: partition, nodes: [3, 4]},
			{at: 10s, do: restart, nodes: [3], disk: empty}, {at: 10s, do: restart, nodes: [4]}, {at: 20s, do: crash, nodes: [3]}, {at: 21s, do: heal}]`, Options{StandIn: true})
	if !endsWithReportFrom(t, run, 14) {
		t.Error("the state lacks the last report, or the stream does not have each once")
	}
}
