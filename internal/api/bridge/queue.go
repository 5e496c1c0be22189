package bridge

import (
	"container/heap"
	"time"
)

const (
	// keepingUp is the wait up to which messages go in the order of their coming, and none is replaced.
	keepingUp = time.Second
	// largeMessage is the size from which one would hold up those behind it.
	largeMessage = 16 << 10

	// A lane's window is the weight that it may have at the post. There a message can no longer be passed or replaced.
	leastWindow, mostWindow = 16 << 10, 8 << 20
	// postWaitTarget is how long a message may wait at the post before the window counts as too large.
	postWaitTarget = 500 * time.Millisecond
	// bookkeeping is roughly what a message costs beside its body.
	bookkeeping = 128
	// mostOffered is how many messages the largest window holds.
	mostOffered = mostWindow/bookkeeping + 1
)

// message is an update on its way through a bridge. Its exported fields are what the spool keeps.
type message struct {
	// Subject is a topic or a uid. The messages of one subject keep their order.
	Subject string    `json:"subject"`
	Body    []byte    `json:"body"`
	Arrived time.Time `json:"arrived"`
	Urgent  bool      `json:"urgent,omitzero"`
	// Position is the time of a position, which a later one of its subject may replace.
	Position time.Time `json:"position,omitzero"`
	// Delivery is set while a broker keeps the message too.
	Delivery delivery `json:"delivery,omitzero"`

	// Offer is set once it has a place in a publisher's series, under which the post takes it only once.
	Offer    offer `json:"offer,omitzero"`
	Accepted bool  `json:"accepted,omitzero"`

	id uint64 // in the order of arrival
	// stored is set while the spool has it.
	stored bool
}

type offer struct {
	Lane      laneKind `json:"lane"`
	Publisher string   `json:"publisher"`
	Counter   uint64   `json:"counter"`
}

// settled reports that nothing more need be known of it.
func (m *message) settled() bool { return m.Accepted && m.Delivery == (delivery{}) }

func (m *message) weight() int { return len(m.Body) + bookkeeping }

// laneKind sorts messages among publishers. The post keeps each publisher's order, so messages that
// must not wait for each other need different ones.
type laneKind uint8

const (
	urgentLane laneKind = 1 << iota
	largeLane
	laneCount = 4
)

// subject is the messages of one topic or uid that the mesh has yet to accept.
type subject struct {
	waiting []*message
	urgent  int // of waiting
	offered int // all on one lane
	lane    laneKind
	served  time.Time

	turn  time.Time // its place in the lane's line
	index int       // in that line, or -1
}

// lane is one publisher's series.
type lane struct {
	line           line
	offered        []*message
	weight, window int
}

// queue decides which message is offered next. It does no I/O.
type queue struct {
	subjects map[string]*subject
	lanes    [laneCount]lane
	// replaced hears of each position that gives way to a newer one.
	replaced func(*message)
}

func newQueue(replaced func(*message)) *queue {
	q := &queue{subjects: map[string]*subject{}, replaced: replaced}
	for kind := range q.lanes {
		q.lanes[kind].window = leastWindow
	}
	return q
}

// add takes a new message, or one from an earlier run, which may have been offered already.
func (q *queue) add(now time.Time, m *message) {
	s := q.subjects[m.Subject]
	if s == nil {
		s = &subject{index: -1}
		q.subjects[m.Subject] = s
	}
	if m.Offer != (offer{}) {
		s.lane = m.Offer.Lane
		q.offer(s, m)
		return
	}
	if s.waiting = append(s.waiting, m); m.Urgent {
		s.urgent++
	}
	q.replacePositions(now, s)
	q.enrol(s)
}

// replacePositions drops the positions that have had to wait, and that a newer one follows.
func (q *queue) replacePositions(now time.Time, s *subject) {
	for len(s.waiting) > 1 {
		old, next := s.waiting[0], s.waiting[1]
		if old.Position.IsZero() || next.Position.Before(old.Position) || now.Sub(old.Arrived) < keepingUp {
			return
		}
		s.waiting[0], s.waiting = nil, s.waiting[1:]
		q.replaced(old)
	}
}

