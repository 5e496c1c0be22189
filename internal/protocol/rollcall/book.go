package rollcall

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

const (
	bookFormat = 2
	// A book has the newest mostKept orders that are acknowledged, and as many that are only received.
	mostKept = 512
	// saveGap is the least time between writes for orders that are only received.
	saveGap = 10 * time.Second
	// checkGap is how often the files are read back.
	checkGap = 10 * time.Second
	// A book that could not all be read is tried again. The gap grows, since a bad disk may be slow to fail.
	readGapStep, mostReadGap = 250 * time.Millisecond, time.Minute
)

// bookNames are two values that each have the whole book, since no other disk has this node's acknowledgements.
var bookNames = [2]string{"orders", "orders-copy"}

// IsMembersOwn reports that a file speaks for the member that saved it.
func IsMembersOwn(name string) bool { return strings.HasPrefix(name, bookNames[0]) }

// Why an order cannot be acknowledged or asked about.
var (
	ErrNoSuchOrder = errors.New("this node has no urgent update with that number")
	ErrUnsaved     = errors.New("the acknowledgement could not be saved")
)

// entry is an order that the node has had. Name is its first place, and Place where it was last read.
type entry struct {
	Name, Place packet.Origin
	Likeness    ledger.Likeness
	State       State
}

func placeOf(at ledger.Cursor) packet.Origin { return packet.Origin{Term: at.Term, Seq: at.Seq} }

// book outlasts the orders' packets, which a tablet may shed or may have held only in memory.
type book struct {
	*Config
	values  [2]*store.Value // nil while the disk will not open them
	entries []entry         // by name
	saving  []entry         // acknowledgements that count once they are synced
	unsaved bool
	saveAt  time.Duration
	checkAt time.Duration

	allRead         bool
	readAt, readGap time.Duration
}

// open takes in whatever can be read now.
func (b *book) open() (err error) {
	var newest [2][]byte
	allRead := true
	for i, name := range bookNames {
		if b.values[i] == nil {
			var unopened error
			if b.values[i], newest[i], unopened = store.OpenValue(b.FS, b.Disk, name); b.values[i] == nil {
				allRead, err = false, unopened
				continue
			}
			b.unsaved = b.unsaved || unopened != nil
		}
		remnants, complete := store.Remnants(b.FS, name) // a book only grows, so any old copy is true
		for _, saved := range append(remnants, newest[i]) {
			b.takeIn(saved)
		}
		allRead = allRead && complete
	}
	b.allRead, b.unsaved = allRead, b.unsaved || !bytes.Equal(newest[0], newest[1])
	return err
}

func (b *book) takeIn(saved []byte) {
	if len(saved) == 0 || saved[0] != bookFormat {
		return
	}
	entries := make([]entry, len(saved[1:])/binary.Size(entry{}))
	_, _ = binary.Decode(saved[1:], binary.BigEndian, entries) // they fit
	for _, e := range entries {
		b.add(e)
	}
}

func (b *book) isOpen() bool { return b.values[0] != nil && b.values[1] != nil }

func (b *book) find(name packet.Origin) (at int, found bool) {
	return slices.BinarySearchFunc(b.entries, name, func(e entry, name packet.Origin) int {
		return cmp.Or(e.Name.Term.Compare(name.Term), cmp.Compare(e.Name.Seq, name.Seq))
	})
}

func (b *book) state(name packet.Origin) State {
	if at, found := b.find(name); found {
		return b.entries[at].State
	}
	return Missing
}

func (b *book) add(e entry) (changed bool) {
	at, found := b.find(e.Name)
	if !found {
		b.entries = slices.Insert(b.entries, at, entry{})
	}
	old := b.entries[at]
	if e.State, e.Likeness = max(e.State, old.State), cmp.Or(e.Likeness, old.Likeness); e == old {
		return false
	}
	b.entries[at] = e
	if b.shareAcknowledgement(e.Likeness); len(b.entries) > 2*mostKept {
		left := map[State]int{}
		for _, e := range b.entries {
			left[e.State]++
		}
		b.entries = slices.DeleteFunc(b.entries, func(e entry) bool { left[e.State]--; return left[e.State] >= mostKept })
	}
	return true
}

