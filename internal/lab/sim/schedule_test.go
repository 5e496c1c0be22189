package sim

import (
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// farCut is a fast chain around the post and another beyond it, joined at both ends by links of 60 and 40.
const farCut = `nodes: 10, radio: {loss: 0.01, jitter: 2ms},
	links: [[0,1,400], [0,2,400], [1,3,400], [2,4,400], [3,5,60], [4,9,40], [5,6,400], [6,7,400], [7,8,400], [8,9,400]], `

// tail has node 3 as the only way to node 4.
const tail = "nodes: 5, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400], [3,4,400]], "

func TestFarApartLinksOfACutCarryDifferentData(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	settled := keepsPromises(t, start(t, farCut+"duration: 85s, load: [{pps: max}]", quick), 7000).Settled
	if settled.Share < 0.93 {
		t.Errorf("the worst tablet got %.3f of the cut; its best link is 0.6", settled.Share)
	}
}

func TestALoadThatLeapsPastTheCutKeepsEveryPromise(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, `nodes: 5, links: [[0,1,400], [0,2,400], [1,3,100], [2,4,60], [3,4,400]],
		duration: 100s, load: [{pps: 100}, {at: 65s, pps: max}]`, quick), 11_000)
}

func TestLinksWithRoomCarryEachPacketOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	result := keepsPromises(t, start(t, "nodes: 16, layout: {kind: grid, pps: 800}, duration: 30s, load: [{pps: 100}]", quick), 2900)
	if *result.WastedDataShare > 0.1 {
		t.Errorf("%.2f of the data frames taught nothing", *result.WastedDataShare)
	}
}

func TestAWipedTabletOnTheOnlyBridgeRelaysWhileItRefills(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, tail+`duration: 100s, load: [{pps: 300}],
		events: [{at: 80s, do: crash, nodes: [3]}, {at: 80.5s, do: restart, nodes: [3], disk: empty}]`, quick)
	var far []uint64
	for second := 85.0; second < 95; second++ {
		runUntil(t, run, second)
		accepted := run.Accepted()
		far = append(far, run.Cursor(4).Seq)
		if runUntil(t, run, second+1); run.Cursor(4).Seq < accepted-300 {
			t.Errorf("at %v s the tablet beyond the bridge had %d of %d updates", second+1, run.Cursor(4).Seq, accepted)
		}
	}
	// Keeping up is not enough, since a post that halts for the refill is easy to keep up with.
	if early, late := far[5]-far[0], run.Cursor(4).Seq-far[5]; min(early, late) < 1250 {
		t.Errorf("the tablet beyond the bridge got %d and %d updates in 5 s, of 1,500 offered", early, late)
	}
	if node, now := run.Node(3); !node.Status(now).CatchingUp && node.Ledger().Status(now).Lacking == 0 {
		t.Fatal("the bridge has refilled already, so the test shows nothing")
	}
	keepsPromises(t, run, 25_000)
}

func TestALongCatchUpNeitherStallsOthersNorStarves(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	result := keepsPromises(t, start(t, tail+`duration: 160s, load: [{pps: max}],
		events: [{at: 1s, do: crash, nodes: [4]}, {at: 70s, do: restart, nodes: [4]}]`, quick), 50_000)
	if result.Settled.CatchingUp != 1 {
		t.Errorf("%d tablets were judged as catching up", result.Settled.CatchingUp)
	}
}

func TestAStragglerSetsThePaceUnlessItMayFallBehind(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const straggler = "nodes: 4, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,40]], duration: 60s, load: [{pps: 300}]"
	for _, c := range []struct{ minRate, least, most float64 }{{0, 34, 44}, {100, 290, 400}} {
		run := start(t, straggler, Options{StandIn: true, MinRate: c.minRate})
		runUntil(t, run, 40)
		slowBefore := run.Cursor(3).Seq
		if rate := float64(gained(t, run, 1, 55)) / 15; rate < c.least || rate > c.most {
			t.Errorf("with a least rate of %v, the others got %.0f a second", c.minRate, rate)
		}
		if rate := float64(run.Cursor(3).Seq-slowBefore) / 15; rate < 34 {
			t.Errorf("with a least rate of %v, the straggler got %.0f a second", c.minRate, rate)
		}
		if post, now := run.Node(0); c.minRate == 0 && post.Status(now).Slowest != 3 {
			t.Errorf("the post blames tablet %d", post.Status(now).Slowest)
		}
	}
}

func TestTheLagOfADeadTabletExpiresInACycle(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 5, links: [[0,1,400], [1,2,400], [2,3,400], [3,1,400], [3,4,400]], duration: 30s,
		load: [{pps: 300}, {at: 6s, pps: 0}], events: [{at: 3s, do: link, a: 3, b: 4, pps: 40}, {at: 6s, do: crash, nodes: [4]}]`, quick)
	lagAt := func(seconds float64) time.Duration {
		runUntil(t, run, seconds)
		post, now := run.Node(0)
		return post.Status(now).WorstLag
	}
	if before, after := lagAt(5.9), lagAt(20); before < time.Second || after != 0 {
		t.Errorf("the worst lag was %v while the tablet lived, and %v long after", before, after)
	}
}

func TestAnIdleLinkIsNearlySilent(t *testing.T) {
	t.Parallel()
	run := start(t, triangle+"duration: 40s, load: [{pps: 100}, {at: 3s, pps: 0}]", quick)
	runUntil(t, run, 15)
	before := run.totals.frames
	runUntil(t, run, 35)
	if perLink := float64(run.totals.frames-before) / 20 / 3; perLink > 5 {
		t.Errorf("an idle link carries %.1f frames a second, both ways together", perLink)
	}
}
