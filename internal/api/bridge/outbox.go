package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// outboxRoom is the weight that may wait. Urgent messages have as much again.
	outboxRoom = 128 << 20
	// saveGap gathers the changes for one write of the spool. A bridge that is killed loses what it read in the last.
	saveGap = 10 * time.Millisecond
	// stopTime is how long a bridge that is told to stop waits for the mesh to accept what it has taken.
	stopTime = 5 * time.Second
)

// outbox holds what a bridge has taken until the mesh accepts it. A message's place in its publisher's
// series is saved before the post sees it, so that the next run repeats it under the same name.
type outbox struct {
	*Bridge
	work chan struct{}

	saving sync.Mutex // is taken before mu
	spool  *spool
	// former has messages that are moving to spool. It stays locked until they are saved or sent, or they would be sent from both.
	former *spool

	mu      sync.Mutex
	queue   *queue
	series  [laneCount]series
	lastID  uint64
	held    int // messages that the mesh has not accepted
	weight  int // of those
	unsaved map[uint64]*message
}

// series is how far a lane has come.
type series struct {
	last     offer
	released int         // of the lane's offers, how many may be sent
	bodies   chan []byte // to the present stream, if there is one
}

func (b *Bridge) newOutbox(s *spool) *outbox {
	o := &outbox{Bridge: b, work: make(chan struct{}, 1)}
	o.load(s)
	return o
}

// load starts from what a spool holds.
func (o *outbox) load(s *spool) {
	o.spool, o.held, o.weight, o.unsaved = s, 0, 0, map[uint64]*message{}
	o.queue = newQueue(func(old *message) {
		o.finish(old)
		o.count(1, "the mesh is behind: replaced a waiting position with the unit's newer one")
	})
	now := time.Now()
	// Offers come first, in their own order, which is not that of arrival.
	slices.SortStableFunc(s.found, func(a, b *message) int { return cmp.Compare(a.Offer.Counter-1, b.Offer.Counter-1) })
	for _, m := range s.found {
		if o.lastID = max(o.lastID, m.id); m.Arrived.After(now) { // the clock was put back
			m.Arrived = now
		}
		if !m.Accepted {
			o.hold(now, m)
		}
		if !m.Accepted && m.Offer != (offer{}) {
			o.series[m.Offer.Lane].last = m.Offer
		}
	}
	if s.found = nil; o.held > 0 {
		o.Notice(fmt.Sprintf("found %d waiting from the last run, in %s", o.held, s.path))
	}
}

// moveTo puts the messages, none of which has been offered, behind those of another spool, and removes the first.
func (o *outbox) moveTo(s *spool) error {
	o.saving.Lock()
	defer o.saving.Unlock()
	o.mu.Lock()
	var waiting []*message
	for _, subject := range o.queue.subjects {
		waiting = append(waiting, subject.waiting...)
	}
	slices.SortFunc(waiting, func(a, b *message) int { return cmp.Compare(a.id, b.id) })
	o.former = o.spool
	o.load(s)
	for _, m := range waiting {
		m.stored = false
		o.insert(m)
	}
	o.mu.Unlock()
	return o.write()
}

func (o *outbox) hasRoom(urgent bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.weight < outboxRoom || urgent && o.weight < 2*outboxRoom
}

// add takes a message, which only the outbox may then touch. It does not wait.
func (o *outbox) add(m *message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	m.Arrived = time.Now()
	o.insert(m)
}

func (o *outbox) insert(m *message) {
	o.lastID++
	m.id = o.lastID
	if m.Delivery == (delivery{}) {
		o.unsaved[m.id] = m
	}
	o.hold(time.Now(), m)
}

func (o *outbox) hold(now time.Time, m *message) {
	o.held, o.weight = o.held+1, o.weight+m.weight()
	o.queue.add(now, m)
	wake(o.work)
}

// finish notes that a message needs no more sending.
func (o *outbox) finish(m *message) {
	o.held, o.weight = o.held-1, o.weight-m.weight()
	m.Accepted, m.Body, o.unsaved[m.id] = true, nil, m
	wake(o.work)
}

