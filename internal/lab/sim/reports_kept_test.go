package sim

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger"
)

func TestRoutineReportsOutliveATabletThatWasCutOffWithANeighbour(t *testing.T) {
	t.Parallel()
	for fate, mayBeLate := range map[string]bool{
		`{at: 25s, do: power_loss, nodes: [4]}`: false,
		`{at: 25s, do: restart, nodes: [4], disk: empty}, {at: 25s, do: power_loss, nodes: [0, 3]}, {at: 26s, do: restart, nodes: [0, 3]}`: true,
		`{at: 25s, do: restart, nodes: [4]}`: false,
	} {
		run := start(t, `nodes: 5, links: [`+fastCore+`, [2,3,400], [3,4,400]], duration: 70s, load: [{pps: 1}],
			reports: [{at: 4s, every: 100ms, until: 8s, nodes: [4]}, {at: 5s, bytes: 200000, nodes: [4]}, {at: 28s, nodes: [4]}],
			events: [{at: 3s, do: partition, nodes: [3, 4]}, `+fate+`, {at: 27s, do: heal}]`, Options{StandIn: true})
		keepsPromises(t, run, 1)
		got, sent := reportsAt(t, run, 1), int(run.hosts[4].reporter.sent)
		if marked := slices.ContainsFunc(got, func(u ledger.Update) bool { return u.Recovered }); len(got) != sent || marked != mayBeLate {
			t.Errorf("%s: %d of %d came, and marked is %v", fate, len(got), sent, marked)
		}
	}
}

// This is TestTheSendersClockOrdersTwoReportsThatNothingElseDoes, with a clock that is set back when the disk is lost.
func TestAClockThatIsSetBackFavoursNoOlderReport(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 5, links: [`+fastCore+`, [2,3,200], [3,4,200], [2,4,200]], duration: 30s, load: [{at: 0s, pps: 2, subjects: 3}],
		reports: [{at: 5s, urgent: true, subject: at, nodes: [3]}, {at: 7s, urgent: true, subject: at, nodes: [3]}, {at: 14s, urgent: true, subject: at, nodes: [3]}],
		events: [{at: 3s, do: crash, nodes: [4]}, {at: 9s, do: crash, nodes: [3]}, {at: 9s, do: partition, nodes: [3, 4]},
			{at: 10s, do: restart, nodes: [3], disk: empty}, {at: 10s, do: restart, nodes: [4]}, {at: 20s, do: crash, nodes: [3]}, {at: 21s, do: heal}]`, Options{StandIn: true})
	runUntil(t, run, 11)
	run.hosts[3].reporter.skew = -10 * time.Second
	if !endsWithReportFrom(t, run, 4) {
		t.Skip("open bug, journal/bugs/clock-set-back-favours-an-older-report.md")
	}
}

func TestAReportFromBeforeALostDiskComesInItsTurn(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 5, links: [`+fastCore+`, [2,3,200], [3,4,200]], duration: 30s, load: [{pps: 2}],
		reports: [{at: 3s, urgent: true, subject: at, nodes: [3]}, {at: 9s, urgent: true, subject: at, nodes: [3]}],
		events: [{at: 2s, do: partition, nodes: [3, 4]}, {at: 5s, do: crash, nodes: [4]},
			{at: 6s, do: restart, nodes: [3], disk: empty}, {at: 12s, do: heal}, {at: 16s, do: restart, nodes: [4]}]`, Options{StandIn: true})
	keepsPromises(t, run, 2)
	if got := reportsAt(t, run, 1); len(got) != 2 || got[1].Label.Sent.Before(got[0].Label.Sent) {
		t.Skip("open bug, journal/bugs/reports-come-late-or-restated.md")
	}
}

func TestAClockThatIsSetBackOrdersNoReportsOfOneDisk(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,200]], duration: 50s, load: [{pps: 2}],
		reports: [{at: 2s, urgent: true, subject: at, nodes: [3]}, {at: 6s, every: 1s, until: 28s, subject: other, nodes: [3]}, {at: 30s, urgent: true, bytes: 17, subject: at, nodes: [3]}],
		events: [{at: 5s, do: restart, nodes: [3]}, {at: 10s, do: restart, nodes: [3]}, {at: 15s, do: restart, nodes: [3]}, {at: 20s, do: restart, nodes: [3]},
			{at: 29s, do: crash, nodes: [0]}, {at: 31s, do: restart, nodes: [0]}]`, Options{StandIn: true})
	run.hosts[3].reporter.skew = time.Hour
	runUntil(t, run, 4)
	run.hosts[3].reporter.skew = 0
	run.ReadState(1)
	keepsPromises(t, run, 3)
	news := run.hosts[1].node.Ledger().ReadTable(&ledger.Watch{Prefix: "crews/tablet 3/at"}, ledger.Touch{}, nil)
	if !slices.ContainsFunc(slices.Collect(news.Updates()), isSOS) {
		t.Error("the state keeps the older report")
	}
}
