package sim

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidecast/internal/lab/air"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/warm"
)

const (
	// nodesPerWorker is the fewest nodes whose work in a window pays for waking a core.
	nodesPerWorker = 16
	// shardsPerWorker lets a worker that finishes early take some of a slower one's load.
	shardsPerWorker = 12
	// nodesPerShard is the fewest, on average, that pay for taking one.
	nodesPerShard = 4
)

// crew steps the nodes through windows.
type crew struct {
	sim     *Sim
	workers []*worker
	shards  []shard
	shardOf []int32 // by node

	fetchesAhead bool

	// A round does one task to every shard. It waits for no worker that has not taken one, since that may have no core.
	rounds, shardsDone *counter

	// These are set between rounds.
	task     func(w *worker, shard int)
	parallel bool // workers are in a window, so messages must wait in outboxes
	window   uint64
}

// shard is some nodes that one worker at a time takes through a window.
type shard struct {
	hosts   []*host
	claimed atomic.Uint64 // the last round in which a worker took it
	_       [32]byte      // keeps each shard to a cache line of its own
}

// worker is one core's own memory.
type worker struct {
	crew     *crew
	home     int // the first of the shards that it tries first, and so has in its cache
	waiter   waiter
	outboxes [2][][]air.Message // by the window's parity, then the receiver's shard
	next     time.Duration      // the earliest event that it has seen to be waiting
	changed  []*host            // those with something for Sim.share
	frames   framePool
	scanner  air.Scanner
	scratch  scratch
	due      []*host        // those that it is running
	ahead    warm.Footprint // what it has yet to fetch of the next
}

func newCrew(sim *Sim) *crew {
	count := sim.options.Workers
	if count <= 0 {
		count = min(runtime.GOMAXPROCS(0), len(sim.hosts)/nodesPerWorker)
	}
	count = min(max(count, 1), len(sim.hosts))
	c := &crew{sim: sim, rounds: newCounter(), shardsDone: newCounter(), shards: make([]shard, count*min(shardsPerWorker, max(len(sim.hosts)/count/nodesPerShard, 1)))}
	c.fetchesAhead = len(sim.hosts) > cachedNodes
	for i := range count {
		w := &worker{crew: c, home: i * len(c.shards) / count}
		w.outboxes = [2][][]air.Message{make([][]air.Message, len(c.shards)), make([][]air.Message, len(c.shards))}
		w.scanner.Beacon = func(node int) ([]byte, bool) { return sim.beacons[node].get() }
		c.workers = append(c.workers, w)
	}
	for _, h := range sim.hosts {
		shard := c.assign(h.number)
		c.shardOf, c.shards[shard].hosts = append(c.shardOf, int32(shard)), append(c.shards[shard].hosts, h)
		h.worker = c.workers[0]
	}
	return c
}

// assign gives each worker an equal run of nodes, in shards that get smaller. So the last that are taken keep nobody waiting for long.
func (c *crew) assign(node int) (shard int) {
	nodes, each := len(c.sim.hosts), len(c.shards)/len(c.workers)
	worker, through := node*len(c.workers)/nodes, float64(node*len(c.workers)%nodes)/float64(nodes)
	return worker*each + int(float64(each)*(1-math.Sqrt(1-through)))
}

// hire starts the workers' goroutines, and returns what ends them. The caller is worker 0.
func (c *crew) hire() (dismiss func()) {
	if len(c.workers) == 1 {
		return func() {}
	}
	var dismissed atomic.Bool
	var hired sync.WaitGroup
	for _, w := range c.workers[1:] {
		hired.Go(func() {
			for round := c.rounds.Load(); !dismissed.Load(); round = c.rounds.Load() {
				w.work(round)
				w.waiter.await(c.rounds, round+1)
			}
		})
	}
	return func() {
		dismissed.Store(true)
		c.round(func(*worker, int) {})
		hired.Wait()
	}
}

// round does a task to every shard, with the help of any workers that are hired.
func (c *crew) round(task func(w *worker, shard int)) {
	c.task = task
	round, first := c.rounds.Add(1), c.workers[0]
	c.rounds.announce()
	first.work(round)
	first.waiter.await(c.shardsDone, round*uint64(len(c.shards)))
}

// survey returns the time of the earliest event, when the outboxes are empty.
func (c *crew) survey() time.Duration {
	next := c.sim.rules.Channels().Next()
	for _, h := range c.sim.hosts {
		next = min(next, h.next())
	}
	return next
}

// runWindow runs every event before end, and returns the time of the earliest that is left.
func (c *crew) runWindow(end time.Duration) time.Duration {
	channels := c.sim.rules.Channels()
	if channels.Next() < end {
		c.flush() // so that an inbox has its messages in the same order with any number of workers
		channels.Pass(end, func(m *air.Message) { c.sim.hosts[m.From].Carry(m) })
	}
	if len(c.workers) == 1 {
		c.workers[0].runHosts(c.sim.hosts, end)
		return c.survey()
	}
	c.parallel, c.window = true, c.window+1
	for _, w := range c.workers {
		w.next = scenario.Never
	}
	c.round(func(w *worker, shard int) { w.runShard(shard, end) })
	c.parallel = false

	next := channels.Next()
	for _, w := range c.workers {
		next = min(next, w.next)
	}
	return next
}

func (w *worker) runShard(shard int, end time.Duration) {
	c := w.crew
	c.distribute(c.window-1, shard)
	w.runHosts(c.shards[shard].hosts, end)
	for _, h := range c.shards[shard].hosts {
		w.next = min(w.next, h.next())
	}
}

// work takes this worker's own shards in order, and then what others have left, the largest first. It finds none in a round that is over.
func (w *worker) work(round uint64) {
	c := w.crew
	each := len(c.shards) / len(c.workers)
	for i := 0; i < len(c.shards) && c.rounds.Load() == round; i++ {
		place := w.home + i
		if others := len(c.workers) - 1; i >= each {
			place = (w.home + (1+(i-each)%others)*each + (i-each)/others) % len(c.shards)
		}
		if s := &c.shards[place]; s.claimed.Load() >= round || !s.claimed.CompareAndSwap(round-1, round) {
			continue
		}
		if c.task(w, place); c.shardsDone.Add(1) == round*uint64(len(c.shards)) {
			c.shardsDone.announce()
			return
		}
	}
}

// distribute moves the messages sent to one shard in that window into its nodes' inboxes.
func (c *crew) distribute(window uint64, shard int) {
	for _, w := range c.workers {
		warm.Slice(w.outboxes[window%2][shard])
	}
	for _, w := range c.workers {
		if outbox := &w.outboxes[window%2][shard]; len(*outbox) > 0 {
			for i := range *outbox {
				m := &(*outbox)[i]
				c.sim.hosts[m.To].inbox.push(m)
			}
			*outbox = (*outbox)[:0]
		}
	}
}

// flush empties the outboxes.
func (c *crew) flush() {
	if len(c.workers) > 1 {
		c.round(func(_ *worker, shard int) { c.distribute(c.window, shard) })
	}
}

// post takes a message whose frame it may keep.
func (w *worker) post(m *air.Message) {
	c := w.crew
	if !c.parallel || m.To == m.From {
		c.sim.hosts[m.To].inbox.push(m)
		return
	}
	outbox := &w.outboxes[c.window%2][c.shardOf[m.To]]
	*outbox = append(*outbox, *m)
	w.next = min(w.next, m.At)
}
