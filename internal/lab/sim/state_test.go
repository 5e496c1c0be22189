package sim

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestStatesAreExactThroughATakeoverAndARestart(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 5, spares: [1], links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [3,4,400]], duration: 25s,
		load: [{pps: 100, subjects: 200, removals: 0.2, expires: 3s}],
		events: [{at: 12s, do: crash, nodes: [0]}, {at: 13s, do: crash, nodes: [4]}, {at: 22s, do: restart, nodes: [4], disk: empty}]`, Options{StandIn: true})
	for node := range 5 {
		run.ReadState(node)
	}
	if result := keepsPromises(t, run, 2000); result.States < 100 {
		t.Errorf("only %d states were checked", result.States)
	}
}

func TestANewTabletGetsTheStateWithoutTheHistory(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	for name, c := range map[string]struct {
		link         int
		load         string
		whole, exact time.Duration
		history      bool
	}{
		"in a lull":                  {100, "{at: 100s, pps: 12, bytes: 100, subjects: 400}", 20 * time.Second, 20 * time.Second, false},
		"under a full stream":        {400, "{at: 100s, pps: 300}", 10 * time.Second, 70 * time.Second, false},
		"beside a reader of history": {400, "{at: 100s, pps: 300}", 10 * time.Second, 70 * time.Second, true},
		"ever further behind":        {40, "{at: 100s, pps: 300}", 40 * time.Second, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const joins = 120 * time.Second
			run := start(t, fmt.Sprintf(`nodes: 4, links: [%s, [2,3,%d]], radio: {loss: 0.02}, duration: 1h, load: [{pps: 300, subjects: 400}, %s],
				events: [{at: 1s, do: crash, nodes: [3]}, {at: %v, do: restart, nodes: [3], disk: empty}]`, fastCore, c.link, c.load, joins), Options{StandIn: true, MinRate: 330})
			run.ReadState(3)
			run.FreezeReader(3, !c.history)
			r := run.hosts[3].stateReader
			runUntil(t, run, joins.Seconds())
			for r.wholeAt = 0; run.Now() < joins+max(c.whole, c.exact) && r.recorded.At < joins; {
				runUntil(t, run, run.Now().Seconds()+1)
			}
			whole, exact := r.wholeAt-joins, r.recorded.At-joins
			if t.Logf("whole in %v, exact in %v", whole, exact); whole < 0 || whole > c.whole || c.exact > 0 && exact < 0 || len(r.watched.values) != 400 {
				t.Errorf("it has %d values", len(r.watched.values))
			}
		})
	}
}

func TestATabletSlowerThanTheStreamGivesTheStateAsOfWhenItWasAsked(t *testing.T) {
	t.Parallel()
	const asks = 20 * time.Second
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,60]], duration: 1h, load: [{pps: 300, subjects: 150}]`, Options{StandIn: true, MinRate: 330})
	run.ReadState(3) // a watcher shares the table
	run.FreezeReader(3, true)
	runUntil(t, run, asks.Seconds())
	h, known := run.hosts[3], run.Accepted()
	var asked stateView
	for asked.watch.OnlyExact = true; !asked.exact && run.Now() < asks+150*time.Second; h.stir() {
		runUntil(t, run, (run.Now() + statePoll).Seconds())
		for h.stateReader.takeTurn(h, &asked) {
		}
	}
	got := h.node.ReadTable(h.clock(), &asked.watch, nil)
	if t.Logf("it took %v", run.Now()-asks); !got.Exact || got.Partial || got.Through+300 < known || len(asked.values) != 150 {
		t.Errorf("exact: %t, with %d values at number %d, and the post had %d", got.Exact, len(asked.values), got.Through, known)
	}
}

func TestATabletThatJoinsAsABurstEndsDoesNotHoldUpTheSweep(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	for _, joins := range []time.Duration{21 * time.Second, 25 * time.Second, 31 * time.Second, 40 * time.Second} {
		run := start(t, fmt.Sprintf(`nodes: 4, links: [%s, [2,3,100]], duration: 1h, load: [{pps: 300, subjects: 400}, {at: %[2]v, pps: 12, bytes: 100, subjects: 400}],
			events: [{at: 1s, do: crash, nodes: [3]}, {at: %[2]v, do: restart, nodes: [3], disk: empty}]`, fastCore, joins), Options{StandIn: true})
		run.ReadState(3)
		run.FreezeReader(3, true)
		r := run.hosts[3].stateReader
		for run.Now() < joins+15*time.Second && r.recorded.At < joins {
			runUntil(t, run, run.Now().Seconds()+1)
		}
		if t.Logf("after a burst of %v, it was exact in %v", joins, r.recorded.At-joins); r.recorded.At < joins {
			t.Fail()
		}
	}
}

func TestARecoveredUpdateRevivesNoSubject(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 6, duration: 25s, load: [{pps: 20, bytes: 50, subjects: 150, removals: 0.5}],
		links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400], [3,4,400], [3,5,400], [4,5,400]],
		events: [{at: 2s, do: partition, nodes: [0, 1, 2]}, {at: 8s, do: promote, spare: 5}, {at: 26s, do: heal}]`, Options{StandIn: true})
	for node := range 6 {
		run.ReadState(node)
	}
	if result := keepsPromises(t, run, 450); result.States < 100 {
		t.Errorf("only %d states were checked", result.States)
	}
}

func TestAStateIsExactThoughThePostCanAcceptNoMoreOfWhatItHasMade(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,400]], radio: {latency: 50ms}, duration: 12s, load: [{pps: 100}], files: [{bytes: 100}],
		events: [{at: 9s, do: restart, nodes: [3]}]`, Options{StandIn: true})
	runUntil(t, run, 5)
	run.ProtectDisk(0, true)
	runUntil(t, run, 10)
	late := new(stateReader)
	run.hosts[3].stateReader = late
	if runUntil(t, run, 25); late.recorded.Seq != run.Cursor(2).Seq {
		t.Errorf("it is exact at number %d, of %d", late.recorded.Seq, run.Cursor(2).Seq)
	}
}

