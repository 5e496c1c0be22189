package sim

import (
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/digests"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

var (
	shedHours = flag.Int("shed-hours", 0, "the virtual length of TestSmallDisksKeepThreeCopies, with 30 updates a second; 0 is a short run")
	wideSites = flag.Int("history-sites", 0, "how many sites of 40 tablets TestHistoryCrossesWideSites draws")
)

const (
	segmentPackets = 16384
	segmentBytes   = segmentPackets * (6 + standInCapacity + packet.MaxOverhead + digests.PacketBytes)
)

// giveDisks sets the tablets' disks, in segments, as far as sizes goes and to its last for the rest.
func giveDisks(run *Sim, sizes ...float64) {
	for node := 1; node < len(run.hosts); node++ {
		run.Disk(node).SetCapacity(int64(sizes[min(node, len(sizes))-1] * segmentBytes))
	}
}

// lateArrival has the last node come when the others have shed most of the stream, and publishing stop
// then. It holds that node to the deadline of `eventual`, by its max-flow from the post. The checker
// would count from its neighbours, since it takes whoever has read an update for a holder.
// It returns the share of that max-flow which the node got.
func lateArrival(t *testing.T, site string, nodes, seconds int) (share float64) {
	t.Helper()
	late := nodes - 1
	run := start(t, fmt.Sprintf(`%s, nodes: %d, duration: 9h, load: [{pps: max}, {at: %ds, pps: 0}],
		events: [{at: 0s, do: crash, nodes: [%d]}, {at: %[3]ds, do: restart, nodes: [%[4]d]}]`, site, nodes, seconds, late), quick)
	giveDisks(run, 2.5)
	run.Disk(late).SetCapacity(0)
	runUntil(t, run, float64(seconds))
	backlog, frames := run.Accepted(), run.totals.frames
	if backlog < 3*segmentPackets {
		t.Fatalf("%d updates are too few to be shed", backlog)
	}
	took := 30.0
	runUntil(t, run, float64(seconds)+took)
	maxFlow := flowFromPost(run, late)
	for deadline := 60 + 2*float64(backlog)/maxFlow; run.Cursor(late).Seq < backlog; runUntil(t, run, float64(seconds)+took) {
		if took++; took > deadline {
			t.Fatalf("after %.0f s it has %d of %d updates, with a max-flow of %.0f", deadline, run.Cursor(late).Seq, backlog, maxFlow)
		}
	}
	t.Logf("%d updates in %.0f s: %.0f%% of the max-flow of %.0f, for %.1f frames each",
		backlog, took, 100*float64(backlog)/took/maxFlow, maxFlow, float64(run.totals.frames-frames)/float64(backlog))
	return float64(backlog) / took / maxFlow
}

// flowFromPost is the max-flow to a node over the links that are held, as the nodes have measured them.
func flowFromPost(run *Sim, to int) float64 {
	var edges []flow.Edge
	for a := range run.hosts {
		node, now := run.Node(a)
		for _, link := range node.Status(now).Links {
			if b := int(link.Peer.ID); a < b {
				edges = append(edges, flow.Edge{A: a, B: b, Capacity: link.SendRate})
			}
		}
	}
	return flow.New(len(run.hosts), edges).MaxFlow([]int{0}, to, math.Inf(1))
}

func TestHistoryCrossesOnAllPathsAtOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	// Three ways of two, three and four hops, each a third of the max-flow.
	if lateArrival(t, "radio: {loss: 0.02}, links: [[0,1,400], [1,7,400], [0,2,400], [2,3,400], [3,7,400], [0,4,400], [4,5,400], [5,6,400], [6,7,400]]", 8, 200) < 0.85 {
		t.Error("some path was left idle")
	}
}

func TestHistoryComesOnAllLinksWhereOneNeighbourHoldsIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if lateArrival(t, "links: [[0,4,100], [0,1,400], [0,2,400], [0,3,400], [1,4,400], [2,4,400], [3,4,400]]", 5, 150) < 0.85 {
		t.Error("some path was left idle")
	}
}

func TestHistoryCrossesWideSites(t *testing.T) {
	for seed := range *wideSites {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			lateArrival(t, fmt.Sprintf("seed: %d, radio: {loss: 0.02}, layout: {kind: %s}", seed, []string{"even", "river", "spread", "grid", "tight", "mixed", "bridges", "levee"}[seed%8]), 40, 540)
		})
	}
}

func TestALatestReaderIsLiveSoonAfterLinking(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	t.Run("alone", func(t *testing.T) { latestReader(t, ring, "3", 3000) })
	t.Run("behind others that were away", func(t *testing.T) {
		latestReader(t, "nodes: 6, links: [[0,1,400], [0,2,400], [1,2,400], [2,5,400], [5,4,400], [4,3,400]], ", "3, 4, 5", 1000)
	})
}

