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

func TestABacklogOfShortUrgentReportsDoesNotHoldAnSOSForLong(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 3, links: [`+fastCore+`], duration: 200s, load: [{pps: 1}],
		reports: [{at: 1s, until: 13s, every: 20ms, bytes: 700, urgent: true, nodes: [2]}, {at: 14s, urgent: true, bytes: 17, nodes: [2]}]`, Options{StandIn: true})
	runUntil(t, run, 29)
	if got := reportsAt(t, run, 1); len(got) != 601 || !isSOS(got[600]) {
		t.Errorf("the stream has %d reports", len(got))
	}
}

func TestAKeptSOSDoesNotWaitForAReportThatIsPublished(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 5, links: [`+fastCore+`, [2,3,40], [3,4,40]], duration: 60s, load: [{pps: 1}],
		reports: [{at: 4s, urgent: true, nodes: [4]}, {at: 12s, urgent: true, bytes: 2000, nodes: [4]}],
		events: [{at: 3s, do: partition, nodes: [3, 4]}, {at: 8s, do: restart, nodes: [4]}, {at: 16s, do: power_loss, nodes: [4]}, {at: 17s, do: heal}]`, Options{StandIn: true})
	runUntil(t, run, 30)
	if got := reportsAt(t, run, 1); len(got) != 2 {
		t.Errorf("the stream has %d reports", len(got))
	}
}
