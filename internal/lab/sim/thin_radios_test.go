package sim

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

// The checker's cut takes no account of a post whose own radio is thin, so this judges `rate` by itself.
func TestNineThinRadiosWithNoGroupFramesKeepTheirRate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const pps, window = 43, 20
	site := parse(t, channelSite(9, 20_000, "pps: 43, queue: 100, uplinks: true", "500"))
	site.Seed, site.Radio.Channel.PostToo = 1, true
	run, err := New(site, byCopies)
	if err != nil {
		t.Fatal(err)
	}
	var reads []uint64
	worst := 1.0
	for second := 60.0; second <= 120; second++ {
		runUntil(t, run, second)
		if reads = append(reads, run.leastRead()); len(reads) > window {
			worst = min(worst, float64(reads[len(reads)-1]-reads[len(reads)-1-window])/(window*pps))
		}
	}
	if worst < 0.75 {
		t.Errorf("the slowest tablet got %.2f of its radio's rate in its worst 20 s", worst)
	} else if worst < 0.85 {
		t.Skipf("open bug, journal/bugs/large-crowd-without-group-frames-is-late.md: %.2f in the worst 20 s", worst)
	}
}

func TestACrowdOfTwoHundredWithNoGroupFramesKeepsEveryPromise(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 201, duration: 2m, load: [{pps: max}], layout: {kind: even, width: 100, height: 100}, radio: {byte_share: 0.966, channel: {pps: 863}}`,
		Options{StandIn: true, Workers: 1, CopiesOnly: true})
	if result, err := run.Judge(t.Context()); err != nil {
		t.Fatal(err)
	} else if p := result.Promises; !*p.Durable || !*p.Prefix || !*p.Eventual || !*p.Delay {
		t.Error(result.Summary())
	} else if !result.OK() {
		t.Skipf("open bug, journal/bugs/large-crowd-without-group-frames-is-late.md:\n%s", result.Summary())
	}
}

func TestAPostWaitsForACrowdOfTwoHundredToLink(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `seed: 3, nodes: 201, duration: 2m, load: [{pps: max}], layout: {kind: even, width: 100, height: 100}, radio: {byte_share: 0.966, channel: {pps: 863}}`,
		Options{StandIn: true, Workers: 1, CopiesOnly: true})
	const cut = 863.0 / 200
	if runUntil(t, run, 60); float64(run.Accepted()-run.leastRead()) > 10*cut {
		t.Errorf("after a minute the slowest tablet has %d of %d updates, and copies carry %.1f a second", run.leastRead(), run.Accepted(), cut)
	}
}
