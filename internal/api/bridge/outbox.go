package bridge

import (
	"cmp"
	"context"
	"sync"
	"time"
	"unsafe"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
)

const (
	// OutboxRoom is the memory that waiting messages may take. Urgent ones have as much again.
	OutboxRoom = 128 << 20
	// indexCost is the memory of a message beside its subject and body: itself, rounded up as it is allocated, and its places in lists.
	indexCost = int(unsafe.Sizeof(Message{})) + 64
	// stopTime is how long a bridge that is told to stop waits for the mesh to accept what it has taken.
	stopTime = 5 * time.Second
)

// Outbox holds what a bridge has taken until the mesh accepts it. Each message has one record in one spool, and
// once offered keeps its publisher and counter. Those are saved before the post sees them, and new offers go under
// a name that no earlier run has used. So whatever a run fails to save, no later one takes a new message for an old.
type Outbox struct {
	*Bridge
	// groups name the spools that it takes up. It writes new ones in the first.
	groups []string
	// spillFrom is the memory from which saved bodies are left to the disk, and room that from which whole messages are.
	spillFrom, room int
	// Withholds says which of the messages that it takes or finds must wait for somebody's word.
	Withholds func(*Message) bool
	// DropsOffers says that this run or an earlier one may have called Drop, which leaves gaps in a series.
	DropsOffers bool
	// WritesAhead is for messages that nobody else keeps.
	WritesAhead bool
	// OnAdd and onAccept hear of each message that it takes and that the mesh accepts. Both are called under its lock.
	OnAdd    func(*Message)
	OnAccept func(*Message, tidecast.Cursor)
	// OnFound, if set, hears of each message in a spool that it takes up, even one that is settled.
	OnFound func(*Message)
	// Summarize, if set, is called under its lock before spools are removed. What it returns is called once all that it has taken by then is saved.
	Summarize func() (save func())
	// AfterWrite comes before any offer is let go, and before the next write. It asks for marks if a later run could give repeats of unsaved offers none.
	AfterWrite func(error) (mustMark bool)
	// SendWithheld runs beside the lanes, for withheld messages that the bridge sends in a way of its own.
	SendWithheld func(context.Context, *client.Client)
	work         chan struct{}
	// leasedAt is when the lease on which its offers depend was last asked for. It is zero if they depend on none.
	leasedAt time.Time

	saving   sync.Mutex // is taken before mu, and guards the spools' files
	failures map[string]int
	foreign  map[string]bool // spools that are not for this bridge

	// summarizedBelow is the serial of the first spool that may have messages which the last summary lacks.
	summarizedBelow int

	// writingAhead is taken after saving and before mu.
	writingAhead  sync.Mutex
	isAheadBarred bool
	added         chan struct{}

	mu sync.Mutex
	// unwritten are the new messages that are yet to be written ahead.
	unwritten []*Message
	// written is closed once all that have been added are, and is then nil. The disk has been at that since unwrittenSince.
	written        chan struct{}
	unwrittenSince time.Time
	queue          *queue
	spools         []*spool
	current        *spool // takes the new messages
	serial         int    // the highest of any spool's
	facts          spoolFacts
	series         [LaneCount]Offer // the last that this run has numbered
	feeds          [LaneCount]*feed
	lastTurn       uint64
	arrivals       arrivals
	// delivered is how many updates the stream had when a node last told.
	delivered uint64
	postName  string // of the node that it sends to
	obstacle  string // that keeps it from sending, by the last survey
	held      int    // messages that the mesh has not accepted
	memory    int    // of those
	// shelved counts those of them that the queue does not have. Only the loose ones take memory.
	shelved, looseMemory int
	// isCramped says that the disk was below its reserve at the last write.
	isCramped bool
	// calledFor are the subjects whose urgent messages wait for any that are shelved.
	calledFor map[string]bool
}

func (b *Bridge) NewOutbox(groups ...string) *Outbox {
	o := &Outbox{
		Bridge: b, groups: groups, spillFrom: OutboxRoom / 4, room: OutboxRoom, work: make(chan struct{}, 1), added: make(chan struct{}, 1),
		Withholds:    func(m *Message) bool { return m.Withheld },
		SendWithheld: func(context.Context, *client.Client) {},
		OnAdd:        func(*Message) {}, OnAccept: func(*Message, tidecast.Cursor) {},
		AfterWrite: func(error) bool { return false },
		failures:   map[string]int{}, foreign: map[string]bool{}, calledFor: map[string]bool{}, obstacle: noAnswer, facts: spoolFacts{Format: spoolFormat}, serial: 1,
	}
	o.queue = newQueue(func(old *Message) {
		o.finish(old)
		o.Count(1, "replaced a waiting position with the unit's newer one, since %s", o.whyWaiting())
	})
	o.listSpools()
	return o
}

