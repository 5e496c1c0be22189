package pool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/tagged"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/journal"
	"tidecast/internal/protocol/uplink/try"
)

// The journal has the clock, neighbours' tallies, and two keys for each item. The node's own get their notes at once, so a note that is found alone tells of a loss.
const clockKey journal.Key = 0

const (
	// diskPatience is how long a disk that does not answer may hold up a report that could leave.
	diskPatience = 10 * time.Second
	// loosePatience is how long the post has to accept an urgent report that is not saved, before its caller is told of the doubt.
	loosePatience = 5 * time.Second
	// A disk that fails is tried again after retryGap. After unreadPatience, what it has not read holds up nothing, and is tried every lateRetryGap.
	retryGap, unreadPatience, lateRetryGap = time.Second, 30 * time.Second, 10 * time.Second
)

// saving is how far an item's try has come on its way to the disk.
type saving struct {
	isSaved, isWriting bool
	// isStale says that it has changed during that write.
	isStale bool
	// isNew says that it can still be refused.
	isNew bool
	// saveAt, unless zero, is when a failed write is tried again.
	saveAt time.Duration
	// callers have yet to hear whether it is queued.
	callers []func(Entry, error)
}

// isAwaited is true of a try that its caller may yet be refused.
func (s *saving) isAwaited() bool { return len(s.callers) > 0 }

// disk is how far the node has come with what it found at its start.
type disk struct {
	unread             error
	openedAt, rereadAt time.Duration
	isOverdue          bool
	// wasBlank says that no earlier run had left its clock there.
	wasBlank bool
	old      oldFiles
}

func (p *Pool) open(now time.Duration) {
	p.journal = journal.New(journal.Config{
		FS: p.FS, Random: p.Random, Lost: p.heardLoss,
		Disks: [...]ledger.Disk{journal.OwnUrgent: p.UrgentDisk, journal.KeptUrgent: p.WardDisk, journal.Routine: p.Disk},
	})
	p.disk.openedAt, p.disk.old.taken = now, map[string]bool{}
	p.load(now)
	if p.disk.wasBlank = !p.clock.hasHeard; len(p.own.all()) > 0 { // the last run may have died before it had synced them
		p.journal.Write(journal.Routine, func(time.Duration, error) {})
	}
}

// mayReplaceAnother reports that programs may still be retrying what they gave to an earlier disk of this member's.
func (p *Pool) mayReplaceAnother(now time.Duration) bool {
	const longestRetry = time.Hour
	return p.mayFollowAnother() && now < p.disk.openedAt+longestRetry
}

// mayFollowAnother is true of a blank disk that has joined a running site.
func (p *Pool) mayFollowAnother() bool { return p.disk.wasBlank && !p.Stream.SawFounding() }

// load adds what the disk has not given before.
func (p *Pool) load(now time.Duration) {
	var found []*item
	for _, r := range p.journal.Load() {
		if r.Key == clockKey {
			p.clock.restore(now, r.Value)
			continue
		} else if r.Key < oldKey(0, 0) {
			p.tallies[r.Key] = r.Value
			continue
		}
		key := r.Key &^ 1
		if len(found) == 0 || found[len(found)-1].key != key {
			found = append(found, &item{key: key})
		}
		if it := found[len(found)-1]; r.Key == key {
			it.note = p.readNote(r.Value)
		} else {
			it.try, it.isDraft = p.readTry(r.Value)
		}
	}
	p.admitAll(now, found)
	p.disk.unread, p.disk.rereadAt = errors.Join(p.journal.Unread(), p.convert(now)), now+retryGap
	if p.disk.isOverdue = now >= p.disk.openedAt+unreadPatience; p.disk.isOverdue {
		p.disk.rereadAt = now + lateRetryGap
	}
}

func tryFields(raw *[]byte, isDraft *bool) tagged.List { return tagged.List{raw, isDraft} }

func (it *item) tryRecord() journal.Record {
	return journal.Record{Key: it.key + 1, Value: tryFields(new(it.try.AppendWhole(nil)), &it.isDraft).Append(nil)}
}

// readTry passes over another site's.
func (p *Pool) readTry(record []byte) (t *try.Try, isDraft bool) {
	var raw []byte
	tryFields(&raw, &isDraft).Read(record)
	t, _ = p.Notary.Reopen(raw)
	return t, isDraft
}

