package rollcall

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

const (
	bookFormat = 3
	// A book has every acknowledgement that it owes the post, the latest mostKept others, and as many orders that are only received.
	mostKept = 512
	// saveGap is the least time between writes for orders that are only received. It is soleGap if the log does not have them.
	saveGap, soleGap = 10 * time.Second, time.Second
	// checkGap is how often the files are read back.
	checkGap = 10 * time.Second
	// A book that could not all be read is tried again. The gap grows, since a bad disk may be slow to fail.
	readGapStep, mostReadGap = 250 * time.Millisecond, time.Minute
)

// bookNames are two values that each have the whole book, since at first no other disk has this node's acknowledgements.
var bookNames = [2]string{"orders", "orders-copy"}

// IsMembersOwn reports that a file speaks for the member that saved it.
func IsMembersOwn(name string) bool { return strings.HasPrefix(name, bookNames[0]) }

// entry is an order that the node has had at some Place. One that has had several places has an entry for each, and those share the rest.
type entry struct {
	Name ledger.Name
	// First is where it was first accepted. It is zero if the node has only been told that it holds the order.
	First, Place packet.Origin
	State        State
	// ConfirmedIn is the term whose post has saved the acknowledgement.
	ConfirmedIn packet.Term
}

func entryOf(u ledger.Update) entry {
	return entry{Name: u.Name, First: u.FirstPlace(), Place: placeOf(u.Cursor), State: Received}
}

func placeOf(at ledger.Cursor) packet.Origin { return packet.Origin{Term: at.Term, Seq: at.Seq} }

// book outlasts the orders' packets, which a tablet may shed or may have held only in memory.
type book struct {
	*Config
	values          [2]*store.Value // nil while the disk will not open them
	entries         []entry         // in the order in which they were received, or else acknowledged
	saving          []entry         // acknowledgements that count once they are synced
	trimmedTo       int             // entries
	unsaved         bool
	savedAt, saveAt time.Duration
	checkAt         time.Duration

	// onAcknowledgement hears of each that is made or confirmed.
	onAcknowledgement func(now time.Duration, order ledger.Name)

	allRead, oneRead bool
	readAt, readGap  time.Duration
}

// open takes in whatever can be read now.
func (b *book) open() (err error) {
	var newest [2][]byte
	allRead := true
	for i, name := range bookNames {
		if b.values[i] == nil {
			var unopened error
			if b.values[i], newest[i], unopened = store.OpenValue(b.FS, cmp.Or(b.BookDisk, b.Disk), name); b.values[i] == nil {
				allRead, err = false, unopened
				continue
			}
			b.unsaved = b.unsaved || unopened != nil
		}
		remnants, complete := store.Remnants(b.FS, name) // a book only grows, so any old copy is true
		for _, saved := range append(remnants, newest[i]) {
			b.takeIn(saved)
		}
		allRead, b.oneRead = allRead && complete, b.oneRead || complete
	}
	b.allRead, b.unsaved = allRead, b.unsaved || !bytes.Equal(newest[0], newest[1])
	return err
}

func (b *book) takeIn(saved []byte) {
	var entries []entry
	if rest, found := bytes.CutPrefix(saved, []byte{bookFormat}); found {
		entries = decodeAll[entry](rest)
	} else if rest, found := bytes.CutPrefix(saved, []byte{placedFormat}); found {
		entries = upgradeEntries(rest)
	}
	for _, e := range entries {
		b.add(e)
	}
}

func decodeAll[T any](saved []byte) []T {
	all := make([]T, len(saved)/binary.Size(new(T)))
	_, _ = binary.Decode(saved, binary.BigEndian, all) // they fit
	return all
}

func (b *book) isOpen() bool { return b.values[0] != nil && b.values[1] != nil }

// find returns zero for an order that the book lacks.
func (b *book) find(name ledger.Name) entry {
	for i := range slices.Backward(b.entries) {
		if b.entries[i].Name == name {
			return b.entries[i]
		}
	}
	return entry{}
}

func (b *book) state(name ledger.Name) State { return b.find(name).State }

// isOwed reports that no honest post has saved an acknowledgement.
func (b *book) isOwed(e entry) bool { return e.State == Acknowledged && !b.isHonest(e.ConfirmedIn) }

func (b *book) owed() (orders []ledger.Name) {
	for _, e := range b.entries {
		if b.isOwed(e) {
			orders = append(orders, e.Name)
		}
	}
	return slices.Compact(orders)
}

