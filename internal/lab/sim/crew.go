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
	sim      *Sim
	workers  []*worker
	shards   []shard
	shardOf  []int32     // by node
	outboxes [2][]outbox // by the window's parity, and then the worker

	fetchesAhead bool

	// A round does one task to every shard. It waits for no worker that has not taken one, since that may have no core.
	rounds, shardsDone *counter
	end                atomic.Int64 // of the latest window

	// These are set between rounds.
	task        func(w *worker, shard int)
	parallel    bool // workers are in a window, so messages must wait in outboxes
	window      uint64
	distributed uint64 // the last window whose outboxes have been flushed
}

// shard is some nodes that one worker at a time takes through a window.
type shard struct {
	hosts   []*host
	claimed atomic.Uint64 // the last round in which a worker took it
	scanAt  atomic.Int64  // the earliest of its nodes'
	_       [24]byte      // keeps each shard to a cache line of its own
}

// worker is one core's own memory.
type worker struct {
	crew        *crew
	number      int
	home        int // the first of the shards that it tries first, and so has in its cache
	waiter      waiter
	next        time.Duration // the earliest event that it has seen to be waiting
	changed     []*host       // those with something for Sim.share
	frames      framePool
	scanner     air.Scanner
	scratch     scratch
	due         []*host // those that it is running
	collections []collection
	ahead       warm.Fetching // what it has yet to fetch of the next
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
		w := &worker{crew: c, number: i, home: i * len(c.shards) / count}
		for parity := range c.outboxes {
			c.outboxes[parity] = append(c.outboxes[parity], outbox{chains: make([]chain, len(c.shards))})
		}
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

// each does to every node something that touches no other.
func (c *crew) each(visit func(*host)) {
	c.round(func(_ *worker, shard int) {
		for _, h := range c.shards[shard].hosts {
			visit(h)
		}
	})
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
	if len(c.workers) == 1 && !c.fetchesAhead {
		c.workers[0].runHosts(c.sim.hosts, end)
		return c.survey()
	}
	c.parallel, c.window = true, c.window+1
	c.end.Store(int64(end))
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
	w.distribute(c.window-1, shard)
	w.runHosts(c.shards[shard].hosts, end)
	scanAt := scenario.Never
	for _, h := range c.shards[shard].hosts {
		if w.next = min(w.next, h.next()); h.timer != scenario.Never {
			scanAt = min(scanAt, h.scanAt)
		}
	}
	c.shards[shard].scanAt.Store(int64(scanAt))
}

// work takes this worker's own shards in order, and then what others have left, the largest first. It finds none in a round that is over.
// A scan takes as long as dozens of nodes' frames, so its own shards that have one go before all.
func (w *worker) work(round uint64) {
	c := w.crew
	take := func(place int) {
		if s := &c.shards[place]; s.claimed.Load() < round && s.claimed.CompareAndSwap(round-1, round) {
			if c.task(w, place); c.shardsDone.Add(1) == round*uint64(len(c.shards)) {
				c.shardsDone.announce()
			}
		}
	}
	each, others := len(c.shards)/len(c.workers), len(c.workers)-1
	for i := range each {
		if c.shards[w.home+i].scanAt.Load() < c.end.Load() {
			take(w.home + i)
		}
	}
	for i := range each {
		take(w.home + i)
	}
	for i := 0; i < others*each && c.rounds.Load() == round; i++ {
		take((w.home + (1+i%others)*each + i/others) % len(c.shards))
	}
}

// flush empties the outboxes.
func (c *crew) flush() {
	if c.distributed < c.window {
		c.round(func(w *worker, shard int) { w.distribute(c.window, shard) })
		c.distributed = c.window
	}
}

// post takes a message whose frame it may keep.
func (w *worker) post(m *air.Message) {
	c := w.crew
	if !c.parallel || m.To == m.From {
		c.sim.hosts[m.To].inbox.push(m)
		return
	}
	c.outboxes[c.window%2][w.number].put(c.window, c.shardOf[m.To], m)
	w.next = min(w.next, m.At)
}
