// Package classes is back-pressure over in-order classes, with no coding.
//
// Packet n is row n/K of class n%K. A node passes on each class in order, so it can tell what it holds
// with K counters, and the virtual queue of a link and class is the difference of two of them. The
// receiver weighs those queues and asks for each packet on one link, so that stale counters cost a
// wait and not a duplicate.
package classes

import (
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/lab/baseline/internal/reorder"
	"tidecast/internal/protocol/schedule"
)

// Count is the number of classes of the policy "classes", and the most that a report has room for.
const Count = 16

// rows has a count of rows for each class. masks has for each class a bit for each row, from the first
// that the receiver lacks.
type (
	rows  [Count]uint64
	masks [Count]uint64
)

// neighbour is both directions of one port.
type neighbour struct {
	link  *schedule.LinkView
	has   rows
	floor uint64
	supply
	wants, flying masks // what it asks for, and what of that is sent and unsettled
	gap           time.Duration
}

// Scheduler is a schedule.Policy.
type Scheduler struct {
	schedule.Unmetered
	schedule.Config
	classes    uint64
	reach      uint64 // how many rows of a class can be asked for at once
	buffer     *reorder.Buffer
	life       byte
	ports      []*neighbour // by port; nil where none has joined
	neighbours []*neighbour

	has   rows
	early masks // held, but behind a gap in their class
	loose masks // asked for before the link had them, so another may take them over
	// favoured is the link that has lately brought most of each class, or nil.
	favoured [Count]*neighbour

	tickAt  time.Duration
	changed bool // since requests were last placed
	waiting bool // a neighbour had something that this node lacked then
}

// New returns a scheduler of 1 to Count classes. Every node of a mesh must have the same number.
func New(now time.Duration, config schedule.Config, classes int) *Scheduler {
	s := &Scheduler{
		Config: config, classes: uint64(classes), reach: reachOf(classes), buffer: reorder.New(config),
		ports: make([]*neighbour, len(config.View.Links)), tickAt: now,
	}
	s.follow()
	return s
}

// Joined implements schedule.Policy.
func (s *Scheduler) Joined(now time.Duration, port control.Port) {
	n := &neighbour{link: &s.View.Links[port], supply: supply{servedAt: now}}
	for class := range n.taste {
		n.taste[class] = s.Random.Float64()
	}
	s.ports[port], s.neighbours = n, append(s.neighbours, n)
}

// Left implements schedule.Policy.
func (s *Scheduler) Left(_ time.Duration, port control.Port) {
	gone := s.ports[port]
	s.distrust(gone)
	s.ports[port] = nil
	s.neighbours = slices.DeleteFunc(s.neighbours, func(n *neighbour) bool { return n == gone })
}

// Reset implements schedule.Policy.
func (s *Scheduler) Reset(time.Duration) {
	s.buffer.Reset()
	s.follow()
}

// follow brings the classes' counters up to the buffer's prefix, or back to it if packets were dropped.
func (s *Scheduler) follow() {
	dropped := s.life != s.buffer.Life()
	if dropped {
		s.life, s.has, s.early, s.loose, s.favoured = s.buffer.Life(), rows{}, masks{}, masks{}, [Count]*neighbour{}
		for _, n := range s.neighbours {
			n.asked, n.share, n.gap = masks{}, [Count]float64{}, 0
		}
		s.changed = true
	}
	prefix := s.buffer.Prefix()
	row, next := prefix/s.classes, prefix%s.classes
	for class := range s.classes {
		if class < next {
			s.advance(class, reorder.Beyond(row+1, s.has[class]))
		} else {
			s.advance(class, reorder.Beyond(row, s.has[class]))
		}
	}
}

// advance moves a class's counter on by some rows, and past the early ones that follow them.
func (s *Scheduler) advance(class, by uint64) {
	if by += uint64(bits.TrailingZeros64(^(s.early[class] >> by))); by == 0 {
		return
	}
	s.has[class] += by
	s.early[class] >>= by
	s.loose[class] >>= by
	for _, n := range s.neighbours {
		n.asked[class] >>= by
		if n.has[class] < s.has[class] {
			n.tell(newsGap)
		} else {
			n.tell(idleGap)
		}
	}
	s.changed = true
}

// Step implements schedule.Policy.
func (s *Scheduler) Step(now time.Duration) time.Duration {
	prefix := s.buffer.Prefix()
	if s.buffer.Sync(now); s.buffer.Prefix() != prefix || s.life != s.buffer.Life() {
		s.follow()
	}
	if now >= s.tickAt {
		s.tick(now)
	}
	if s.changed {
		s.changed = false
		s.ask(now)
	}
	if s.waiting {
		return s.tickAt
	}
	return control.Never
}

// Received implements schedule.Policy.
func (s *Scheduler) Received(now time.Duration, port control.Port, data []byte) bool {
	number, packet, ok := reorder.ParseData(data)
	if !ok {
		return false
	}
	from, class := s.ports[port], number%s.classes
	from.servedAt, from.doubted = now, false
	place := number/s.classes - s.has[class]
	if place >= s.reach || !s.buffer.Add(now, number, packet) {
		return false
	}
	s.early[class] |= 1 << place
	for _, n := range s.neighbours {
		if n == from {
			n.asked[class] &^= 1 << place
		} else {
			n.withdraw(class, 1<<place)
		}
	}
	s.credit(class, from)
	s.follow()
	s.changed = true
	return true
}
