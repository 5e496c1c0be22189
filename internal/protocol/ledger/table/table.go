// Package table holds one update for each subject that has a value, in the order of the subjects.
package table

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"
	"weak"

	"github.com/google/btree"
)

const (
	// Limit is the weight of values at which a post takes no new subject. Each has that of its label and value, and Overhead.
	// Stamped removals have as much again, and past that the oldest go.
	Limit, Overhead = 64 << 20, 100
	// mostChanges is how far a watcher may fall behind before it must compare whole views. It is several pages' worth.
	mostChanges = 1 << 14
	degree      = 32
)

// Need says how full a table may be for an update to get room. Nothing can use up that of a higher one.
type Need uint8

// An Optional update can go without its subject. A Command is a mark, an end or a change of crew.
const (
	Optional Need = iota
	Routine
	Urgent
	Command
)

// Table belongs to one goroutine, but its views may go to any.
type Table struct {
	// Weight is that of all its entries, and Removed that of the removals among them. Changes counts those that it has gained or lost.
	Weight, Removed int
	Changes         uint64

	View
	// These are in the order of their deadlines.
	expiring, removals *btree.BTreeG[packed]
	// unsettled and disputed have the subjects of such entries.
	unsettled, disputed *btree.BTreeG[string]
	changed             []string // the subjects of the latest changes

	loans     []weak.Pointer[Loan] // the oldest first
	discarded uint64               // the bytes of all entries that it has lost
	auditDue  int
}

// New returns an empty table.
func New() *Table {
	isDueSooner := func(a, b packed) bool {
		return cmp.Or(cmp.Compare(a.deadline(), b.deadline()), strings.Compare(a.subject(), b.subject())) < 0
	}
	return &Table{
		View:     View{btree.NewG(degree, func(a, b packed) bool { return a.subject() < b.subject() }), new(models)},
		expiring: btree.NewG(degree, isDueSooner), removals: btree.NewG(degree, isDueSooner),
		unsettled: btree.NewOrderedG[string](degree), disputed: btree.NewOrderedG[string](degree),
	}
}

// Put replaces any entry of the same subject.
func (t *Table) Put(e Entry) {
	p := t.models.pack(e)
	if old, _ := t.entries.ReplaceOrInsert(p); old != p {
		t.replaced(e.Subject(), old)
		if t.Weight += e.Weight(); e.Removes() && e.deadline() > 0 {
			t.removals.ReplaceOrInsert(p)
			t.Removed += e.Weight()
		}
	}
	if e.deadline() > 0 {
		t.expiring.ReplaceOrInsert(p)
	}
	if e.IsUnsettled() {
		t.unsettled.ReplaceOrInsert(p.subject())
	}
	if e.IsDisputed() {
		t.disputed.ReplaceOrInsert(p.subject())
	}
}

// Unsettled yields the subjects of such entries, or only of those that are disputed. The table must not change meanwhile.
func (t *Table) Unsettled(onlyDisputed bool) iter.Seq[string] {
	subjects := t.unsettled
	if onlyDisputed {
		subjects = t.disputed
	}
	return func(yield func(string) bool) { subjects.Ascend(yield) }
}

// Delete leaves no trace of a subject.
func (t *Table) Delete(subject string) {
	if old, found := t.entries.Delete(key(subject)); found {
		t.replaced(subject, old)
	}
}

func (t *Table) replaced(subject string, old packed) {
	if t.Weight -= old.weight(); old != "" && old.deadline() > 0 {
		t.expiring.Delete(old)
		if _, wasRemoval := t.removals.Delete(old); wasRemoval {
			t.Removed -= old.weight()
		}
	}
	t.discarded, t.auditDue = t.discarded+uint64(len(old)), t.auditDue-1
	t.unsettled.Delete(subject)
	t.disputed.Delete(subject)
	if len(t.changed) == mostChanges {
		t.changed = slices.Clone(t.changed[mostChanges/2:]) // watchers may still be reading the old list
	}
	t.changed, t.Changes = append(t.changed, strings.Clone(subject)), t.Changes+1
}

