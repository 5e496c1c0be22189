package bridge

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Past its memory an outbox shelves routine messages: it saves them as it does any, and then forgets them until it has room to read
// their spool again. Once one is shelved all later ones are, so they keep their order. An urgent message calls for
// those of its subject, and takes them along.

// shelf is the part of a spool that the queue does not have.
type shelf struct {
	// from is the first ID of it. Of the messages since, it has those that are routine and have had no offer.
	from  uint64
	count int
	// loose are those that are still in memory, since they or their progress have yet to be saved, or a broker may deliver them again.
	loose map[uint64]*Message
	// taken are the IDs of those that have been called for, and subjects has the hashes of the others'.
	taken, subjects map[uint64]bool
}

func (m *Message) canBeShelved() bool { return !m.Urgent && !m.Accepted && !m.IsOffered() }

func (o *Outbox) mustShelve() bool { return o.shelved > 0 || o.memory >= o.room }

// HasRoom is false for a routine message only once the disk is down to its reserve, or cannot keep up.
func (o *Outbox) HasRoom(urgent bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return urgent && o.memory < 2*o.room || !o.mustShelve() || o.memory < o.room+o.room/4 && o.DiskHasRoom(0)
}

func (o *Outbox) shelve(m *Message) {
	s := m.spool
	if s.shelf.count == 0 {
		s.shelf = shelf{from: m.ID, loose: map[uint64]*Message{}, taken: map[uint64]bool{}, subjects: map[uint64]bool{}}
	}
	s.shelf.count, s.shelf.loose[m.ID], o.shelved, o.held = s.shelf.count+1, m, o.shelved+1, o.held+1
	s.shelf.subjects[xxhash.Sum64String(m.Subject)], m.charge = true, m.cost()
	o.memory, o.looseMemory = o.memory+m.charge, o.looseMemory+m.charge
	o.forgetIfSaved(m)
}

// forgetIfSaved follows each write of a shelved message.
func (o *Outbox) forgetIfSaved(m *Message) {
	if !m.mayLeaveMemory() {
		return
	}
	if o.discharge(m); !m.changed && !m.IsAtBroker() {
		delete(m.spool.shelf.loose, m.ID)
	}
	m.Body = nil
}

// mayLeaveMemory is false for one that a broker keeps until the mesh has it, so that it does not depend on this disk.
func (m *Message) mayLeaveMemory() bool { return m.isSaved() && (!m.IsAtBroker() || m.Delivery.Early) }

func (o *Outbox) discharge(m *Message) {
	o.memory, o.looseMemory, m.charge = o.memory-m.charge, o.looseMemory-m.charge, 0
}

// shelfOf is the oldest spool whose shelf may have a subject, or nil.
func (o *Outbox) shelfOf(subject string) *spool {
	for _, s := range o.spools {
		if s.shelf.count > 0 && s.shelf.subjects[xxhash.Sum64String(subject)] {
			return s
		}
	}
	return nil
}

// nextShelf says which is to be read, if there is room, and whether for all its messages or only those that are called for.
func (o *Outbox) nextShelf() (next *spool, all bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for subject := range o.calledFor {
		if s := o.shelfOf(subject); s == nil {
			delete(o.calledFor, subject)
		} else if (o.memory < 2*o.room || !o.queue.isBusyWith(subject)) && (next == nil || byAge(s, next) < 0) {
			next = s
		}
	}
	if next != nil || o.shelved == 0 || o.memory-o.looseMemory >= o.room-o.room/4 {
		return next, false
	}
	return o.spools[slices.IndexFunc(o.spools, func(s *spool) bool { return s.shelf.count > 0 })], true
}

// isBusyWith reports that a subject has a message which need not wait for a shelf.
func (q *queue) isBusyWith(name string) bool {
	s := q.subjects[name]
	return s != nil && (s.offered > 0 || !s.waiting[0].Urgent)
}

// unshelve gives the queue what there is room for. An error is that of a read which it will try again.
func (o *Outbox) unshelve() error {
	for s, all := o.nextShelf(); s != nil; s, all = o.nextShelf() {
		var saved []*Message
		if s.Size > 0 {
			data, err := o.readPatiently(s)
			if err != nil {
				return err
			}
			saved, _ = (&spool{RecordFile: RecordFile{Name: s.Name}}).parse(data[:min(int64(len(data)), s.Size)])
		}
		o.takeFromShelf(s, saved, all)
	}
	return nil
}

func (o *Outbox) takeFromShelf(s *spool, saved []*Message, all bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	byID, now := maps.Clone(s.shelf.loose), time.Now()
	for _, m := range saved {
		if m.ID >= s.shelf.from && m.canBeShelved() && byID[m.ID] == nil && !s.shelf.taken[m.ID] {
			m.spool, m.Body, byID[m.ID] = s, nil, m
		}
	}
	due := maps.Clone(o.calledFor)
	maps.DeleteFunc(due, func(subject string, _ bool) bool { return o.shelfOf(subject) != s })
	lost := s.shelf.count - len(byID)
	if lost > 0 {
		s.damaged = true
		o.Count(lost, "lost %d messages, since they cannot be read from %s", lost, o.PathOf(s.Name))
	}
	s.unsettled, s.shelf.count, o.shelved, o.held = s.unsettled-lost, s.shelf.count-lost, o.shelved-lost, o.held-lost
	clear(s.shelf.subjects)
	for _, m := range slices.SortedFunc(maps.Values(byID), ByArrival) {
		if !all && !due[m.Subject] {
			s.shelf.subjects[xxhash.Sum64String(m.Subject)] = true
			continue
		}
		o.discharge(m)
		delete(s.shelf.loose, m.ID)
		s.shelf.taken[m.ID], s.shelf.count, o.shelved, o.held = true, s.shelf.count-1, o.shelved-1, o.held-1
		o.hold(m)
		o.queue.add(now, m)
	}
	if s.shelf.count == 0 {
		s.shelf = shelf{}
	}
}

// takeFound holds or shelves the unsettled messages of a spool that another run has left. It returns those that stay in memory.
func (o *Outbox) takeFound(s *spool, found []*Message) (kept []*Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spools = append(o.spools, s)
	slices.SortFunc(o.spools, byAge)
	o.facts.merge(s.facts)
	shelves := o.mustShelve()
	for _, m := range found {
		if !m.isSaved() {
			o.Touch(m)
		}
		if m.tried, o.lastTurn = m.IsOffered(), max(o.lastTurn, m.Offer.Turn); m.Accepted || o.memory > o.spillFrom && !m.IsOffered() && m.mayLeaveMemory() {
			m.Body = nil
		}
		if m.Body = bytes.Clone(m.Body); shelves && m.canBeShelved() {
			o.shelve(m)
		} else if !m.Accepted {
			o.hold(m)
		}
		if !shelves || !m.canBeShelved() || m.IsAtBroker() {
			kept = append(kept, m)
		}
	}
	return kept
}

func (m *Message) isShelved() bool { return m.spool.shelf.loose[m.ID] == m }
