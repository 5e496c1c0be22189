package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

const triangle = "nodes: 3, links: [[0,1,400], [0,2,400], [1,2,400]], "

var quick = Options{StandIn: true}

// gained runs on to that time, and returns how many updates a node's application received meanwhile.
func gained(t *testing.T, run *Sim, node int, until float64) uint64 {
	t.Helper()
	before := run.Cursor(node).Seq
	runUntil(t, run, until)
	return run.Cursor(node).Seq - before
}

func TestAllHoldersLosePowerJustAfterAnAcknowledgement(t *testing.T) {
	t.Parallel()
	const lone = triangle + "duration: 4s, load: [{at: 3s, pps: 1}], "
	for seed := range 5 {
		text := fmt.Sprintf("%sseed: %d, ", lone, seed)
		acknowledged := finish(t, start(t, text, quick)).Accepted[0].At
		// The post stays down, so the tablets must have both the update and its mark.
		run := start(t, fmt.Sprintf("%sevents: [{at: %v, do: power_loss, nodes: [0, 1, 2]}, {at: 5s, do: restart, nodes: [1, 2]}]",
			text, acknowledged+1), quick)
		if keepsPromises(t, run, 1); run.Accepted() != 1 {
			t.Errorf("seed %d: the power went before the acknowledgement", seed)
		}
	}
}

func TestAReaderAheadOfItsNodeWaitsAndSkipsNothing(t *testing.T) {
	t.Parallel()
	run := start(t, ring+`duration: 12s, load: [{pps: 100}], events: [
		{at: 2s, do: snapshot, nodes: [2]}, {at: 6s, do: restart, nodes: [2], disk: old}]`, quick)
	runUntil(t, run, 6)
	requireReaderAhead(t, run, 2)
	keepsPromises(t, run, 1100)
}

func TestFramesOfAnOldLifeAfterAQuickRestart(t *testing.T) {
	t.Parallel()
	var old []air.Message
	run := start(t, ring+"duration: 12s, load: [{pps: 50}], events: [{at: 4s, do: restart, nodes: [1]}]", Options{
		Workers: 1,
		Tamper: func(m *air.Message) bool {
			if m.At < 4*time.Second && (m.From == 1 || m.To == 1) {
				old = append(old, air.Message{From: m.From, To: m.To, Frame: slices.Clone(m.Frame)})
			}
			return true
		},
	})
	for tenths := 40; tenths < 80; tenths += 2 {
		runUntil(t, run, float64(tenths)/10)
		for _, m := range old {
			run.Inject(int(m.From), int(m.To), m.Frame)
		}
	}
	if run.Cursor(1).Seq < 350 {
		t.Errorf("node 1 has only %d updates, 4 s after its restart", run.Cursor(1).Seq)
	}
	keepsPromises(t, run, 590)
}

