package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger"
	"tidecast/internal/testkit/longtest"
)

// spur has tablet 3 behind tablet 2, on a link of 300 packets/s which is the site's cut.
const spur = "nodes: 4, links: [[0,1,1000], [0,2,1000], [1,2,1000], [2,3,300]], radio: {loss: 0.01}, "

// withQuotas gives the nodes room for that many segments of 2,048 packets.
func withQuotas(segments map[int]int64) Options {
	options := quick
	options.Storage = Storage{SegmentPackets: 2048, Quotas: segments}
	return options
}

// pace runs from one second to another, and returns the updates a second that a node's reader got and the post accepted.
func pace(t *testing.T, run *Sim, node int, from, to float64) (read, accepted float64) {
	t.Helper()
	runUntil(t, run, from)
	seq, before := run.Cursor(node).Seq, run.Accepted()
	runUntil(t, run, to)
	read, accepted = float64(run.Cursor(node).Seq-seq)/(to-from), float64(run.Accepted()-before)/(to-from)
	t.Logf("from %.0f to %.0f s node %d read %.0f a second, and the post accepted %.0f", from, to, node, read, accepted)
	return read, accepted
}

// The checker holds the reader in order to `rate`, and after the short absence also to `delay` and `admission`.
func TestAGapBehindALiveReaderIsABacklog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, away := range []int{27, 120} {
		t.Run(fmt.Sprint(away, " s away"), func(t *testing.T) {
			t.Parallel()
			back := 20 + away
			run := start(t, spur+fmt.Sprintf(`duration: %ds, load: [{pps: 300}],
				events: [{at: 20s, do: crash, nodes: [3]}, {at: %ds, do: restart, nodes: [3]}]`, back+100, back), quick)
			runUntil(t, run, float64(back))
			run.ReadLatest(3, true)
			runUntil(t, run, float64(back+30))
			if lag := run.Accepted() - run.hosts[3].latestReader.cursor.Seq; lag > 10*300 {
				t.Errorf("before any promise is due, the reader from latest is %d behind", lag)
			}
			pace(t, run, 3, float64(back+60), float64(back+100))
			keepsPromises(t, run, 1)
		})
	}
}

func TestAGapThatNeighboursHaveShedIsABacklog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		site   string
		away   int
		quotas map[int]int64
	}{
		"short":                      {spur, 27, map[int]int64{2: 2}},
		"long":                       {spur, 120, map[int]int64{2: 2}},
		"long, at a small tablet":    {spur, 120, map[int]int64{2: 2, 3: 2}},
		"short, and the cut is far":  {"nodes: 5, links: [[0,1,1000], [0,4,1000], [1,4,1000], [1,2,300], [2,3,1000]], ", 27, map[int]int64{2: 2}},
		"long, and one link has all": {"nodes: 4, links: [[0,1,1000], [0,2,1000], [1,2,1000], [2,3,150], [1,3,150]], ", 120, map[int]int64{2: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			back := 20 + c.away
			run := start(t, c.site+fmt.Sprintf(`duration: %ds, load: [{pps: 300}],
				events: [{at: 20s, do: crash, nodes: [3]}, {at: %ds, do: restart, nodes: [3]}]`, back+100, back), withQuotas(c.quotas))
			pace(t, run, 3, float64(back+60), float64(back+100))
			keepsPromises(t, run, 1)
		})
	}
}

