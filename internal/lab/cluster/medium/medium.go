// Package medium runs one box's air in real time. It carries the air's messages between the box's
// node processes, and to and from other boxes.
//
// The nodes are shared among loops, which wait for nothing of each other's. Each tick a loop reads what its nodes
// sent, delivers what is due, and sends at most one datagram to each, so its cost follows the ticks and not the frames.
package medium

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// stationsPerLoop is about what one thread can serve in half a tick. Each datagram also pays for waking its node.
const stationsPerLoop = 64

// Config is one box's part in a run.
type Config struct {
	Scenario *scenario.Scenario
	BoxOf    []int // by node
	Box      int
	// Boxes holds each box's address, or nothing where there is one box.
	Boxes []netip.AddrPort
	// RunID keeps other runs' datagrams out.
	RunID uint64
}

// checkCells refuses a channel whose nodes are on several boxes, since each box would give it a queue of its own.
func (c Config) checkCells() error {
	for _, cell := range c.Scenario.AllCells() {
		for _, node := range cell.Nodes {
			if first := cell.Nodes[0]; c.BoxOf[node] != c.BoxOf[first] {
				return fmt.Errorf("nodes %d and %d share a channel, but would be on different boxes: run this scenario on one box, or use sim", first, node)
			}
		}
	}
	return nil
}

// share deals this box's nodes out to loops. Those that share a channel stay together, since it has one queue.
func (c Config) share(each int) (shares [][]int) {
	together := make([]int, len(c.BoxOf))
	for node := range together {
		together[node] = node
	}
	leader := func(node int) int {
		for together[node] != node {
			together[node] = together[together[node]]
			node = together[node]
		}
		return node
	}
	for _, cell := range c.Scenario.AllCells() {
		for _, node := range cell.Nodes {
			together[leader(node)] = leader(cell.Nodes[0])
		}
	}
	groups, count := make([][]int, len(c.BoxOf)), 0
	for node, box := range c.BoxOf {
		if box == c.Box {
			groups[leader(node)], count = append(groups[leader(node)], node), count+1
		}
	}
	loops := max((count+each-1)/each, 1)
	shares = [][]int{nil}
	for _, group := range groups {
		if len(group) > 0 && len(shares[len(shares)-1])*loops >= count {
			shares = append(shares, nil)
		}
		shares[len(shares)-1] = append(shares[len(shares)-1], group...)
	}
	return shares
}

// Medium is the air of one box. Its methods are safe for concurrent use.
type Medium struct {
	config   Config
	recorder *record.Recorder
	clock    func() time.Duration

	loops   []*loop
	byNode  []*station // nil for other boxes' nodes
	beacons beacons
	trunk   *trunk // nil where there is one box

	stop chan struct{}
	done sync.WaitGroup
}

// Open makes a box's air, and binds its address if there are other boxes. Nothing moves until Start.
func Open(config Config) (*Medium, error) { return open(config, stationsPerLoop) }

func open(config Config, stationsEach int) (*Medium, error) {
	if err := config.checkCells(); err != nil {
		return nil, err
	}
	nodes := len(config.BoxOf)
	m := &Medium{config: config, byNode: make([]*station, nodes), beacons: make(beacons, nodes), stop: make(chan struct{})}
	shares := config.share(stationsEach)
	for i, share := range shares {
		known := share
		if i == 0 && len(config.Boxes) > 1 {
			known = slices.Concat(shares...) // it tells the other boxes of them all
		}
		m.loops = append(m.loops, newLoop(m, share, known, len(shares)))
	}
	if first := m.loops[0]; len(config.Boxes) > 1 {
		var err error
		if m.trunk, err = openTrunk(first); err != nil {
			return nil, err
		}
		first.polled = append(first.polled, unix.PollFd{Fd: int32(m.trunk.socket), Events: unix.POLLIN})
	}
	return m, nil
}

// Threads is how many of the runtime's processors the air keeps to itself, even asleep.
func (m *Medium) Threads() int { return len(m.loops) }

// Start sets the air going on a clock that counts from the start of the run, and is not before it.
func (m *Medium) Start(clock func() time.Duration, recorder *record.Recorder) {
	m.recorder, m.clock = recorder, clock
	for _, l := range m.loops {
		l.begin()
	}
	for _, l := range m.loops {
		m.done.Go(l.run)
	}
}

// Close stops the air and frees its sockets.
func (m *Medium) Close() {
	close(m.stop)
	m.done.Wait()
	for _, l := range m.loops {
		l.obey()
		for _, s := range l.stations {
			s.unplug()
		}
	}
	if m.trunk != nil {
		_ = unix.Close(int(m.trunk.socket)) // nothing was left unsent
	}
}