func TestLongCatchUpOverOneSlowLinkKeepsTheLink(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 4, links: [[0,1,400], [0,2,400], [1,2,400]], duration: 15s, load: [{pps: 200}],
		events: [{at: 15s, do: link, a: 2, b: 3, pps: 40}]`, quick)
	runUntil(t, run, 25)
	if got := gained(t, run, 3, 75); got < 50*34 {
		t.Errorf("%d updates in 50 s is under 85%% of the link", got)
	}
	records := finish(t, run)
	if slices.ContainsFunc(records.Holds, func(h record.Hold) bool { return h.B == 3 && !h.Up }) {
		t.Error("the slow link was let go")
	}
	if run.Cursor(3).Seq != run.Accepted() || run.Accepted() < 2900 {
		t.Errorf("node 3 ends with %d of %d", run.Cursor(3).Seq, run.Accepted())
	}
}

func TestALinkThatWorksOneWayOnly(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, pair := range [][2]int{{0, 1}, {1, 0}, {1, 2}} {
		run := start(t, ring+"duration: 20s, load: [{pps: 100}]",
			Options{StandIn: true, Tamper: OneWay(pair[0], pair[1], 4*time.Second, scenario.Never)})
		keepsPromises(t, run, 1900)
	}
}

func TestANodeWakesFromALongPause(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for node := range 2 {
		run := start(t, ring+fmt.Sprintf(`duration: 330s, load: [{pps: max}, {at: 4s, pps: 2}, {at: 305s, pps: 100}],
			events: [{at: 3900ms, do: pause, nodes: [%d]}, {at: 300s, do: resume, nodes: [%[1]d]}]`, node), quick)
		runUntil(t, run, 320)
		if got := gained(t, run, node, 330); got < 950 {
			t.Errorf("node %d got %d updates in 10 s, once awake", node, got)
		}
		keepsPromises(t, run, 3000)
	}
}

func TestAFrozenReaderHoldsNobodyUpAndCostsNoMemory(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 3, links: [[0,1,400], [1,2,400]], duration: 615s, load: [{pps: 5}], events: [{at: 605s, do: heal}]", Options{})
	runUntil(t, run, 5)
	run.FreezeReader(1, true)
	// The reader misses 3 MB. Caches fill in the first minute; after that a block of 79 KB may come or go.
	var warm [3]int
	for at := time.Minute; at <= 10*time.Minute; at += time.Minute {
		run.schedule(Action{At: at, Do: func(*Sim) {
			for node := range warm {
				size := footprint(run, node)
				if warm[node] = cmp.Or(warm[node], size); size > warm[node]+100_000 {
					t.Errorf("node %d has grown from %d to %d bytes by %v", node, warm[node], size, run.Now())
				}
			}
		}})
	}
	if got := gained(t, run, 2, 605); got < 2990 || run.Cursor(1).Seq > 25 {
		t.Errorf("the node beyond got %d updates, and the frozen reader has %d", got, run.Cursor(1).Seq)
	}
	run.FreezeReader(1, false)
	keepsPromises(t, run, 3070)
}

func TestTheStreamGoesIdleAndStartsAgain(t *testing.T) {
	t.Parallel()
	run := start(t, ring+"duration: 125s, load: [{pps: max}, {at: 4s, pps: 0}, {at: 120s, pps: 300}], events: [{at: 120s, do: heal}]", quick)
	runUntil(t, run, 120)
	if got := gained(t, run, 2, 124); got < 3*300 {
		t.Errorf("%d updates in the first 4 s after the lull", got)
	}
	keepsPromises(t, run, 2000)
}

func TestLinksChangeWhileThePostHoldsBack(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 6, links: [[0,1,400], [0,2,400], [1,3,80], [2,4,80], [3,5,400], [4,5,400], [3,4,400]],
		duration: 40s, load: [{pps: max}], events: [
		{at: 6s, do: link, a: 1, b: 3, pps: 0}, {at: 8s, do: link, a: 2, b: 4, pps: 0}, {at: 9s, do: link, a: 1, b: 4, pps: 80},
		{at: 10s, do: churn, for: 8s, share: 0.3}, {at: 14s, do: crash, nodes: [5]},
		{at: 18s, do: link, a: 1, b: 4, pps: 80}, {at: 18s, do: link, a: 2, b: 3, pps: 80}]`, quick)
	runUntil(t, run, 5)
	if node, now := run.Node(0); !node.Status(now).HoldingBack {
		t.Error("the post is not holding back")
	}
	runUntil(t, run, 30)
	if got := gained(t, run, 4, 40); got < 1360 {
		t.Errorf("%d updates in 10 s is under 85%% of the cut", got)
	}
	keepsPromises(t, run, 2000)
}

func TestGarbageReplaysAndAnotherSitesFramesChangeNothing(t *testing.T) {
	t.Parallel()
	const text = ring + "duration: 6s, load: [{pps: 40}], seed: "
	overhear := func(seed string) (frames []air.Message, records *record.Run) {
		records = finish(t, start(t, text+seed, Options{Workers: 1, Tamper: func(m *air.Message) bool {
			frames = append(frames, air.Message{At: m.At, From: m.From, To: m.To, Frame: slices.Clone(m.Frame)})
			return true
		}}))
		return frames, records
	}
	own, quiet := overhear("1")
	foreign, _ := overhear("2")

	run := start(t, text+"1", Options{})
	for second := 2; second < 6; second++ {
		runUntil(t, run, float64(second))
		for i, m := range slices.Concat(own, foreign) {
			if m.At >= run.Now() {
				continue
			}
			run.Inject(int(m.From), int(m.To), m.Frame)
			run.Inject(int(m.To), int(m.From), m.Frame)
			run.Inject(99, int(m.To), m.Frame)
			run.Inject(int(m.From), int(m.To), scenario.Payload(bytes.Clone(m.Frame[:i%8]), 0, uint64(i), i%1300))
		}
	}
	if noisy := finish(t, run); !slices.Equal(noisy.Holds, quiet.Holds) || len(noisy.Accepted) != 240 || len(noisy.Contents) != 240 || run.Cursor(2).Seq != 240 {
		t.Errorf("links %v, want %v; %d updates accepted", noisy.Holds, quiet.Holds, len(noisy.Accepted))
	}
}