// latestReader reads from the latest at node 3, once those that were away are back.
func latestReader(t *testing.T, site, away string, leastHistory uint64) {
	t.Parallel()
	const back = 150
	run := start(t, site+fmt.Sprintf(`duration: 170s, radio: {loss: 0.02}, load: [{pps: 300}],
		events: [{at: 2s, do: crash, nodes: [%s]}, {at: 150s, do: restart, nodes: [%[1]s]}]`, away), quick)
	var place ledger.Latest
	var cursor ledger.Cursor
	var liveAt float64
	for at, started := back+0.1, false; at < back+20; at += 0.1 {
		runUntil(t, run, at)
		node, now := run.Node(3)
		if !started {
			cursor, started, _ = node.Ledger().Start(now, &place, node.Touch(now))
			liveAt = at - back
			continue
		}
		updates, err := node.Ledger().Read(cursor, 1000, nil)
		if err != nil {
			t.Fatal(err)
		}
		cursor.Seq += uint64(len(updates))
		if at > back+15 && cursor.Seq+300 < run.Accepted() {
			t.Fatalf("at %.1f s the reader is at %d of %d", at, cursor.Seq, run.Accepted())
		}
	}
	if liveAt > 15 || run.Cursor(3).Seq < leastHistory || run.Cursor(3).Seq > cursor.Seq/2 {
		t.Errorf("live after %.1f s at %d, with history at %d", liveAt, cursor.Seq, run.Cursor(3).Seq)
	}
	t.Logf("live %.1f s after the start; history fills at %d a second", liveAt, (run.Cursor(3).Seq-600)/20)
	keepsPromises(t, run, 170*300)
}

// fewestCopies counts the disks that hold the whole of the least-held segment, by a packet in each block.
func fewestCopies(t *testing.T, run *Sim) int {
	fewest := len(run.hosts)
	for first := uint64(0); first+segmentPackets < run.Accepted(); first += segmentPackets {
		copies := 0
		for node := range run.hosts {
			log, err := store.OpenReader(run.Disk(node).Synced())
			if err != nil {
				t.Fatal(err)
			}
			n := first
			for ; n < first+segmentPackets && log.Read(n, nil) != nil; n += packet.BlockSize {
			}
			if n == first+segmentPackets {
				copies++
			}
		}
		fewest = min(fewest, copies)
	}
	return fewest
}

// No tablet can hold the stream. Together they have room for it a little more than twice.
func TestSmallDisksKeepThreeCopies(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	seconds, pps, looks := 480, 300, 4
	if *shedHours > 0 {
		seconds, pps, looks = *shedHours*3600, 30, *shedHours
	}
	run := start(t, fmt.Sprintf("%sduration: %ds, radio: {loss: 0.01}, load: [{pps: %d}]", ring, seconds, pps), quick)
	segments := float64(seconds*pps) / segmentPackets
	var sizes []float64
	for _, share := range []float64{0.71, 0.6, 0.45, 0.35} {
		sizes = append(sizes, ((segments-1)*share+3)/0.9)
	}
	giveDisks(run, sizes...)
	for look := 1; look <= looks; look++ {
		runUntil(t, run, float64(seconds*look/looks))
		fullest := 0.0
		for node, size := range sizes {
			fullest = max(fullest, float64(run.Disk(node+1).Used())/segmentBytes/size)
		}
		post, now := run.Node(0)
		copies, scarce := fewestCopies(t, run), post.Ledger().Status(now).Scarce
		t.Logf("%v: %d accepted, on %d disks or more; the fullest is %.0f%% full", run.Now().Round(time.Second), run.Accepted(), copies, 100*fullest)
		if copies < 3 || scarce > 0 || fullest > 0.901 {
			t.Errorf("the post counts %d packets as scarce", scarce)
		}
	}
	if node, _ := run.Node(4); node.Ledger().Floor() == 0 {
		t.Error("nothing was shed")
	}
	keepsPromises(t, run, uint64(seconds*pps))
}

func TestHistoryTakesWhatALiveStreamLeavesAndSlowsNobody(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, ring+`duration: 330s, radio: {loss: 0.02}, load: [{pps: 300}],
		events: [{at: 0s, do: crash, nodes: [3]}, {at: 200s, do: restart, nodes: [3]}]`, quick)
	giveDisks(run, 2.5, 2.5, 0, 2.5)
	runUntil(t, run, 260)
	before := run.Cursor(3).Seq
	runUntil(t, run, 330)
	// It takes the live stream too, which leaves 92 frames a second on each of the post's two links.
	if gained, accepted := run.Cursor(3).Seq-before, run.Accepted(); gained < 70*2*92*85/100 || accepted < 329*300 {
		t.Errorf("it read %d updates a second, and %d were accepted", gained/70, accepted)
	}
}