// Add takes a message, which only the outbox may then touch. It does not wait. One that comes marked as accepted is only remembered.
func (o *Outbox) Add(m *Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.AddLocked(m)
}

// AddLocked is Add for a caller that has the lock.
func (o *Outbox) AddLocked(m *Message) {
	// Files share no spool with other messages, which an earlier release must be able to publish.
	if s := o.current; s == nil || s.weight >= spoolSize || o.isCramped && s.weight >= crampedSpoolSize || (m.File != "") != (s.format == formatWithFiles) {
		o.beginSpool()
	}
	s := o.current
	m.spool, m.ID, m.Arrived, m.size = s, s.lastID+1, time.Now(), len(m.Body)
	if o.OnAdd(m); m.File != "" {
		s.format = formatWithFiles
	}
	s.lastID, s.unsettled, s.weight = m.ID, s.unsettled+1, s.weight+m.size+progressRoom
	if o.WritesAhead {
		if o.written == nil {
			o.unwrittenSince = m.Arrived
		}
		if o.unwritten == nil {
			o.written = make(chan struct{})
		}
		o.unwritten = append(o.unwritten, m)
		sleep.Wake(o.added)
	}
	if o.Touch(m); o.mustShelve() && m.canBeShelved() {
		o.shelve(m)
	} else if !m.Accepted {
		o.hold(m)
		o.queue.add(m.Arrived, m)
	}
}

func (o *Outbox) beginSpool() {
	o.serial++
	o.current = newSpool(o.groups[0], o.serial)
	o.spools = append(o.spools, o.current)
}

func (o *Outbox) hold(m *Message) {
	o.held, o.memory, m.Withheld = o.held+1, o.memory+m.cost(), o.Withholds(m)
	if o.arrivals.add(m, o.held); m.Urgent && o.shelved > 0 {
		o.calledFor[m.Subject] = true
	}
}

func (m *Message) cost() int { return indexCost + len(m.Subject) + len(m.Body) }

func (o *Outbox) setBody(m *Message, body []byte) {
	o.memory += len(body) - len(m.Body)
	m.Body = body
}

// Touch has a message's progress saved.
func (o *Outbox) Touch(m *Message) {
	if !m.changed {
		m.changed, m.spool.changed = true, append(m.spool.changed, m)
	}
	sleep.Wake(o.work)
}

// finish notes that a message needs no more sending.
func (o *Outbox) finish(m *Message) {
	o.setBody(m, nil)
	o.held, o.memory, m.Accepted = o.held-1, o.memory-m.cost(), true
	o.advance(m)
}

// Drop is finish for messages that another bridge has published. No stream may have them.
func (o *Outbox) Drop(list []*Message) {
	for _, m := range list {
		if m.Accepted {
			continue
		}
		if o.finish(m); m.IsOffered() {
			o.series[m.Offer.Lane] = Offer{} // which may now have a gap
		}
	}
	if len(list) > 0 {
		o.queue.merge(time.Now(), nil)
	}
}

func (o *Outbox) advance(m *Message) {
	if o.Touch(m); m.settled() {
		m.spool.unsettled--
	}
}

// Drain waits for the mesh to accept everything. A bridge's outboxes share one stopTime.
func (o *Outbox) Drain(ctx context.Context) {
	if o.stopBy.IsZero() {
		o.stopBy = time.Now().Add(stopTime)
	}
	for o.Unaccepted() > 0 && time.Now().Before(o.stopBy) && sleep.For(ctx, SaveGap) {
	}
}

func (o *Outbox) Unaccepted() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held
}

// whyWaiting needs the lock.
func (o *Outbox) whyWaiting() string {
	return cmp.Or(o.obstacle, "the post has yet to accept what came earlier")
}

// NoRoom says that the outbox is full, and why.
func (o *Outbox) NoRoom() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return "the bridge has no room for more in memory or on its disk, since " + o.whyWaiting()
}

// AwaitRoom waits no longer once ctx has ended, since a socket holds only so much.
func (o *Outbox) AwaitRoom(ctx context.Context, isUrgent func() bool) {
	for !o.HasRoom(isUrgent()) && sleep.For(ctx, SaveGap) {
		o.Say("%s: senders must wait", o.NoRoom())
	}
}
