package sim

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/baseline"
	"tidecast/internal/lab/check"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

// ring is five nodes with the post among them, and a chord.
const ring = "nodes: 5, links: [[0,1,400], [1,2,400], [2,3,400], [3,4,400], [4,0,400], [1,3,400]], "

func parse(t testing.TB, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("{" + text + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func start(t testing.TB, text string, options Options) *Sim {
	t.Helper()
	run, err := New(parse(t, text), options)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func runUntil(t testing.TB, run *Sim, seconds float64) {
	t.Helper()
	if err := run.RunUntil(time.Duration(seconds * float64(time.Second))); err != nil {
		t.Fatal(err)
	}
}

func finish(t testing.TB, run *Sim) *record.Run {
	t.Helper()
	records, err := run.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return records
}

// keepsPromises finishes the run, which must keep every promise and deliver at least that many
// updates to every running node.
func keepsPromises(t testing.TB, run *Sim, leastAccepted uint64) *check.Result {
	t.Helper()
	result, err := run.Judge(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !result.OK() {
		t.Fatal(result.Summary())
	}
	for node, h := range run.hosts {
		if got := run.Cursor(node).Seq; h.running() && got < max(leastAccepted, run.Accepted()) {
			t.Fatalf("node %d has %d of %d accepted updates; want at least %d", node, got, run.Accepted(), leastAccepted)
		}
	}
	return result
}

// stormy has dense reach, and one of each fault that leaves the schedule independent of the bytes stored.
const stormy = `seed: 5, duration: 9s, nodes: 14, radio: {loss: 0.02, jitter: 3ms}, load: [{pps: 60}, {at: 6s, pps: max}, {at: 7s, pps: 20}],
	positions: [[0,0], [200,0], [400,100], [600,0], [800,100], [1000,0], [1200,100], [0,300], [200,400], [400,300],
		[600,400], [800,300], [1000,400], [1200,300]],
	events: [{at: 2s, do: churn, for: 3s, share: 0.1}, {at: 2s, do: move, nodes: [6], by: [500, 0], speed: 200},
		{at: 3s, do: pause, nodes: [4]}, {at: 4s, do: resume, nodes: [4]},
		{at: 4s, do: crash, nodes: [9]}, {at: 5s, do: restart, nodes: [9], disk: empty}]`

func TestARunFollowsFromItsSeedOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	alone := finish(t, start(t, stormy, Options{Workers: 1, StandIn: true}))
	if len(alone.Accepted) < 200 {
		t.Fatalf("only %d updates were accepted", len(alone.Accepted))
	}
	for _, workers := range []int{2, 5} {
		if !reflect.DeepEqual(finish(t, start(t, stormy, Options{Workers: workers, StandIn: true})), alone) {
			t.Errorf("%d workers give another run than one", workers)
		}
	}
	reseeded := finish(t, start(t, strings.Replace(stormy, "seed: 5", "seed: 6", 1), Options{StandIn: true}))
	if reflect.DeepEqual(reseeded.Traffic, alone.Traffic) {
		t.Error("another seed gives the same run")
	}
}

func TestStandInsLeaveTheScheduleAsItIs(t *testing.T) {
	longtest.Only(t)
	for _, policy := range baseline.Policies {
		t.Run(policy.Name, func(t *testing.T) { testStandIns(t, policy.Name) })
	}
}

func testStandIns(t *testing.T, policy string) {
	t.Parallel()
	short := start(t, stormy, Options{Policy: policy, StandIn: true})
	if short.capacity != standInCapacity {
		t.Fatal("the run does not use short payloads")
	}
	a, b := finish(t, short), finish(t, start(t, stormy, Options{Policy: policy}))
	for table, same := range map[string]bool{
		"acceptance times": reflect.DeepEqual(a.Accepted, b.Accepted),
		"prefixes":         reflect.DeepEqual(a.Prefixes, b.Prefixes),
		"links held":       reflect.DeepEqual(a.Holds, b.Holds),
		"frames carried":   reflect.DeepEqual(a.Traffic, b.Traffic),
		"wasted frames":    reflect.DeepEqual(a.Beats, b.Beats),
	} {
		if !same {
			t.Errorf("%s differ", table)
		}
	}
}

func TestASettledRunKeepsAllSixPromises(t *testing.T) {
	t.Parallel()
	var trace strings.Builder
	run := start(t, ring+"duration: 81s, radio: {loss: 0.01}, load: [{pps: 40}]", Options{StandIn: true, Trace: &trace})
	if result := keepsPromises(t, run, 3200); result.Settled == nil {
		t.Error("rate and delay were not judged")
	}
	if lines := strings.Count(trace.String(), "\n"); lines != int(run.Now().Seconds()) {
		t.Errorf("the trace has %d lines for %v", lines, run.Now())
	}
}

func TestEvidenceCoversUpdatesOfEverySize(t *testing.T) {
	t.Parallel()
	for _, load := range []string{"pps: 500, bytes: [1, 40]", "pps: 50, bytes: [900, 2200]", "pps: 0.25, bytes: 300000"} {
		keepsPromises(t, start(t, ring+"duration: 6s, load: [{"+load+"}]", Options{StandIn: true}), 2)
	}
}

func TestANodesPanicFailsTheRunAndNamesTheNode(t *testing.T) {
	t.Parallel()
	run := start(t, ring+"duration: 9s, load: [{pps: 10}]", Options{Workers: 2})
	run.hosts[3].disk.Run(func() error { panic("planted") }, nil)
	result, err := run.Judge(t.Context())
	if err != nil || result.OK() || !strings.Contains(fmt.Sprint(run.err), "node 3 failed") {
		t.Errorf("the run ended with %v and %v", run.err, err)
	}
}

func BenchmarkVirtualSecondOf800Nodes(b *testing.B) {
	run := start(b, "duration: 24h, nodes: 800, layout: {kind: even}, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: 300}]", Options{StandIn: true})
	runUntil(b, run, 20)
	for b.Loop() {
		runUntil(b, run, run.Now().Seconds()+1)
	}
}
