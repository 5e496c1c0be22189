package medium

import (
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/lab/air"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/world"
)

const (
	// tick is under the quickest hop by enough for a frame to reach another loop or box in time.
	tick  = 2 * time.Millisecond
	never = time.Duration(math.MaxInt64)
	// longestSleep bounds a wait for work, so that orders and repeats need no wake-up of their own.
	longestSleep = 20 * time.Millisecond
)

// loop is the air of some of a box's nodes, as their ends see it. Its goroutine owns all but orders and mail.
type loop struct {
	*Medium
	index   int
	world   *world.World
	rules   *air.Rules
	scanner air.Scanner
	now     time.Duration // when the tick began

	stations []*station
	polled   []unix.PollFd // the stations' sockets, and then in the first loop the trunk's
	inbox    inbox
	due      schedule
	toLoops  [][]*pending // this tick's messages for the others
	toBoxes  []*pending

	lateness  lateness
	lost      uint64
	nextCount time.Duration

	mu     sync.Mutex
	orders []func()
	mail   []*pending // from other loops
}

// newLoop serves the nodes of own, and follows the pairs of those that are known.
func newLoop(m *Medium, own, known []int, loops int) *loop {
	marked := make([]bool, len(m.byNode))
	for _, node := range known {
		marked[node] = true
	}
	l := &loop{Medium: m, index: len(m.loops), world: world.Around(m.config.Scenario, marked), toLoops: make([][]*pending, loops)}
	l.rules, l.scanner.Beacon = air.NewRules(m.config.Scenario, l.world), l.beacon
	for i, node := range own {
		m.byNode[node] = &station{loop: l, node: node, index: i}
		l.stations, l.polled = append(l.stations, m.byNode[node]), append(l.polled, unix.PollFd{Fd: -1, Events: unix.POLLIN})
	}
	return l
}

func (l *loop) begin() {
	l.now = l.clock()
	l.world.Advance(l.now)
	l.nextCount = l.now.Truncate(time.Second) + time.Second
	for _, s := range l.stations {
		s.end = l.rules.NewEnd(s.node, l, uint64(l.now))
		s.nextScan = s.end.NextScan(l.now)
	}
}

// order has the loop's goroutine do something at its next tick.
func (l *loop) order(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.orders = append(l.orders, do)
}

// ask is order for callers that want a result. It must come between Start and Close.
func ask[T any](l *loop, get func() T) T {
	result := make(chan T, 1)
	l.order(func() { result <- get() })
	return <-result
}

func (l *loop) obey() {
	l.mu.Lock()
	orders := l.orders
	l.orders = nil
	l.mu.Unlock()
	for _, do := range orders {
		do()
	}
}

func (l *loop) run() {
	for expected := l.now; ; {
		select {
		case <-l.stop:
			return
		default:
		}
		l.now = l.clock()
		l.lateness.add(l.now - expected)
		l.obey()
		l.advanceWorld()
		busy := l.listen()
		l.countTraffic()
		l.rules.Channels().Pass(l.now+l.rules.Lookahead(), l.Carry)
		l.post() // before the writes, which take most of a tick
		l.collectMail()
		l.deliverDue()
		next := l.flush()

		var wakers []unix.PollFd
		if expected = l.now + tick; !busy && len(l.loops) == 1 { // mail wakes nobody
			wakers, expected = l.polled, min(max(next, expected), l.now+longestSleep)
		}
		if rest := expected - l.clock(); rest > 0 {
			wait(wakers, rest)
		}
	}
}

func (l *loop) advanceWorld() {
	if l.world.Next() <= l.now {
		for _, change := range l.world.Advance(l.now) {
			for _, node := range [2]int{change.A, change.B} {
				if s := l.byNode[node]; s != nil && s.loop == l {
					s.end.Changed(change)
				}
			}
		}
	}
}

func (l *loop) countTraffic() {
	if l.now >= l.nextCount {
		second := l.now.Truncate(time.Second)
		l.nextCount = second + time.Second
		for _, s := range l.stations {
			for _, count := range s.end.TakeTraffic(nil) {
				l.recorder.Traffic(record.Traffic{At: second, From: s.node, To: count.Peer, Frames: count.Frames})
			}
		}
	}
}

// listen reads what has arrived, and reports whether there was anything.
func (l *loop) listen() bool {
	if !wait(l.polled, 0) {
		return false
	}
	for i, s := range l.stations {
		if l.polled[i].Revents != 0 {
			s.read()
		}
	}
	if len(l.polled) > len(l.stations) && l.polled[len(l.stations)].Revents != 0 {
		l.trunk.read()
	}
	return true
}

// read hands over a socket's datagrams, each with when it arrived. The air goes by that time and
// not by its own, since a radio does not stop while the box waits for a core.
func (l *loop) read(s socket, most int, handle func(datagram []byte, arrived time.Duration)) {
	for more := true; more && most > 0; most -= inboxSize {
		more = l.inbox.read(s, func(datagram []byte, waited time.Duration) { handle(datagram, l.clock()-waited) })
	}
}

// post hands over the messages that are for other loops and boxes.
func (l *loop) post() {
	for i, messages := range l.toLoops {
		if other := l.loops[i]; len(messages) > 0 {
			other.mu.Lock()
			other.mail, l.toLoops[i] = append(other.mail, messages...), messages[:0]
			other.mu.Unlock()
		}
	}
	if len(l.toBoxes) > 0 {
		l.trunk.carry(l.now, l.toBoxes)
		l.toBoxes = l.toBoxes[:0]
	}
}

func (l *loop) collectMail() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, message := range l.mail {
		l.lateness.addMessage(l.now - message.At)
		l.due.push(message)
	}
	l.mail = l.mail[:0]
}

func (l *loop) deliverDue() {
	for l.due.next() <= l.now {
		message := l.due.pop()
		s := l.byNode[message.To]
		s.due = message.At
		s.end.Deliver(&message.Message)
		message.recycle()
	}
}

// flush sends what the tick has gathered, and returns when there is next something to do.
func (l *loop) flush() time.Duration {
	l.post()
	for _, s := range l.stations {
		if s.showBeacon(); l.now >= s.nextScan {
			s.nextScan = s.end.NextScan(l.now)
			l.scanner.Scan(s.end)
		}
		if s.line != nil {
			s.line.Flush(l.now)
		}
	}
	if l.index == 0 && l.trunk != nil && l.now >= l.trunk.nextRound {
		l.trunk.spreadNews()
	}
	return min(l.due.next(), l.rules.Channels().Next(), l.world.Next(), l.nextCount)
}

// Now implements air.Medium.
func (l *loop) Now() time.Duration { return l.now }

// Carry implements air.Medium.
func (l *loop) Carry(message *air.Message) {
	switch kept, to := keep(message), l.byNode[message.To]; {
	case to == nil:
		l.toBoxes = append(l.toBoxes, kept)
	case to.loop == l:
		l.due.push(kept)
	default:
		l.toLoops[to.loop.index] = append(l.toLoops[to.loop.index], kept)
	}
}

// Held implements air.Medium.
func (l *loop) Held(node, peer int, up bool) {
	l.recorder.Hold(record.Hold{At: l.now, A: node, B: peer, Up: up})
}