func TestATabletOfAnotherSiteGetsAndDisturbsNothing(t *testing.T) {
	t.Parallel()
	run := start(t, ring+"duration: 8s, load: [{pps: 40}], events: [{at: 100ms, do: restart, nodes: [2], disk: empty}]", Options{})
	strangers, err := site.Generate(run.scenario.Random(scenario.ForKeys, 1), []string{"post", "one", "two"})
	if err != nil {
		t.Fatal(err)
	}
	run.hosts[2].identity = strangers[2]
	runUntil(t, run, 10)
	if run.Cursor(2).Seq != 0 || run.Cursor(3).Seq != 320 {
		t.Errorf("the stranger has %d updates, and its neighbour %d", run.Cursor(2).Seq, run.Cursor(3).Seq)
	}
}

func TestAFullTabletRelaysDeliversAndMends(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 5, links: [[0,1,400], [0,2,400], [2,3,400], [3,4,400]], duration: 25s, load: [{pps: 100}],
		events: [{at: 35s, do: power_loss, nodes: [3]}, {at: 35s, do: partition, nodes: [3]}, {at: 35s, do: restart, nodes: [3]}]`, Options{})
	runUntil(t, run, 4)
	run.FillDisk(3, true)
	runUntil(t, run, 20)
	if node, _ := run.Node(3); run.Cursor(3).Seq < 1900 || run.Cursor(4).Seq < 1900 || node.Ledger().Status(run.Now()).DiskTrouble == "" {
		t.Errorf("the full tablet has %d updates and the one beyond it %d, or it does not say it is full", run.Cursor(3).Seq, run.Cursor(4).Seq)
	}
	run.FillDisk(3, false)
	runUntil(t, run, 36)
	if node, _ := run.Node(3); node.Ledger().Delivered() != 2500 {
		t.Errorf("once mended its disk holds %d updates", node.Ledger().Delivered())
	}
	keepsPromises(t, run, 2500)
}

func TestBadDisksGiveNoAcknowledgement(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, spoil := range map[string]func(run *Sim, node int, bad bool){
		"full": (*Sim).FillDisk,
		"failing syncs": func(run *Sim, node int, bad bool) {
			run.FailDisk(node, func(op vfs.Op, _ string) error {
				if bad && op == vfs.OpSync {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		for node := range 2 {
			run := start(t, triangle+"duration: 25s, load: [{pps: 50}]", Options{})
			runUntil(t, run, 4)
			spoil(run, node, true)
			runUntil(t, run, 6)
			before := run.Accepted()
			if runUntil(t, run, 10); run.Accepted() != before {
				t.Errorf("%s at node %d: %d more were accepted on two disks", name, node, run.Accepted()-before)
			}
			spoil(run, node, false)
			keepsPromises(t, run, 1240)
		}
	}
}

// The far tablets sync nothing before the partition, and the branch takes over a minute to reach them.
// Payloads are real, since many short pieces of a branch would share a frame. The spare may wait
// 10 s for packets that its side has only heard of, so the partition lasts that much longer.
func TestALongStrandedBranchComesAgainInTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, `nodes: 6, duration: 100s, load: [{pps: 300}],
		links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400], [3,4,400], [3,5,400], [4,5,400]],
		events: [{at: 2s, do: partition, nodes: [0, 1, 2]}, {at: 80s, do: promote, spare: 5}, {at: 98s, do: heal}]`, Options{}), 26_000)
}

func requireReaderAhead(t *testing.T, run *Sim, id int) {
	t.Helper()
	if node, _ := run.Node(id); node.Ledger().Delivered() >= run.Cursor(id).Seq {
		t.Fatal("the reader is not ahead of its node")
	}
}