func TestWithThePostDownAStateWaitsOnlyForWhatIsInReach(t *testing.T) {
	t.Parallel()
	for name, links := range map[string]string{"none in reach": "", "a slow holder": ", [2,3,40]"} {
		t.Run(name, func(t *testing.T) {
			run := start(t, `nodes: 5, links: [`+fastCore+`, [0,3,40], [0,4,40], [3,4,400]`+links+`], duration: 1m, load: [{pps: 300, subjects: 10}],
				events: [{at: 8s, do: crash, nodes: [0]}]`, Options{StandIn: true, MinRate: 330})
			runUntil(t, run, 9)
			run.ReadState(4)
			r := run.hosts[4].stateReader
			for run.Now() < time.Minute && r.recorded.At == 0 {
				runUntil(t, run, run.Now().Seconds()+0.25)
			}
			first := r.recorded
			runUntil(t, run, 70)
			if held := run.Cursor(4).Seq; first.Seq < held || first.Partial != (links == "") || !first.Partial && first.Seq != held {
				t.Errorf("it was first exact at number %d, of %d, and partial: %t", first.Seq, held, first.Partial)
			}
		})
	}
}

func TestACutOffTabletReadsPastDamageAndSaysPartialUntilThatIsMended(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,400]], duration: 1m, load: [{pps: 100, subjects: 10}, {at: 4s, pps: 0}],
		events: [{at: 8s, do: crash, nodes: [3]}, {at: 8s, do: partition, nodes: [3]}, {at: 10s, do: restart, nodes: [3]}, {at: 40s, do: heal}]`, Options{StandIn: true})
	runUntil(t, run, 9)
	if err := run.Rot(3, 150); err != nil {
		t.Fatal(err)
	}
	run.ReadState(3)
	for i, partial := range []bool{true, false} {
		runUntil(t, run, float64(39+20*i))
		if got := run.hosts[3].stateReader.recorded; got.Seq != run.Accepted() || got.Partial != partial {
			t.Fatalf("at %v it is at number %d of %d, and partial: %t", run.Now(), got.Seq, run.Accepted(), got.Partial)
		}
	}
}

func TestATabletThatCatchesUpOutOfThePostsReachIsExactOnlyAtTheEnd(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,40]], duration: 1m, load: [{pps: 200, subjects: 10}, {at: 4s, pps: 0}],
		events: [{at: 1s, do: crash, nodes: [3]}, {at: 6s, do: partition, nodes: [2, 3]}, {at: 25s, do: restart, nodes: [3]}]`, Options{StandIn: true})
	runUntil(t, run, 20)
	run.ReadState(3)
	r := run.hosts[3].stateReader
	for run.Now() < time.Minute && r.recorded.At == 0 {
		runUntil(t, run, run.Now().Seconds()+0.25)
	}
	if r.recorded.Seq != run.Accepted() || r.recorded.Partial {
		t.Errorf("it was first exact at number %d of %d", r.recorded.Seq, run.Accepted())
	}
}

func TestASlowTabletsStateDoesNotWaitForAFile(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,40]], duration: 1h, files: [{at: 30s, bytes: 15000000}],
		load: [{pps: 200, bytes: 100, subjects: 2000}, {at: 10s, pps: 0}, {at: 80s, pps: 1, subjects: 1}, {at: 82s, pps: 0}]`, Options{StandIn: true, MinRate: 200})
	run.ReadState(3)
	run.FreezeReader(3, true)
	if runUntil(t, run, 110); run.hosts[3].stateReader.recorded.Seq != run.Cursor(0).Seq {
		t.Errorf("it is exact at number %d, of %d", run.hosts[3].stateReader.recorded.Seq, run.Cursor(0).Seq)
	}
}

// At one page in 16 blocks, the last whole sweep of this state would lie 45 s of the tablet's link back.
func TestANewTabletGetsALargeStateSoonUnderASteadyFeed(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	const joins, subjects = 130 * time.Second, 1800
	run := start(t, fmt.Sprintf(`nodes: 4, links: [[0,1,2000], [0,2,2000], [1,2,2000], [2,3,600]], duration: 1h, load: [{pps: 200, subjects: %d}],
		events: [{at: 1s, do: crash, nodes: [3]}, {at: %v, do: restart, nodes: [3], disk: empty}]`, subjects, joins), Options{StandIn: true})
	run.ReadState(3)
	run.FreezeReader(3, true)
	r := run.hosts[3].stateReader
	runUntil(t, run, joins.Seconds())
	before := run.Accepted()
	for run.Now() < joins+time.Minute && r.recorded.At < joins {
		runUntil(t, run, run.Now().Seconds()+1)
	}
	took, rate := run.Now()-joins, float64(run.Accepted()-before)/(run.Now()-joins).Seconds()
	if t.Logf("it took %v, beside %.0f updates a second", took, rate); took > 20*time.Second || rate < 180 || len(r.watched.values) != subjects {
		t.Errorf("it has %d values", len(r.watched.values))
	}
}