// A map takes the newest thousand updates first, then the thousand before, and stays live meanwhile.
func TestHistoryComesNewestFirstForAReaderFromLatest(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, quotas := range map[string]map[int]int64{"with room": nil, "at a small tablet": {3: 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const back, step = 400, 1000
			run := start(t, `nodes: 4, links: [[0,1,1000], [0,2,1000], [1,2,1000], [2,3,400]], duration: 9h, load: [{pps: 200}],
				events: [{at: 0s, do: crash, nodes: [3]}, {at: 400s, do: restart, nodes: [3]}]`, withQuotas(quotas))
			run.FreezeReader(3, true)
			runUntil(t, run, back)
			newest := run.Accepted()
			run.ReadLatest(3, true)
			through, cursor := newest, ledger.Cursor{Seq: newest - step}
			for at := back + 2.0; at < back+90; at += 0.1 {
				runUntil(t, run, at)
				node, _ := run.Node(3)
				updates, err := node.Ledger().Read(cursor, int(through-cursor.Seq), nil)
				if err != nil {
					t.Fatal(err)
				}
				if cursor.Seq += uint64(len(updates)); cursor.Seq == through {
					through -= step
					cursor.Seq = through - step
				}
				if at > back+10 && through == newest {
					t.Fatalf("after 10 s the map still lacks the newest %d updates", step)
				}
				if lag := run.Accepted() - min(run.Accepted(), run.hosts[3].latestReader.cursor.Seq); at > back+10 && lag > 2*200 {
					t.Fatalf("at %.1f s the live reader is %d behind", at, lag)
				}
			}
			// The stream leaves 200 packets/s.
			if t.Logf("%d updates of history in 90 s", newest-through); newest-through < 90*200*75/100 {
				t.Error("that is too few")
			}
		})
	}
}

func TestAReaderOfALongHistoryNeverHoldsUpALiveOne(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, load := range []string{"200", "300", "max"} {
		t.Run(load, func(t *testing.T) {
			t.Parallel()
			run := start(t, spur+`duration: 9h, load: [{pps: `+load+`}], events: [{at: 20s, do: crash, nodes: [3]}, {at: 140s, do: restart, nodes: [3]}]`, quick)
			runUntil(t, run, 140)
			run.ReadLatest(3, true)
			for at := 200.0; at < 260; at++ {
				if runUntil(t, run, at); run.hosts[3].latestReader.cursor.Seq+5*300 < run.Accepted() {
					t.Fatalf("at %v s the live reader is at %d of %d", at, run.hosts[3].latestReader.cursor.Seq, run.Accepted())
				}
			}
			if read, accepted := pace(t, run, 3, 260, 280); read < 10 || read+accepted < 0.9*300 {
				t.Error("history does not get the rest of the link")
			}
			run.ReadLatest(3, false)
			if read, _ := pace(t, run, 3, 290, 310); read < 0.85*300 {
				t.Error("history does not get the link once the live reader has gone")
			}
		})
	}
}