// Replace makes those entries, which are in order, the only ones past after and up to last. An empty last is past every subject.
func (t *Table) Replace(after, last string, entries []Entry) {
	var gone []string
	for old := range t.After(after) {
		if last != "" && old.Subject() > last {
			break
		}
		if _, stays := Search(entries, old.Subject()); !stays {
			gone = append(gone, old.Subject())
		}
	}
	for _, subject := range gone {
		t.Delete(subject)
	}
	for _, e := range entries {
		t.Put(e)
	}
}

// Search is a binary search of entries that are in order.
func Search(entries []Entry, subject string) (at int, found bool) {
	return slices.BinarySearchFunc(entries, subject, func(e Entry, subject string) int { return strings.Compare(e.Subject(), subject) })
}

// Due lists the entries whose time is up by then.
func (t *Table) Due(by time.Time) (due []Entry) {
	t.expiring.Ascend(func(p packed) bool {
		isDue := p.deadline() <= by.UnixMilli()
		if isDue {
			due = append(due, t.models.unpack(p))
		}
		return isDue
	})
	return due
}

// DueBetween lists the subjects under a prefix whose values outlast one time and not a later one.
func (t *Table) DueBetween(after, by time.Time, prefix string) (subjects []string) {
	first := key("") + packed(binary.AppendUvarint(nil, uint64(max(0, after.UnixMilli())+1))) + "\x00"
	t.expiring.AscendGreaterOrEqual(first, func(p packed) bool {
		isDue := p.deadline() <= by.UnixMilli()
		if isDue && strings.HasPrefix(p.subject(), prefix) && !t.removals.Has(p) {
			subjects = append(subjects, p.subject())
		}
		return isDue
	})
	return subjects
}

// NextDue is when the first entry's time is up, if any has an expiry.
func (t *Table) NextDue() (time.Time, bool) {
	first, found := t.expiring.Min()
	if !found {
		return time.Time{}, false
	}
	return time.UnixMilli(first.deadline()), true
}

// ValueWeight is the Weight of a subject's entry, or 0 if that is a removal.
func (t *Table) ValueWeight(subject string) int {
	p := t.find(subject)
	if p != "" && p.deadline() > 0 && t.removals.Has(p) {
		return 0
	}
	return p.weight()
}

// TrimRemovals forgets the oldest of those that are past their limit.
func (t *Table) TrimRemovals() {
	for t.Removed > Limit {
		oldest, _ := t.removals.Min()
		t.Delete(oldest.subject())
	}
}

// Crowded is the oldest removal that it has, if older ones may have gone before their time, and otherwise "".
func (t *Table) Crowded() Entry {
	if oldest, _ := t.removals.Min(); t.Removed > Limit-Limit/16 {
		return t.models.unpack(oldest)
	}
	return ""
}

// Snapshot is the table as it is now. It takes no time, and no memory until the table changes.
func (t *Table) Snapshot() View { return View{t.entries.Clone(), t.models} }

// View is a table's entries. The zero value has none.
type View struct {
	entries *btree.BTreeG[packed]
	models  *models
}

// Len counts them.
func (v View) Len() int {
	if v.entries == nil {
		return 0
	}
	return v.entries.Len()
}

// Get returns a subject's entry, or "".
func (v View) Get(subject string) Entry { return v.models.unpack(v.find(subject)) }

func (v View) find(subject string) (p packed) {
	if v.Len() > 0 {
		p, _ = v.entries.Get(key(subject))
	}
	return p
}

// After yields the entries that follow a subject. The table must not change meanwhile.
func (v View) After(subject string) iter.Seq[Entry] { return v.unpacked(v.from(subject + "\x00")) }

// Under yields the entries whose subjects begin so, as After does.
func (v View) Under(prefix string) iter.Seq[Entry] { return v.unpacked(v.under(prefix)) }

func (v View) unpacked(all iter.Seq[packed]) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		all(func(p packed) bool { return yield(v.models.unpack(p)) })
	}
}

func (v View) from(subject string) iter.Seq[packed] {
	return func(yield func(packed) bool) {
		if v.Len() > 0 {
			v.entries.AscendGreaterOrEqual(key(subject), yield)
		}
	}
}

func (v View) under(prefix string) iter.Seq[packed] {
	return func(yield func(packed) bool) {
		v.from(prefix)(func(p packed) bool { return strings.HasPrefix(p.subject(), prefix) && yield(p) })
	}
}