// shareAcknowledgement has it count for each place at which one order was logged.
func (b *book) shareAcknowledgement(likeness ledger.Likeness) {
	isAcknowledged := func(e entry) bool { return e.Likeness == likeness && e.State == Acknowledged }
	if likeness == (ledger.Likeness{}) || !slices.ContainsFunc(b.entries, isAcknowledged) {
		return
	}
	for i := range b.entries {
		if b.entries[i].Likeness == likeness {
			b.entries[i].State = Acknowledged
		}
	}
}

func (b *book) receive(name, place packet.Origin, likeness ledger.Likeness) (changed bool) {
	changed = b.add(entry{name, place, likeness, Received})
	b.unsaved = b.unsaved || changed
	return changed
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
	if b.unsaved, b.saveAt = false, now+saveGap; !b.isOpen() {
		if err := b.open(); err != nil {
			done(now, err)
			return
		}
	}
	data, _ := binary.Append([]byte{bookFormat}, binary.BigEndian, slices.Concat(b.entries, b.saving)) // they have a fixed size
	var results []error
	for _, value := range b.values {
		value.Set(data, func(now time.Duration, err error) {
			if results = append(results, err); len(results) == len(b.values) {
				done(now, cmp.Or(results...))
			}
		})
	}
}

// orderAt has the name and likeness of an order that the node has had at that place.
func (b *book) orderAt(at ledger.Cursor) (_ entry, found bool) {
	if at.Site != b.Identity.Site {
		return entry{}, false
	}
	if i := slices.IndexFunc(b.entries, func(e entry) bool { return e.Place == placeOf(at) || e.Name == placeOf(at) }); i >= 0 {
		return b.entries[i], true
	}
	order, found := b.Stream.OrderAt(at.Seq)
	return entry{Name: order.FirstPlace(), Likeness: order.Likeness}, found && order.Cursor == at && b.Stream.Holds(order.From, order.To)
}

// Acknowledge takes an order's cursor or bare number. done hears once that is synced, which needs no link.
func (r *RollCall) Acknowledge(now time.Duration, at ledger.Cursor, done func(error)) {
	b, at := &r.book, r.config.Stream.Complete(at)
	e, found := b.orderAt(at)
	if !found {
		done(ErrNoSuchOrder)
		return
	} else if b.state(e.Name) == Acknowledged {
		done(nil)
		return
	}
	if e.Likeness == (ledger.Likeness{}) { // a long order, which nobody has read here since the book was saved
		e.Likeness = b.Stream.LikenessAt(at)
	}
	e.Place, e.State = placeOf(at), Acknowledged
	b.saving = append(b.saving, e)
	b.save(now, func(now time.Duration, err error) {
		i := slices.Index(b.saving, e)
		if b.saving = slices.Delete(b.saving, i, i+1); err != nil {
			done(fmt.Errorf("%w: %w", ErrUnsaved, err))
			return
		}
		b.add(e)
		r.answerer.stir(now)
		done(nil)
	})
}

// IsConfirmed reports that the post which now calls the roll has confirmed this node's acknowledgement of an order.
func (r *RollCall) IsConfirmed(at ledger.Cursor) bool {
	e, found := r.book.orderAt(r.config.Stream.Complete(at))
	return found && slices.ContainsFunc(r.answerer.call.questions, func(q question) bool {
		return q.name == e.Name && r.answerer.told[q.number] == Acknowledged
	})
}

// State is how far the order of that name has got with this node.
func (r *RollCall) State(name packet.Origin) State { return r.book.state(name) }

// Acknowledgements lists the orders that this node has acknowledged, by their first places.
func (r *RollCall) Acknowledgements() (places []ledger.Cursor) {
	for _, e := range r.book.entries {
		if e.State == Acknowledged {
			places = append(places, ledger.Cursor{Site: r.config.Identity.Site, Term: e.Name.Term, Seq: e.Name.Seq})
		}
	}
	return places
}