// The readers in order on the way get all that the stream leaves, though the last tablet fills its own gap through them.
func TestALatestReaderStaysLiveBehindTabletsWhoseReadersAreStarved(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 6, links: [[0,1,400], [0,2,400], [1,2,400], [2,5,400], [5,4,400], [4,3,400]], duration: 9h, load: [{pps: 300}],
		events: [{at: 2s, do: crash, nodes: [3,4,5]}, {at: 80s, do: restart, nodes: [3,4,5]}]`, quick)
	run.FreezeReader(3, true)
	runUntil(t, run, 80)
	run.ReadLatest(3, true)
	for at := 86.0; at < 150; at++ {
		if runUntil(t, run, at); run.hosts[3].latestReader.cursor.Seq+300 < run.Accepted() {
			t.Fatalf("at %v s the reader is at %d of %d", at, run.hosts[3].latestReader.cursor.Seq, run.Accepted())
		}
	}
	if read, _ := pace(t, run, 4, 150, 170); read < 85 {
		t.Error("the stream leaves 100")
	}
}

func TestReadersOfShedHistoryTakeTurns(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, spur+`duration: 9h, load: [{pps: 300}, {at: 100s, pps: 100}]`, withQuotas(map[int]int64{3: 2}))
	starts, read := []uint64{0, 10_000, 20_000}, make([]uint64, 3)
	for at := 100.0; at < 140; at += 0.1 {
		runUntil(t, run, at)
		node, _ := run.Node(3)
		for i, first := range starts {
			updates, err := node.Ledger().Read(ledger.Cursor{Seq: first + read[i]}, 1000, nil)
			if err != nil {
				t.Fatal(err)
			}
			read[i] += uint64(len(updates))
		}
	}
	if slices.Min(read) < 40*200/3*2/3 {
		t.Errorf("in 40 s of 200 spare packets a second, they read %v", read)
	}
}

func TestACrewBehindOneLinkFetchesItsHistoryOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 7, links: [[0,1,1000], [0,2,1000], [1,2,1000], [2,3,300], [3,4,1000], [4,5,1000], [3,6,1000]],
		duration: 9h, load: [{pps: 300}, {at: 60s, pps: 0}],
		events: [{at: 0s, do: crash, nodes: [3,4,5,6]}, {at: 60s, do: restart, nodes: [3,4,5,6]}]`, withQuotas(map[int]int64{2: 2}))
	for runUntil(t, run, 60); min(run.Cursor(5).Seq, run.Cursor(6).Seq) < run.Accepted(); runUntil(t, run, (run.Now() + time.Second).Seconds()) {
		if run.Now() > (60+75)*time.Second {
			t.Fatalf("60 s of the link is not in after 75 s: %d of %d", run.Cursor(5).Seq, run.Accepted())
		}
	}
	t.Logf("it took %v", run.Now()-time.Minute)
}

// The stream all but fills the shortest way, so a block that is ordered along it comes long after those behind it.
func TestABlockOnAFullPathDoesNotHoldUpItsReader(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 4, links: [[0,1,300], [0,2,300], [1,2,300], [2,3,300]], duration: 9h, load: [{pps: 300}],
		events: [{at: 20s, do: crash, nodes: [3]}, {at: 140s, do: restart, nodes: [3]}]`, withQuotas(map[int]int64{2: 2}))
	var seqs []uint64
	for at := 200.0; at < 280; at++ {
		runUntil(t, run, at)
		if seqs = append(seqs, run.Cursor(3).Seq); len(seqs) > 20 && seqs[len(seqs)-1]-seqs[len(seqs)-21] < 20*300*85/100 {
			t.Fatalf("the reader got %d updates in the 20 s to %v s", seqs[len(seqs)-1]-seqs[len(seqs)-21], at)
		}
	}
}

// Tablet 4 holds all the history, so it is a way to the gap, but it gets the stream only through tablet 3.
func TestATabletThatPressesDoesNotStarveACurrentOneBehindIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 5, links: [[0,1,1000], [0,2,1000], [1,2,1000], [2,3,310], [3,4,310]], duration: 9h, load: [{pps: 300}, {at: 220s, pps: 900}, {at: 220.5s, pps: 300}],
		events: [{at: 200s, do: crash, nodes: [3]}, {at: 200.5s, do: restart, nodes: [3], disk: empty}]`, quick)
	runUntil(t, run, 200.5)
	run.FreezeReader(3, true)
	run.ReadLatest(3, true)
	runUntil(t, run, 210)
	run.ReadLatest(3, false)
	var seq uint64
	before := run.Accepted()
	for at := 210.0; at < 250; at += 0.1 {
		runUntil(t, run, at)
		node, _ := run.Node(3)
		updates, err := node.Ledger().Read(ledger.Cursor{Seq: seq}, 1000, nil)
		if seq += uint64(len(updates)); err != nil || run.Cursor(4).Seq+3*300 < run.Accepted() {
			t.Fatalf("at %.1f s tablet 4 has %d of %d updates: %v", at, run.Cursor(4).Seq, run.Accepted(), err)
		}
	}
	if accepted := run.Accepted() - before; accepted < 40*300*95/100 || seq < 40*280 {
		t.Errorf("in 40 s the post accepted %d updates, and the reader got %d", accepted, seq)
	}
}