// enrol puts a subject in line for the lane that its next message needs. An urgent message takes
// those before it along. A subject changes lanes only with nothing at the post, or its order could change.
func (q *queue) enrol(s *subject) {
	if len(s.waiting) == 0 {
		return
	}
	var kind laneKind
	if s.urgent > 0 {
		kind = urgentLane
	}
	if len(s.waiting[0].Body) >= largeMessage || s.offered > 0 && s.lane == kind|largeLane {
		kind |= largeLane
	}
	if s.index >= 0 && kind != s.lane {
		heap.Remove(&q.lanes[s.lane].line, s.index)
	}
	if s.index >= 0 || s.offered > 0 && kind != s.lane {
		return
	}
	// While the mesh keeps up this is the order of arrival. Behind that, it is turn and turn about.
	if s.lane, s.turn = kind, s.waiting[0].Arrived; s.served.Add(-keepingUp).After(s.turn) {
		s.turn = s.served.Add(-keepingUp)
	}
	heap.Push(&q.lanes[kind].line, s)
}

// next returns the message to offer on a lane, or nil if it has none or its window is full.
func (q *queue) next(now time.Time, kind laneKind) *message {
	l := &q.lanes[kind]
	if len(l.line) == 0 || l.weight >= l.window {
		return nil
	}
	s := heap.Pop(&l.line).(*subject)
	q.replacePositions(now, s)
	m := s.waiting[0]
	if s.waiting[0], s.waiting, s.served = nil, s.waiting[1:], now; m.Urgent {
		s.urgent--
	}
	q.offer(s, m)
	q.enrol(s)
	return m
}

func (q *queue) offer(s *subject, m *message) {
	l := &q.lanes[s.lane]
	l.offered, l.weight = append(l.offered, m), l.weight+m.weight()
	s.offered++
}

// accept returns a lane's first offer. The window grows only while it is what holds messages back.
func (q *queue) accept(kind laneKind, waitedAtPost time.Duration) *message {
	l := &q.lanes[kind]
	m := l.offered[0]
	l.offered[0], l.offered, l.weight = nil, l.offered[1:], l.weight-m.weight()
	if len(l.line) > 0 && waitedAtPost < postWaitTarget {
		l.window = min(l.window+m.weight()/2, mostWindow)
	} else {
		l.window = max(l.window-m.weight()/2, leastWindow)
	}
	s := q.subjects[m.Subject]
	if s.offered--; s.offered == 0 && len(s.waiting) == 0 {
		delete(q.subjects, m.Subject)
	}
	q.enrol(s)
	return m
}

// longestWait is that of the oldest message which the mesh has not accepted.
func (q *queue) longestWait(now time.Time) (longest time.Duration) {
	for _, s := range q.subjects {
		if len(s.waiting) > 0 {
			longest = max(longest, now.Sub(s.waiting[0].Arrived))
		}
	}
	for _, l := range q.lanes {
		for _, m := range l.offered {
			longest = max(longest, now.Sub(m.Arrived))
		}
	}
	return longest
}

// line is a heap of subjects, by turn.
type line []*subject

func (l line) Len() int { return len(l) }

func (l line) Less(i, j int) bool {
	if l[i].turn.Equal(l[j].turn) {
		return l[i].waiting[0].id < l[j].waiting[0].id
	}
	return l[i].turn.Before(l[j].turn)
}

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].index, l[j].index = i, j
}

func (l *line) Push(value any) {
	s := value.(*subject)
	s.index, *l = len(*l), append(*l, s)
}

func (l *line) Pop() any {
	last := len(*l) - 1
	s := (*l)[last]
	(*l)[last], *l, s.index = nil, (*l)[:last], -1
	return s
}
