package sim

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

const (
	cables = "[0,1,20000], [0,2,20000], [1,2,20000]"
	// shapedLines charge by the byte, hold Linux's usual queue, and let a burst through at once.
	shapedLines = "radio: {latency: 300us, jitter: 300us, byte_share: 0.966, queue: 1000, burst: 20}, "
)

// readsBetween is the updates a second that a node reads between two times.
func readsBetween(t *testing.T, run *Sim, node int, from, to float64) float64 {
	runUntil(t, run, from)
	before := run.Cursor(node).Seq
	runUntil(t, run, to)
	return float64(run.Cursor(node).Seq-before) / (to - from)
}

func TestASwampedTabletLeavesTheOthersTheirRate(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		site string
		due  float64
	}{
		"its link slows":              {"links: [" + cables + ", [2,3,20000]], load: [{at: 3s, pps: 10000}], events: [{at: 6s, do: link, a: 2, b: 3, pps: 40}]", 40},
		"it comes just after a burst": {"links: [" + cables + "], load: [{at: 3s, pps: 5000}, {at: 4s, pps: 18}], events: [{at: 4s, do: link, a: 2, b: 3, pps: 40}]", 18},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := start(t, "nodes: 4, duration: 90s, radio: {latency: 300us, connect_time: 50ms}, "+c.site, Options{StandIn: true})
			runUntil(t, run, 66)
			lacked := run.Accepted() - run.Cursor(3).Seq
			if got := readsBetween(t, run, 1, 66, 86); got < 0.85*c.due {
				t.Errorf("another tablet reads %.1f updates a second of %g", got, c.due)
			}
			if lacks := run.Accepted() - run.Cursor(3).Seq; lacks >= lacked || lacks > 6000 {
				t.Errorf("its backlog went from %d to %d", lacked, lacks)
			}
		})
	}
}

func TestATabletWhoseCableFallsToTheSlowestLinkIsCurrentInAMinute(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, "seed: 1, nodes: 4, duration: 90s, radio: {latency: 300us}, links: ["+cables+`, [2,3,20000]],
		load: [{at: 3s, pps: 10000}], events: [{at: 6s, do: link, a: 2, b: 3, pps: 40}]`, Options{StandIn: true}), 30_000)
}

func TestTheLeveeOf800IsOnTimeFlatOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, "seed: 1, nodes: 800, duration: 85s, layout: {kind: levee}, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: max}]",
		Options{StandIn: true}), 18_000)
}

func TestAThinSpareLineCostsNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, shapedLines+`nodes: 5, duration: 85s, load: [{pps: 300}],
		links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400], [3,4,400], [0,4,5.5]]`, Options{StandIn: true}), 24_000)
}

func TestDriftingClocksCostNoRate(t *testing.T) {
	longtest.Only(t)
	for _, drift := range []string{"5000", "100000"} {
		t.Run(drift, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, start(t, `seed: 2, nodes: 5, duration: 85s, load: [{pps: max}], radio: {jitter: 1ms, loss: 0.01, clock_drift: `+drift+`},
				links: [[0,1,400], [0,2,400], [1,3,150], [2,4,150], [3,4,400]]`, Options{StandIn: true}), 20_000)
		})
	}
}

func TestAReaderThatHasStoppedGivesTheLinkBackAtOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, spur+`duration: 9h, load: [{pps: 300}], events: [{at: 20s, do: crash, nodes: [3]}, {at: 140s, do: restart, nodes: [3]}]`, quick)
	runUntil(t, run, 140)
	run.ReadLatest(3, true)
	runUntil(t, run, 229)
	run.FreezeReader(3, true)
	run.ReadLatest(3, false)
	run.ReadLatest(3, true)
	runUntil(t, run, 234)
	if read := run.hosts[3].latestReader.cursor.Seq; read+5*300 < run.Accepted() {
		t.Errorf("5 s later a live reader has %d of %d", read, run.Accepted())
	}
}
