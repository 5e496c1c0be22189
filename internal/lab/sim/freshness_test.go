package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

func TestANodeIsHeldToWhatItsOwnPostHadAcceptedEvenAfterATakeover(t *testing.T) {
	t.Parallel()
	const old, next = 1, 2
	var f freshness
	for _, highest := range []map[uint64]uint64{{}, {old: 330}, {old: 332, next: 333}, {old: 332, next: 375}} {
		f.note(highest)
	}
	for epoch, wanted := range map[uint64][]uint64{old: {0, 330, 332, 332}, next: {0, 0, 333, 375}} {
		for sample, want := range wanted {
			if got := f.acceptedBy(epoch, sample); got != want {
				t.Errorf("at sample %d a node in epoch %d must have update %d, and is held to %d", sample, epoch, want, got)
			}
		}
	}
}

func TestAnUpdateCountsAgainstThePostThatAcceptedItNotTheOneThatNumberedIt(t *testing.T) {
	t.Parallel()
	// The last updates reach the tablets, and the post is cut off before their receipts can return.
	run := start(t, `nodes: 5, links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [3,4,400]], radio: {latency: 100ms}, duration: 25s,
		load: [{pps: 20}, {at: 10s, pps: 0}], events: [{at: 10.12s, do: partition, nodes: [0]}, {at: 10.5s, do: promote, spare: 1}]`, Options{StandIn: true})
	runUntil(t, run, 20)
	old, next := run.hosts[0].node.Ledger().Epoch(), run.hosts[1].node.Ledger().Epoch()
	if !slices.ContainsFunc(run.recorder.Take().Answers, func(a record.Answer) bool {
		return a.Verdict == record.Acknowledged && a.Post == 1 && a.Term.Nonce == old
	}) {
		t.Fatal("the next post accepted nothing that the old one had numbered")
	}
	if in := run.publisher.acceptedIn; in[next] != run.Accepted() || in[old] >= in[next] {
		t.Errorf("of %d updates, the old post is said to have accepted %d and the next %d", run.Accepted(), in[old], in[next])
	}
	run.publisher.acceptedIn[next]++
	if err := run.RunUntil(24 * time.Second); err == nil || !strings.Contains(err.Error(), "says that it was current") {
		t.Errorf("nodes that lack an accepted update may say that they are current (%v)", err)
	}
}

func TestTheLosingSideOfASplitDoesNotCallItselfCurrent(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 6, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,40], [3,4,400], [3,5,400], [4,5,400]], duration: 25s, load: [{pps: 50}],
		events: [{at: 3s, do: partition, nodes: [3, 4, 5]}, {at: 3s, do: promote, spare: 3}, {at: 20s, do: heal}]`, Options{StandIn: true})
	runUntil(t, run, 24)
	tablet, now := run.Node(1)
	if whole, _ := tablet.Stale(now); tablet.Ledger().Status(now).Post != 3 || whole.Age < 10*time.Second {
		t.Errorf("it says that it had everything %v ago: %+v", whole.Age, tablet.Ledger().Status(now))
	}
}

func TestWithNoForkANodeIsHeldToWhatAnyPostHadAccepted(t *testing.T) {
	t.Parallel()
	run := start(t, triangle+"duration: 20s, load: [{pps: 20}, {at: 5s, pps: 0}]", quick)
	runUntil(t, run, 10)
	successor := run.hosts[0].node.Ledger().Epoch() + 1
	run.publisher.acceptedIn[successor] = run.Accepted() + 1
	if err := run.RunUntil(14 * time.Second); err == nil || !strings.Contains(err.Error(), "says that it was current") {
		t.Errorf("the nodes of a replaced post may say that they are current (%v)", err)
	}
}
