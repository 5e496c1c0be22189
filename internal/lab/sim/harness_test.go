package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/record"
)

// These hold the simulator's own allowances to their limits, so that they cannot excuse a node.

func failing(which vfs.Op, err error) vfs.Fault {
	return func(op vfs.Op, _ string) error {
		if op == which {
			return err
		}
		return nil
	}
}

func TestASplitUpdateThatIsWrittenAndNotSyncedIsNoEvidence(t *testing.T) {
	t.Parallel()
	run := start(t, triangle+"duration: 20s, load: [{pps: 4, bytes: 20000}]", quick)
	const from, to = 4*time.Second + 20*time.Millisecond, 8 * time.Second // from the middle of an update
	runUntil(t, run, from.Seconds())
	run.FailDisk(1, failing(vfs.OpSync, vfs.ErrWritesLost))
	runUntil(t, run, to.Seconds())
	run.FailDisk(1, nil)
	syncs := finish(t, run).Syncs
	between := func(from, to time.Duration) bool {
		return slices.ContainsFunc(syncs, func(s record.Sync) bool { return s.Node == 1 && from < s.At && s.At < to })
	}
	if !between(0, from) || between(from, to) || !between(to, run.Now()) {
		t.Errorf("node 1 should be evidence just while its syncs work: %v", syncs)
	}
}

func TestANodeStartsOnADeadDiskAndNoRefusalIsExcused(t *testing.T) {
	t.Parallel()
	const text = triangle + "duration: 12s, load: [{pps: 20}], events: [{at: 3s, do: restart, nodes: [1], disk: kept}]"
	spoilt := func(err error) *Sim {
		run := start(t, text, quick)
		runUntil(t, run, 2.999)
		run.FailDisk(1, func(vfs.Op, string) error { return err })
		return run
	}
	if spoilt(syscall.EACCES).RunUntil(4*time.Second) == nil {
		t.Error("a node that would not start was excused")
	}
	run := spoilt(syscall.EIO)
	if runUntil(t, run, 5); !run.hosts[1].running() {
		t.Fatal("the node did not start on a dead disk")
	}
	run.FailDisk(1, nil)
	keepsPromises(t, run, 240)
}

func TestAPromotionThatStandsNeedsNoRepeatAfterAPowerCut(t *testing.T) {
	t.Parallel()
	run := start(t, ring+`duration: 90s, load: [{pps: 2}], events: [
		{at: 3s, do: crash, nodes: [0]}, {at: 3s, do: partition, nodes: [1]}, {at: 4s, do: promote, spare: 1},
		{at: 70s, do: power_loss, nodes: [1]}, {at: 71s, do: restart, nodes: [1]}, {at: 72s, do: heal}]`, quick)
	if runUntil(t, run, 71); run.hosts[1].promoting {
		t.Error("the operator gave the word again")
	}
	keepsPromises(t, run, 180)
}

func TestAPromotionOutlastsTheSparesTroubles(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]string{
		"down":   "{at: 3s, do: crash, nodes: [1]}, {at: 6s, do: restart, nodes: [1]}",
		"dies":   "{at: 5s, do: power_loss, nodes: [1]}, {at: 6s, do: restart, nodes: [1]}",
		"paused": "{at: 5s, do: pause, nodes: [1]}, {at: 20s, do: resume, nodes: [1]}", // and is not told twice
	} {
		t.Run(name, func(t *testing.T) {
			keepsPromises(t, start(t, ring+`duration: 35s, load: [{pps: 10}],
				events: [{at: 3s, do: crash, nodes: [0]}, {at: 4s, do: promote, spare: 1}, `+trouble+"]", quick), 350)
		})
	}
}

func TestAnUpdateIsHeldIfItsPacketsSurviveOnDifferentDisks(t *testing.T) {
	t.Parallel()
	run := start(t, triangle+"duration: 20s, load: [{pps: 4, bytes: 20000}, {at: 2s, pps: 0}]", quick)
	runUntil(t, run, 15)
	for node := range 3 {
		if err := run.Rot(node, uint64(5+node)); err != nil {
			t.Fatal(err)
		}
		if _, broken := run.hosts[node].readable(); len(broken) == 0 {
			t.Fatalf("node %d can read everything by itself", node)
		}
	}
	run.surveyDisks()
	if copies := run.recorder.Take().Copies; !slices.ContainsFunc(copies, func(c record.Copy) bool { return c.Fate == record.Held && c.First == 1 }) {
		t.Errorf("the first update is not held: %v", copies)
	}
}