func (o *outbox) isAccepted(m *message) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return m.Accepted
}

// disown notes that the broker will not deliver a message again.
func (o *outbox) disown(m *message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	m.Delivery, o.unsaved[m.id] = delivery{}, m
	wake(o.work)
}

// fillLanes gives the next messages their places.
func (o *outbox) fillLanes() {
	for kind := range laneKind(laneCount) {
		s := &o.series[kind]
		for s.bodies != nil {
			m := o.queue.next(time.Now(), kind)
			if m == nil {
				break
			}
			o.number(kind, m)
		}
	}
}

func (o *outbox) number(kind laneKind, m *message) {
	s := &o.series[kind]
	s.last.Counter++
	m.Offer, o.unsaved[m.id] = s.last, m
}

// restartSeries has a lane's offers go under a new name.
func (o *outbox) restartSeries(kind laneKind) {
	o.series[kind] = series{last: offer{Lane: kind, Publisher: rand.Text()}}
	for _, m := range o.queue.lanes[kind].offered {
		o.number(kind, m)
	}
	wake(o.work)
}

// save writes what has changed, and then lets the new offers go. They go even if the disk fails, since
// the mesh is then the only safe place for them.
func (o *outbox) save() error {
	o.saving.Lock()
	defer o.saving.Unlock()
	o.mu.Lock()
	o.fillLanes()
	var numbered [laneCount]offer
	for kind, s := range o.series {
		numbered[kind] = s.last
	}
	o.mu.Unlock()

	err := o.write()

	o.mu.Lock()
	defer o.mu.Unlock()
	for kind := range o.series {
		s := &o.series[kind]
		for offered := o.queue.lanes[kind].offered; s.last == numbered[kind] && s.released < len(offered); s.released++ {
			if s.bodies != nil {
				s.bodies <- offered[s.released].Body
			}
		}
	}
	return err
}

func (o *outbox) write() error {
	o.mu.Lock()
	changed, copies := o.unsaved, map[uint64]*message{}
	o.unsaved = map[uint64]*message{}
	for id, m := range changed {
		switch {
		case !m.settled():
			copies[id] = new(*m)
		case m.stored:
			copies[id] = nil
		default: // it came and went unsaved, as all do while the disk is full
			delete(changed, id)
		}
	}
	o.mu.Unlock()
	var err error
	if len(copies) > 0 {
		err = o.spool.save(copies)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil {
		o.say("cannot write %s (%v): what waits here is lost if this bridge stops", o.spool.path, err)
		maps.Copy(o.unsaved, changed)
		return err
	}
	for id, m := range changed {
		m.stored = copies[id] != nil
	}
	if former := o.former; former != nil {
		o.former = nil
		return errors.Join(os.Remove(former.path), former.db.Close())
	}
	return nil
}

// keepSaving runs until ctx ends.
func (o *outbox) keepSaving(ctx context.Context) {
	for gap := saveGap; pause(ctx, gap); {
		select {
		case <-ctx.Done():
		case <-o.work:
			if gap = saveGap; o.save() != nil {
				gap = retryGap
				wake(o.work)
			}
		}
	}
}

// drain waits up to stopTime for the mesh to accept everything.
func (o *outbox) drain(ctx context.Context) {
	for deadline := time.Now().Add(stopTime); o.unaccepted() > 0 && time.Now().Before(deadline) && pause(ctx, saveGap); {
	}
}

func (o *outbox) unaccepted() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.held
}

// close is for when nothing else uses the outbox.
func (o *outbox) close() error {
	err := o.write()
	if err != nil {
		err = fmt.Errorf("stopped with %d that the mesh has not accepted, and could not save them: %w", o.held, err)
	} else if o.held > 0 {
		o.Notice(fmt.Sprintf("stopped with %d that the mesh has not accepted; they go when this bridge next publishes (%s)", o.held, o.spool.path))
	}
	if o.former != nil {
		err = errors.Join(err, o.former.db.Close())
	}
	return errors.Join(err, o.spool.db.Close())
}
