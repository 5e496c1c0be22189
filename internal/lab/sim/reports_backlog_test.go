package sim

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger"
	"tidecast/internal/testkit/longtest"
)

const sosBytes = 17

func isSOS(u ledger.Update) bool { return len(u.Body) == sosBytes }

func TestNeighboursKeepAnSOSBehindAnyBacklog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for backlog, count := range map[string]int{`every: 200ms, bytes: 30000`: 10, `every: 5ms`: 400} {
		run := start(t, `nodes: 5, links: [`+fastCore+`, [2,3,400], [3,4,400]], duration: 200s, load: [{pps: 1}],
			reports: [{at: 4s, until: 6s, `+backlog+`, urgent: true, nodes: [4]}, {at: 7s, urgent: true, bytes: 17, nodes: [4]}],
			events: [{at: 3s, do: partition, nodes: [3, 4]}, {at: 20s, do: power_loss, nodes: [3, 4]}, {at: 21s, do: restart, nodes: [3]}, {at: 21s, do: heal}]`, Options{StandIn: true})
		if err := run.RunUntil(150 * time.Second); err != nil {
			t.Fatal(err)
		}
		if got := reportsAt(t, run, 1); len(got) != count+1 || !slices.ContainsFunc(got, isSOS) {
			t.Errorf("%s: the stream has %d reports", backlog, len(got))
		}
	}
}

func TestShortUrgentReportsPassABacklogOfPicturesInTheirOwnOrder(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,400]], duration: 20s, load: [{pps: 1}],
		reports: [{at: 4s, until: 6s, every: 100ms, bytes: 30000, urgent: true, nodes: [3]}, {at: 7s, until: 8s, every: 200ms, urgent: true, bytes: 17, nodes: [3]}]`, Options{StandIn: true})
	if err := run.RunUntil(12 * time.Second); err != nil {
		t.Fatal(err)
	}
	calls := slices.DeleteFunc(reportsAt(t, run, 1), func(u ledger.Update) bool { return !isSOS(u) })
	if len(calls) != 5 || !slices.IsSortedFunc(calls, func(a, b ledger.Update) int { return a.Label.Sent.Compare(b.Label.Sent) }) {
		t.Errorf("%+v", calls)
	}
}

func TestALongBacklogOfShortUrgentReportsKeepsItsOrder(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, `nodes: 4, links: [`+fastCore+`, [2,3,400]], duration: 200s, load: [{pps: 1}],
		reports: [{at: 1s, until: 7s, every: 10ms, bytes: 700, urgent: true, nodes: [3]}], events: [{at: 0s, do: partition, nodes: [3]}, {at: 10s, do: heal}]`, Options{StandIn: true}), 100)
}