// admitAll takes items from the disk, each with a note, a try or both. An earlier reading may have given the other.
func (p *Pool) admitAll(now time.Duration, found []*item) {
	for _, it := range found {
		if known := p.byKey[it.key]; known != nil && (known.try != nil || known.isSaved || it.try == nil) {
			it.note, it.try = note{}, nil
		} else if known != nil {
			it.note = known.note
			p.fates.remove(known)
		}
		if it.try != nil {
			saved := it.note
			it.note, it.hash, it.isSaved = p.noteOf(it.try), it.try.Hash, true
			it.fate, it.at, it.lostSubject, it.isHandedBack = saved.fate, saved.at, saved.lostSubject, saved.isHandedBack
			it.isDraft, it.mayBeKnown = it.isDraft && it.isOwn && !p.clock.isGreeted, true
		}
	}
	slices.SortFunc(found, byAge)
	for _, it := range found {
		if it.isOwn {
			p.clock.raise(now, it.Stamp.Clock)
		} else {
			p.clock.hear(now, it.Stamp.Clock)
		}
		switch twin := p.byHash[it.hash]; {
		case twin != nil && twin.key != it.key: // which a neighbour has handed back
			if twin.isSaved || twin.fate == Accepted {
				p.forget(now, it)
			}
			continue
		case it.try == nil && !it.isOwn:
			if p.byKey[it.key] == nil {
				p.forget(now, it)
			}
			continue
		case it.fate == Accepted || it.fate == Replaced:
			p.keepEnded(now, it)
		case it.try == nil:
			it.fate = Lost
			p.keepEnded(now, it)
			continue
		default:
			p.shelve(now, it)
			p.outdate(now, it)
		}
		if it.isOwn && it.ID != 0 {
			p.outbox.follow(it)
		}
	}
	p.fates.epoch = 0 // so that their places are looked at
}

// save writes a try that waits, or writes it again.
func (p *Pool) save(now time.Duration, it *item) {
	if it.isStale = it.isWriting; it.isStale {
		return
	}
	class, records := journal.Routine, []journal.Record{it.tryRecord()}
	if it.isOwn {
		records = append(records, journal.Record{Key: it.key, Value: it.record()}, journal.Record{Key: clockKey, Value: p.clock.record(now)})
	}
	if it.Urgent && it.isOwn {
		class = journal.OwnUrgent
	} else if it.Urgent {
		class = journal.KeptUrgent
	}
	it.isWriting, it.saveAt = true, 0
	p.journal.Write(class, func(now time.Duration, err error) { p.heardWrite(now, it, err) }, records...)
}

func (p *Pool) heardWrite(now time.Duration, it *item, err error) {
	wasNew := it.isNew && it.leaveAt > now
	mayWait := it.Urgent && (!wasNew || p.Carrier.HasWay()) // for the post to accept it; see tendDisk
	it.isWriting, it.isSaved, p.due = false, it.isSaved || err == nil, now
	switch {
	case it.shelf == nil: // it has ended meanwhile
		if it.isSaved = it.isSaved && p.byHash[it.hash] == it; !it.isSaved {
			p.journal.Note(now, it.key+1, nil)
		}
	case err == nil:
		if it.isNew = false; it.isStale {
			it.leaveAt = min(it.leaveAt, now+diskPatience)
			p.save(now, it)
		} else {
			it.leaveAt = min(it.leaveAt, now)
		}
		p.answer(it, nil)
		p.tellSaved(it)
		p.outdate(now, it)
	case it.isOwn && it.Urgent && vfs.IsFull(err) && p.giveUpAccepted(now):
		p.save(now, it)
	case wasNew && !mayWait && !errors.Is(err, journal.ErrMayStay):
		p.refuse(now, it, fmt.Errorf("%w: %w", ErrUnsaved, err))
	default: // it leaves from memory, and so keeps its turn if a restart finds it after all
		if it.leaveAt, it.saveAt = min(it.leaveAt, now), now+retryGap; !mayWait {
			p.answer(it, fmt.Errorf("%w: %w", ErrInDoubt, err))
		}
	}
}

// heardLoss is for a record that the disk has destroyed while the node ran.
func (p *Pool) heardLoss(now time.Duration, key journal.Key) {
	switch it := p.byKey[key&^1]; {
	case it == nil:
	case it.shelf != nil:
		p.save(now, it)
	case key == it.key:
		p.journal.Note(now, key, it.record())
	}
}

func (p *Pool) answer(it *item, err error) {
	callers := it.callers
	it.callers = nil
	for _, tell := range callers {
		tell(p.describe(it), err)
	}
}

// tendDisk keeps a disk that fails or hangs from holding up an urgent report, or its caller.
func (p *Pool) tendDisk(now time.Duration) {
	if p.disk.unread != nil && p.hasCome(now, p.disk.rereadAt) {
		p.load(now)
		p.due = now
	}
	for _, s := range p.shelves {
		for lane := range s.lanes {
			for _, it := range s.lanes[lane].items {
				if it.saveAt != 0 && p.hasCome(now, it.saveAt) {
					p.save(now, it)
				}
				if !it.isAwaited() || !it.Urgent {
					continue
				}
				if it.leaveAt == control.Never {
					it.leaveAt = it.waitsSince + diskPatience
				}
				if p.hasCome(now, it.leaveAt+loosePatience) {
					p.answer(it, fmt.Errorf("%w: the disk has not saved it, so the node sends it from memory for as long as it runs", ErrInDoubt))
				}
			}
		}
	}
}
