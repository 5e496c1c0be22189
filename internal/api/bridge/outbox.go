package bridge

import (
	"context"
	"sync"
	"time"

	"tidecast"
)

const (
	// outboxRoom is the memory that waiting messages may take. Urgent ones have as much again.
	outboxRoom = 128 << 20
	// indexCost is the memory of a message whose body is only in its spool.
	indexCost = 256
	// stopTime is how long a bridge that is told to stop waits for the mesh to accept what it has taken.
	stopTime = 5 * time.Second
)

// outbox holds what a bridge has taken until the mesh accepts it. Each message has one record in one spool, and
// once offered keeps its publisher and counter. Those are saved before the post sees them, and new offers go under
// a name that no earlier run has used. So whatever a run fails to save, no later one takes a new message for an old.
type outbox struct {
	*Bridge
	// groups name the spools that it takes up. It writes new ones in the first.
	groups []string
	// spillFrom is the memory from which saved bodies are left to the disk.
	spillFrom int
	// withholds says which of the messages that it takes or finds must wait for somebody's word.
	withholds func(*message) bool
	work      chan struct{}
	// leasedAt is when the lease on which its offers depend was last asked for. It is zero if they depend on none.
	leasedAt time.Time

	saving   sync.Mutex // is taken before mu, and guards the spools' files
	failures map[string]int
	foreign  map[string]bool // spools that are not for this bridge

	mu       *sync.Mutex // is shared with any partner
	partner  *outbox     // has other messages of the same subjects
	queue    *queue
	spools   []*spool
	current  *spool // takes the new messages
	serial   int    // the highest of any spool's
	facts    spoolFacts
	series   [laneCount]offer // the last that this run has numbered
	feeds    [laneCount]*feed
	lastTurn uint64
	// delivered is how many updates the stream had when a node last told.
	delivered uint64
	postName  string // of the node that it sends to
	// heardAfter is how many it had before any other bridge can have heard a group's datagram that is read now.
	// accounted are the updates that can be no copy of such a one.
	heardAfter uint64
	isPlaced   bool
	accounted  recentCursors
	// lastEqual has the latest of those for each key, while that lies beyond heardAfter.
	lastEqual map[uint64]tidecast.Cursor
	// unoffered has a broker's messages in the order of their arrival, from the first that is waiting.
	unoffered []*message
	held      int // messages that the mesh has not accepted
	memory    int // of those
	sided     int // how many of those are in sidings
	// reached has each series' last counter that is known to be accepted, and resumed the last that has been taken up from another run.
	reached map[string]offer
	resumed map[string]uint64
}

func (b *Bridge) newOutbox(groups ...string) *outbox {
	o := &outbox{
		Bridge: b, mu: new(sync.Mutex), groups: groups, spillFrom: outboxRoom / 4, work: make(chan struct{}, 1),
		withholds: func(m *message) bool { return m.withheld },
		lastEqual: map[uint64]tidecast.Cursor{}, reached: map[string]offer{}, resumed: map[string]uint64{},
		failures: map[string]int{}, foreign: map[string]bool{}, facts: spoolFacts{Format: spoolFormat}, serial: 1,
	}
	o.queue = newQueue(func(old *message) {
		o.finish(old)
		o.count(1, "the mesh is behind: replaced a waiting position with the unit's newer one")
	})
	o.listSpools()
	return o
}

// keepOrderWith has a subject's messages go in the order of their arrival, whichever of two outboxes they are in. Nothing else may yet
// be using the receiver. The other goes on waiting for it once it is closed, until it has a new partner or is parted.
func (o *outbox) keepOrderWith(other *outbox) {
	other.mu.Lock()
	defer other.mu.Unlock()
	o.mu, o.partner, other.partner = other.mu, other, o
	wake(other.work)
}

func (o *outbox) part() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.partner = nil
	wake(o.work)
}

func (o *outbox) hasRoom(urgent bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.memory < outboxRoom || urgent && o.memory < 2*outboxRoom
}

// add takes a message, which only the outbox may then touch. It does not wait. One that comes marked as accepted is only remembered.
func (o *outbox) add(m *message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.current == nil || o.current.weight >= spoolSize {
		o.serial++
		o.current = newSpool(o.groups[0], o.serial)
		o.spools = append(o.spools, o.current)
	}
	s := o.current
	m.spool, m.ID, m.Arrived, m.size = s, s.lastID+1, time.Now(), len(m.Body)
	if m.Group != "" {
		m.After, m.Placed, m.Follows = o.heardAfter, o.isPlaced, o.lastEqual[m.Key]
	}
	s.lastID, s.unsettled, s.weight = m.ID, s.unsettled+1, s.weight+m.size+progressRoom
	if o.touch(m); !m.Accepted {
		if o.hold(m); m.siding != nil && !m.siding.isOpen {
			m.siding.waiting, o.sided = append(m.siding.waiting, m), o.sided+1
		} else {
			o.queue.add(m.Arrived, m)
		}
	}
}

func (o *outbox) hold(m *message) {
	o.held, o.memory, m.withheld = o.held+1, o.memory+indexCost+len(m.Body), o.withholds(m)
	if m.Link != 0 {
		o.unoffered = append(o.unoffered, m)
	}
}

func (o *outbox) setBody(m *message, body []byte) {
	o.memory += len(body) - len(m.Body)
	m.Body = body
}

// touch has a message's progress saved.
func (o *outbox) touch(m *message) {
	if !m.changed {
		m.changed, m.spool.changed = true, append(m.spool.changed, m)
	}
	if m.handover != nil {
		m.handover.touch(m)
	}
	wake(o.work)
}

// finish notes that a message needs no more sending.
func (o *outbox) finish(m *message) {
	o.setBody(m, nil)
	o.held, o.memory, m.Accepted = o.held-1, o.memory-indexCost, true
	if o.advance(m); o.partner != nil && len(o.partner.queue.parked) > 0 {
		wake(o.partner.work)
	}
}

// drop is finish for messages that another bridge has published. No stream may have them.
func (o *outbox) drop(list []*message) {
	for _, m := range list {
		if m.Accepted {
			continue
		}
		if o.finish(m); m.isOffered() {
			o.series[m.Offer.Lane] = offer{} // which may now have a gap
		}
	}
	if len(list) > 0 {
		o.queue.merge(time.Now(), nil)
	}
}

// disown notes that the broker will not deliver these messages again.
func (o *outbox) disown(list ...*message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range list {
		if m.isAtBroker() {
			m.Disowned = true
			o.advance(m)
		}
	}
}

func (o *outbox) advance(m *message) {
	if o.touch(m); m.settled() {
		m.spool.unsettled--
	}
}

// acceptedRun counts the messages at the start of a list that need no more sending.
func (o *outbox) acceptedRun(list []*message) (count int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for count < len(list) && list[count].Accepted {
		count++
	}
	return count
}

// drain waits for the mesh to accept everything. A bridge's outboxes share one stopTime.
func (o *outbox) drain(ctx context.Context) {
	if o.stopBy.IsZero() {
		o.stopBy = time.Now().Add(stopTime)
	}
	for o.unaccepted() > 0 && time.Now().Before(o.stopBy) && pause(ctx, saveGap) {
	}
}

func (o *outbox) unaccepted() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held
}