// add also knows an order by its places, since an earlier release's book has no true names for crews' reports.
func (b *book) add(e entry) (changed bool) {
	isSame := func(old *entry) bool { return old.Name == e.Name || old.Place == e.Place || old.First == e.Place }
	var places []entry
	for i := range b.entries {
		if old := &b.entries[i]; isSame(old) {
			places = append(places, *old)
			e.State, e.ConfirmedIn = max(e.State, old.State), cmp.Or(e.ConfirmedIn, old.ConfirmedIn)
			if old.Place == e.Place {
				e.First = cmp.Or(e.First, old.First)
			}
		}
	}
	if slices.Contains(places, e) {
		return false
	}
	b.entries = slices.DeleteFunc(b.entries, func(old entry) bool { return isSame(&old) })
	for _, old := range places {
		if old.Place != e.Place {
			b.entries = append(b.entries, entry{e.Name, old.First, old.Place, e.State, e.ConfirmedIn})
		}
	}
	if b.entries = append(b.entries, e); len(b.entries) > b.trimmedTo+mostKept/2 {
		b.trim()
	}
	return true
}

// trim keeps those that were read last, and the newest in the stream, which the log may not have.
func (b *book) trim() {
	left, numbers := map[State]int{}, make([]uint64, len(b.entries))
	for i, e := range b.entries {
		left[e.State]++
		numbers[i] = e.Place.Seq
	}
	slices.Sort(numbers)
	newest := numbers[max(len(numbers)-mostKept/2, 0)]
	b.entries = slices.DeleteFunc(b.entries, func(e entry) bool {
		left[e.State]--
		return left[e.State] >= mostKept && e.Place.Seq < newest && !b.isOwed(e)
	})
	b.trimmedTo = len(b.entries)
}

// note is add for what need not be saved at once.
func (b *book) note(e entry) (changed bool) {
	changed = b.add(e)
	b.unsaved = b.unsaved || changed
	return changed
}

func (b *book) noteConfirmed(now time.Duration, name ledger.Name) {
	for i := range b.entries {
		if e := &b.entries[i]; e.Name == name && b.isOwed(*e) {
			e.ConfirmedIn, b.unsaved = b.Stream.TermID(), true
			b.onAcknowledgement(now, name)
		}
	}
}

func (b *book) deadline() time.Duration {
	due := control.Never
	if !b.allRead {
		due = b.readAt
	}
	if b.unsaved {
		due = min(due, b.saveAt)
	}
	if b.hasFilesToCheck() {
		due = min(due, b.checkAt)
	}
	return due
}

func (b *book) hasFilesToCheck() bool { return b.isOpen() && len(b.entries) > 0 }

func (b *book) noteSaved(_ time.Duration, err error) { b.unsaved = b.unsaved || err != nil }

// wake reports whether it tried to read more of the book.
func (b *book) wake(now time.Duration) (reread bool) {
	if reread = !b.allRead && now >= b.readAt; reread {
		b.readGap = min(b.readGap+readGapStep, mostReadGap)
		b.readAt, _ = now+b.readGap, b.open() // allRead says how it went
	}
	if b.unsaved && now >= b.saveAt {
		b.save(now, b.noteSaved)
	}
	if b.hasFilesToCheck() && now >= b.checkAt {
		b.checkAt = now + checkGap
		for _, value := range b.values {
			value.Check(b.noteSaved)
		}
	}
	return reread
}

func (b *book) save(now time.Duration, done store.Done) {
	if b.unsaved, b.savedAt, b.saveAt = false, now, now+saveGap; !b.isOpen() {
		if err := b.open(); err != nil {
			done(now, err)
			return
		}
	}
	b.write(Received, func(now time.Duration, err error) {
		if !vfs.IsFull(err) {
			done(now, err)
			return
		}
		b.unsaved = true
		b.write(Acknowledged, done)
	})
}

// write saves the entries that have got at least that far. On a full disk one of the two files will do.
func (b *book) write(least State, done store.Done) {
	entries := slices.DeleteFunc(slices.Concat(b.entries, b.saving), func(e entry) bool { return e.State < least })
	data, _ := binary.Append([]byte{bookFormat}, binary.BigEndian, entries) // they have a fixed size
	var results []error
	for _, value := range b.values {
		value.Set(data, func(now time.Duration, err error) {
			if results = append(results, err); len(results) < len(b.values) {
				return
			}
			if err = cmp.Or(results...); least == Acknowledged && vfs.IsFull(err) && slices.Contains(results, nil) {
				err = nil
			}
			done(now, err)
		})
	}
}

// orderAt is an order that the node has read at that place, or that was first accepted there.
func (b *book) orderAt(at ledger.Cursor) (_ entry, found bool) {
	for _, e := range b.entries {
		if at.Site == b.Identity.Site && e.First.Seq > 0 && (e.Place == placeOf(at) || e.First == placeOf(at)) {
			return e, true
		}
	}
	return entry{}, false
}
