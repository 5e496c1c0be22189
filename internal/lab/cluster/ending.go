package cluster

import (
	"time"

	"tidecast/internal/lab/cluster/medium"
	"tidecast/internal/lab/world"
)

const (
	// A node that is behind keeps the run going for leastDrain, and then while it still advances.
	leastDrain = 62 * time.Second
	stuckAfter = 30 * time.Second
)

// ending decides when the run is over, with no coordinator. Boxes pass on the last time that any of
// them was busy, and each stops once that is older than news takes to cross them all.
type ending struct {
	*box
	after           time.Duration // the load, the events and their moves and churn are over
	quiet           time.Duration
	island          []int // by node, in the world as the scenario leaves it; -1 if not running
	post            int
	total           uint64 // of the readers' numbers
	movedAt, busyAt time.Duration
}

func newEnding(b *box) *ending {
	s := b.Scenario
	e := &ending{box: b, after: s.Duration, quiet: 500 * time.Millisecond, island: make([]int, s.Nodes)}
	for _, event := range s.Events {
		e.after = max(e.after, event.At)
	}
	w := world.New(s)
	e.after = max(e.after, w.Settled())
	w.Advance(e.after)
	e.post = w.Post()
	for node := range e.island {
		e.island[node] = -1
	}
	for node := range e.island {
		if e.island[node] < 0 && w.State(node) == world.Running {
			e.explore(w, node)
		}
	}
	return e
}

// explore marks start's island, and allows time for news to cross it.
func (e *ending) explore(w *world.World, start int) {
	e.island[start] = start
	neighbours := map[int]map[int]bool{} // by box
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		from := e.boxOf[queue[0]]
		if neighbours[from] == nil {
			neighbours[from] = map[int]bool{}
		}
		for _, pair := range w.Reach(queue[0]) {
			neighbours[from][e.boxOf[pair.Peer]] = true
			if e.island[pair.Peer] < 0 && w.State(pair.Peer) == world.Running {
				e.island[pair.Peer], queue = start, append(queue, pair.Peer)
			}
		}
	}
	hops := map[int]int{e.boxOf[start]: 0}
	for queue := []int{e.boxOf[start]}; len(queue) > 0; queue = queue[1:] {
		for box := range neighbours[queue[0]] {
			if _, seen := hops[box]; !seen {
				hops[box], queue = hops[queue[0]]+1, append(queue, box)
				// Two boxes can be twice as far from each other as from start's.
				e.quiet = max(e.quiet, 2*time.Second+time.Duration(2*hops[box])*medium.NewsEvery)
			}
		}
	}
}

func (e *ending) isHopeful(now time.Duration) bool {
	return now < e.after+leastDrain || now < e.movedAt+stuckAfter
}

// look shares this box's progress, and reports whether the run is over.
func (e *ending) look() (status Status, over bool) {
	status = Status{At: e.now(), Nodes: len(e.members), Slowest: ^uint64(0)}
	var own medium.Progress
	busy := status.At <= e.after
	if e.publisher != nil {
		busy = busy || !e.publisher.finished.Load()
		own = e.publisher.published()
		e.post, _ = e.publisher.current()
	}
	var total uint64
	least, most := map[int]uint64{}, map[int]uint64{} // by island
	for _, m := range e.members {
		if m.life.Load() == nil {
			continue
		}
		last, island := m.reader.Last(), e.island[m.node]
		status.Running, status.Slowest = status.Running+1, min(status.Slowest, last)
		own.Highest, total = max(own.Highest, last), total+last
		if earlier, seen := least[island]; !seen || last < earlier {
			least[island] = last
		}
		most[island] = max(most[island], last)
		busy = busy || island >= 0 && island == e.island[e.post] && e.isHopeful(status.At) && m.hasErrands()
	}
	if total != e.total {
		e.total, e.movedAt = total, status.At
	}
	status.Newest = e.air.Share(own).Highest
	status.Slowest = min(status.Slowest, status.Newest)
	for island, last := range least {
		// Only a lone box knows what an island without the post can come to hold.
		want := status.Newest
		if posts := e.island[e.post]; len(e.Boxes) <= 1 && posts >= 0 && island != posts {
			want = most[island]
		}
		busy = busy || island >= 0 && last < want && e.isHopeful(status.At)
	}
	if busy || e.busyAt == 0 {
		e.busyAt = status.At
	}
	return status, status.At > e.air.Share(medium.Progress{BusyAt: e.busyAt}).BusyAt+e.quiet
}
