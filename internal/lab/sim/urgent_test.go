package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/testkit/longtest"
)

const fastCore = "[0,1,1000], [0,2,1000], [1,2,1000]"

// orderDelays returns how long after it was offered a node's reader got each urgent update that was offered by then. None may be missing.
func orderDelays(t *testing.T, records *record.Run, node int, offeredBy time.Duration) (delays []time.Duration) {
	got := slices.DeleteFunc(slices.Clone(records.Orders), func(o record.Order) bool { return o.Node != node || o.Notice != "" })
	for _, u := range records.Updates {
		if !u.Urgent || u.Offered > offeredBy {
			continue
		}
		if len(got) == 0 || got[0].Hash != u.Hash {
			t.Fatalf("node %d has had %d orders, and then not update %d", node, len(delays), u.ID)
		}
		delays, got = append(delays, got[0].At-u.Offered), got[1:]
	}
	return delays
}

func TestOrdersReachTabletsThatAreEverFurtherBehind(t *testing.T) {
	t.Parallel()
	const boat, crew = "nodes: 4, links: [" + fastCore + ", [2,3,40]]", "nodes: 8, links: [" + fastCore + ", [2,3,40], [3,4,400], [3,5,400], [4,6,400], [5,7,400], [6,7,400]]"
	for name, c := range map[string]struct {
		site, load string
		every      uint64
		readers    []int
	}{
		"a boat":           {boat, "pps: 300", 601, []int{3}},
		"five a second":    {boat, "pps: 300", 61, []int{3}},
		"long orders":      {boat, "pps: 20, bytes: 15000", 41, []int{3}},
		"a faster boat":    {"nodes: 4, links: [" + fastCore + ", [2,3,200]]", "pps: 300", 601, []int{3}},
		"a crew":           {crew, "pps: 300", 601, []int{4, 5, 6, 7}},
		"three slow links": {"nodes: 6, links: [" + fastCore + ", [2,3,40], [3,4,40], [4,5,40]]", "pps: 300", 601, []int{5}},
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); name != "a boat" {
				longtest.Only(t)
			}
			run := start(t, fmt.Sprintf("%s, radio: {loss: 0.02}, duration: 1h, load: [{pps: 0}, {at: 5s, %s}]", c.site, c.load), Options{StandIn: true, MinRate: 300, UrgentEvery: c.every})
			for _, node := range c.readers {
				run.ReadUrgent(node)
			}
			runUntil(t, run, 65)
			records := run.recorder.Take()
			for _, node := range c.readers {
				delays := orderDelays(t, records, node, 60*time.Second)
				if t.Logf("node %d: %d orders, the slowest in %v", node, len(delays), slices.Max(delays)); len(delays) < 25 || slices.Max(delays) > 5*time.Second {
					t.Errorf("node %d got its orders after %v", node, delays)
				}
				if read := run.Cursor(node).Seq; read > run.Accepted()*3/4 {
					t.Errorf("node %d is not far behind, at %d of %d", node, read, run.Accepted())
				}
			}
		})
	}
}

func TestANewTabletGetsEveryOrderWithoutTheHistory(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 4, links: ["+fastCore+`, [2,3,100]], radio: {loss: 0.01}, duration: 1h, load: [{pps: 300}, {at: 60s, pps: 0}],
		events: [{at: 0s, do: crash, nodes: [3]}, {at: 65s, do: restart, nodes: [3]}]`, Options{StandIn: true, UrgentEvery: 59})
	run.ReadUrgent(3)
	runUntil(t, run, 90)
	records := run.recorder.Take()
	delays := orderDelays(t, records, 3, time.Minute)
	if t.Logf("%d orders by %v", len(delays), records.Orders[len(records.Orders)-1].At); len(delays) < 300 || run.Cursor(3).Seq > run.Accepted()/4 {
		t.Errorf("it has %d orders, and %d of %d updates", len(delays), run.Cursor(3).Seq, run.Accepted())
	}
}

func TestManyOrdersDoNotKeepAShortBacklogFromEnding(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 7, links: ["+fastCore+`, [2,3,40], [3,4,400], [3,5,400], [4,6,400]], radio: {loss: 0.01}, duration: 145s, load: [{pps: 30}],
		events: [{at: 10s, do: crash, nodes: [3,4,5,6]}, {at: 50s, do: restart, nodes: [3,4,5,6]}]`, Options{StandIn: true, UrgentEvery: 7})
	for node := range run.hosts {
		run.ReadUrgent(node)
	}
	keepsPromises(t, run, 3000)
}

func TestACrowdThatReturnsToManyOrdersStillCatchesUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const nodes = 60
	var away []string
	for node := nodes / 2; node < nodes; node++ {
		away = append(away, fmt.Sprint(node))
	}
	run := start(t, fmt.Sprintf(`seed: 3, nodes: %d, layout: {kind: levee}, radio: {loss: 0.01}, duration: 135s, load: [{pps: 150}],
		events: [{at: 10s, do: crash, nodes: [%s]}, {at: 50s, do: restart, nodes: [%[2]s]}]`, nodes, strings.Join(away, ",")), Options{StandIn: true, UrgentEvery: 7})
	for node := range nodes {
		run.ReadUrgent(node)
	}
	keepsPromises(t, run, 10_000)
}

// The boat's link could never bring the stream, so it is the orders' to take.
func TestANewOrderDoesNotWaitLongBehindThoseThatATabletMissed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 4, links: ["+fastCore+`, [2,3,100]], radio: {loss: 0.01}, duration: 1h, load: [{pps: 300}],
		events: [{at: 0s, do: crash, nodes: [3]}, {at: 200s, do: restart, nodes: [3]}]`, Options{StandIn: true, MinRate: 200, UrgentEvery: 101})
	run.ReadUrgent(3)
	runUntil(t, run, 235)
	if delays := orderDelays(t, run.recorder.Take(), 3, 230*time.Second); slices.Max(delays[len(delays)-5:]) > 5*time.Second {
		t.Errorf("its last orders came after %v", delays[len(delays)-5:])
	}
}
