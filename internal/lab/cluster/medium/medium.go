// Package medium runs one box's air in real time. It carries the air's messages between the box's
// node processes, and to and from other boxes.
//
// One goroutine owns everything. Each tick it reads what the nodes and other boxes sent, delivers what
// is due, and sends at most one datagram to each, so its cost follows the ticks and not the frames.
package medium

import (
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/lab/air"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

const (
	// tick is under the quickest hop by enough for a frame to reach another box in time.
	tick  = 2 * time.Millisecond
	never = time.Duration(math.MaxInt64)
	// longestSleep bounds a wait for work, so that orders and repeats need no wake-up of their own.
	longestSleep = 20 * time.Millisecond
)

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

// Medium is the air of one box. Its methods are safe for concurrent use.
type Medium struct {
	config   Config
	recorder *record.Recorder
	world    *world.World
	rules    *air.Rules
	scanner  air.Scanner
	clock    func() time.Duration
	now      time.Duration // when the tick began

	stations []*station // this box's
	byNode   map[int32]*station
	due      schedule
	trunk    *trunk // nil where there is one box
	senders  *senders
	polled   []unix.PollFd // the stations' sockets, then the trunk's
	inbox    inbox

	lateness  lateness
	lost      uint64
	nextCount time.Duration

	mu     sync.Mutex
	orders []func()
	stop   chan struct{}
	done   sync.WaitGroup
}

// Open makes a box's air, and binds its address if there are other boxes. Nothing moves until Start.
func Open(config Config) (*Medium, error) {
	if err := config.checkCells(); err != nil {
		return nil, err
	}
	own := make([]bool, len(config.BoxOf))
	for node, box := range config.BoxOf {
		own[node] = box == config.Box
	}
	m := &Medium{
		config: config, world: world.Around(config.Scenario, own), byNode: map[int32]*station{},
		stop: make(chan struct{}),
	}
	m.rules, m.scanner.Beacon = air.NewRules(config.Scenario, m.world), m.beacon
	for node, box := range config.BoxOf {
		if box == config.Box {
			s := &station{medium: m, node: node, index: len(m.stations)}
			m.stations, m.byNode[int32(node)] = append(m.stations, s), s
			m.polled = append(m.polled, unix.PollFd{Fd: -1, Events: unix.POLLIN})
		}
	}
	if len(config.Boxes) > 1 {
		var err error
		if m.trunk, err = openTrunk(m); err != nil {
			return nil, err
		}
		m.polled = append(m.polled, unix.PollFd{Fd: int32(m.trunk.socket), Events: unix.POLLIN})
	}
	m.senders = newSenders(len(m.stations))
	return m, nil
}

// Start sets the air going on a clock that counts from the start of the run, and is not before it.
func (m *Medium) Start(clock func() time.Duration, recorder *record.Recorder) {
	m.recorder, m.clock, m.now = recorder, clock, clock()
	m.world.Advance(m.now)
	m.nextCount = m.now.Truncate(time.Second) + time.Second
	for _, s := range m.stations {
		s.end = m.rules.NewEnd(s.node, carrier{m}, uint64(m.now))
		s.nextScan = s.end.NextScan(m.now)
	}
	m.done.Go(m.run)
}

// Close stops the air and frees its sockets.
func (m *Medium) Close() {
	close(m.stop)
	m.done.Wait()
	m.obey()
	for _, s := range m.stations {
		s.unplug()
	}
	m.senders.close()
	if m.trunk != nil {
		_ = unix.Close(int(m.trunk.socket)) // nothing was left unsent
	}
}

// order has the air's goroutine do something at its next tick.
func (m *Medium) order(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.orders = append(m.orders, do)
}

// ask is order for callers that want a result. It must come between Start and Close.
func ask[T any](m *Medium, get func() T) T {
	result := make(chan T, 1)
	m.order(func() { result <- get() })
	return <-result
}

func (m *Medium) obey() {
	m.mu.Lock()
	orders := m.orders
	m.orders = nil
	m.mu.Unlock()
	for _, do := range orders {
		do()
	}
}

func (m *Medium) run() {
	for expected := m.now; ; {
		select {
		case <-m.stop:
			return
		default:
		}
		m.now = m.clock()
		m.lateness.add(m.now - expected)
		m.obey()
		m.advanceWorld()
		busy := m.listen()
		m.countTraffic()
		m.rules.Channels().Pass(m.now+m.rules.Lookahead(), carrier{m}.Carry)
		m.deliverDue()
		next := m.flush()

		var wakers []unix.PollFd
		if expected = m.now + tick; !busy {
			wakers, expected = m.polled, min(max(next, expected), m.now+longestSleep)
		}
		if rest := expected - m.clock(); rest > 0 {
			wait(wakers, rest)
		}
	}
}

func (m *Medium) advanceWorld() {
	if m.world.Next() <= m.now {
		for _, change := range m.world.Advance(m.now) {
			for _, node := range [2]int{change.A, change.B} {
				if s := m.byNode[int32(node)]; s != nil {
					s.end.Changed(change)
				}
			}
		}
	}
}

func (m *Medium) countTraffic() {
	if m.now >= m.nextCount {
		second := m.now.Truncate(time.Second)
		m.nextCount = second + time.Second
		for _, s := range m.stations {
			for _, count := range s.end.TakeTraffic(nil) {
				m.recorder.Traffic(record.Traffic{At: second, From: s.node, To: count.Peer, Frames: count.Frames})
			}
		}
	}
}

// listen reads what has arrived, and reports whether there was anything.
func (m *Medium) listen() (busy bool) {
	const mostRounds = 64 // a node that floods its socket must not stall the others' frames
	for range mostRounds {
		if !wait(m.polled, 0) {
			break
		}
		busy = true
		for i, s := range m.stations {
			if m.polled[i].Revents != 0 {
				s.read()
			}
		}
		if m.trunk != nil && m.polled[len(m.stations)].Revents != 0 {
			m.trunk.read()
		}
	}
	return busy
}

// read returns a socket's next datagram, or nil, and when it arrived. The air goes by that time and
// not by its own, since a radio does not stop while the box waits for a core.
func (m *Medium) read(s socket) (datagram []byte, arrived time.Duration) {
	datagram, waited := m.inbox.read(s)
	return datagram, m.clock() - waited
}

func (m *Medium) deliverDue() {
	for m.due.next() <= m.now {
		message := m.due.pop()
		s := m.byNode[message.To]
		s.due = message.At
		s.end.Deliver(&message.Message)
		m.due.recycle(message)
	}
}

// flush sends what the tick has gathered, and returns when there is next something to do.
func (m *Medium) flush() time.Duration {
	next := min(m.due.next(), m.rules.Channels().Next(), m.world.Next(), m.nextCount)
	for _, s := range m.stations {
		if m.now >= s.nextScan {
			s.nextScan = s.end.NextScan(m.now)
			m.scanner.Scan(s.end)
		}
		if s.line != nil {
			s.line.Flush(m.now)
		}
	}
	m.senders.flush()
	if m.trunk != nil {
		m.trunk.flush()
	}
	return next
}

func (m *Medium) beacon(node int) ([]byte, bool) {
	if s := m.byNode[int32(node)]; s != nil {
		return s.end.Beacon()
	}
	return m.trunk.beacon(node)
}

// carrier is the Medium as the air's ends see it.
type carrier struct{ *Medium }

func (c carrier) Now() time.Duration { return c.now }

func (c carrier) Carry(message *air.Message) {
	if box := c.config.BoxOf[message.To]; box == c.config.Box {
		c.due.push(message)
	} else {
		c.trunk.carry(box, message)
	}
}

func (c carrier) Held(node, peer int, up bool) {
	c.recorder.Hold(record.Hold{At: c.now, A: node, B: peer, Up: up})
}
