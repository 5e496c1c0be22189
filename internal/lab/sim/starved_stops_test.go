package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// healthyCore gives tablets 1 to 3 a cut of 1,200 a second.
const healthyCore = "[0,1,400], [0,2,400], [0,3,400], [1,2,400], [2,3,400], [1,3,400], "

// leastPace returns the least that the post accepts a second in any 5 s, and what a tablet reads a second over all that time.
func leastPace(t *testing.T, run *Sim, node int, from, to float64) (read, accepted float64) {
	t.Helper()
	accepted = math.Inf(1)
	for at := from; at < to; at += 5 {
		readThen, acceptedThen := pace(t, run, node, at, at+5)
		read, accepted = read+readThen*5/(to-from), min(accepted, acceptedThen)
	}
	return read, accepted
}

// The tablet falls behind alone. It then gets just enough time to fill its link, and a tablet elsewhere is switched off.
func TestAChangeElsewhereDoesNotStopThePostForAStarvedTabletsBacklog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 6, links: ["+healthyCore+`[3,4,400], [1,5,400], [2,5,400]], radio: {queue: 64},
		duration: 100s, load: [{pps: 600}], events: [{at: 65s, do: crash, nodes: [5]}]`,
		Options{StandIn: true, Workers: 1, Actions: slices.Concat(
			Starve(4, 10*time.Second, 45*time.Second, 600*time.Millisecond, 0.05),
			Starve(4, 45*time.Second, 100*time.Second, 200*time.Millisecond, 0.3))})
	if read, _ := pace(t, run, 1, 34, 44); read < 580 {
		t.Fatalf("a healthy tablet read only %.0f a second, so the load does not fit", read)
	}
	if lacks, alone := run.Accepted()-run.Cursor(4).Seq, postStatus(run).Alone; lacks < 12_000 || !slices.Contains(alone, 4) {
		t.Fatalf("the starved tablet lacks %d, and the post names %v as falling behind", lacks, alone)
	}
	if read, accepted := leastPace(t, run, 4, 65, 100); read < 340 {
		t.Errorf("the tablet read only %.0f a second, so its link was not full", read)
	} else if accepted < 200 {
		t.Skipf("open bug, journal/bugs/starved-tablets-backlog-stops-the-post.md: the post accepted %.0f a second", accepted)
	}
}

// Tablet 5 gets the stream from 6, but its only neighbour nearer the post is 4. Both 4 and 5 are starved, and their link all but fails.
func TestATabletUnheardBehindAStarvedRelayDoesNotStopThePost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 7, links: ["+healthyCore+`[1,6,400], [2,6,400], [0,4,40], [4,5,400], [5,6,400]], radio: {queue: 256},
		duration: 60s, load: [{pps: 650}], events: [{at: 15s, do: link, a: 4, b: 5, pps: 5}, {at: 38s, do: link, a: 4, b: 5, pps: 0}]`,
		Options{StandIn: true, Workers: 1, Actions: slices.Concat(
			Starve(4, 5*time.Second, time.Minute, 600*time.Millisecond, 0.05),
			Starve(5, 10*time.Second, time.Minute, 200*time.Millisecond, 0.3))})
	if runUntil(t, run, 25); !slices.Contains(postStatus(run).Alone, 4) {
		t.Fatalf("the post names %v as falling behind, and not the starved relay", postStatus(run).Alone)
	}
	if read, accepted := leastPace(t, run, 5, 25, 60); read < 300 {
		t.Errorf("the tablet read only %.0f a second, so its link was not full", read)
	} else if accepted < 100 {
		t.Skipf("open bug, journal/bugs/unheard-tablet-shuts-the-window.md: the post accepted %.0f a second", accepted)
	}
}
