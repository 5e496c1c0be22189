package table

import (
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"weak"
)

const (
	// lentBytes is what the views that watchers hold may keep in memory beside the table.
	lentBytes = 2 * Limit
	// A change may copy a node of the tree, of copyBytes. All the nodes of a view take slotBytes for each entry.
	copyBytes, slotBytes = 1200, 32
	// auditGap is how many changes or loans pass between looks at what the loans cost.
	auditGap = 256
)

// Loan is a watcher's view of the table as it once was. When such views take too much memory, the table takes some back.
type Loan struct {
	view atomic.Pointer[View]
	// These are as of the view.
	changes, discarded uint64
	count, weight      int
}

// IsGone says that the loan has been taken back. What Since has yielded of it may then be incomplete, so its watcher must start again.
func (l *Loan) IsGone() bool { return l != nil && l.view.Load() == nil }

// IsBehind says that the table has changed since.
func (l *Loan) IsBehind(t *Table) bool { return l == nil || l.changes != t.Changes }

// Since lends the table as it is now, and tells how that differs under a prefix from an old loan, which may be nil. It yields each such
// subject in order, with its value, its stamped removal or "". The work is left to whoever reads them, once, on any goroutine.
func (t *Table) Since(old *Loan, prefix string) (*Loan, iter.Seq2[string, Entry]) {
	now := t.lend()
	var changed []string
	if old != nil && t.Changes-old.changes <= uint64(len(t.changed)) {
		changed = t.changed[len(t.changed)-int(t.Changes-old.changes):]
	}
	return now, func(yield func(string, Entry) bool) {
		subjects := subjectsOfEither(old, now, prefix)
		if changed != nil {
			subjects = inOrder(changed, prefix)
		}
		for subject := range subjects {
			e, was := now.Get(subject), old.Get(subject)
			if old.IsGone() {
				now.view.Store(nil)
			}
			if now.IsGone() || e.value() != was.value() && !yield(subject, e) {
				return
			}
		}
		if old.IsGone() {
			now.view.Store(nil)
		} else if old != nil {
			old.view.Store(nil)
		}
	}
}

// inOrder sorts places and not subjects, which would take eight times the memory.
func inOrder(subjects []string, prefix string) iter.Seq[string] {
	var places []uint16
	for at, subject := range subjects {
		if strings.HasPrefix(subject, prefix) {
			places = append(places, uint16(at))
		}
	}
	slices.SortFunc(places, func(a, b uint16) int { return strings.Compare(subjects[a], subjects[b]) })
	places = slices.CompactFunc(places, func(a, b uint16) bool { return subjects[a] == subjects[b] })
	return func(yield func(string) bool) {
		for _, at := range places {
			if !yield(subjects[at]) {
				return
			}
		}
	}
}

// subjectsOfEither seeks anew at each step, so that a watcher that waits keeps no hold on either view.
func subjectsOfEither(a, b *Loan, prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for from := prefix; ; {
			next, other := a.firstFrom(from), b.firstFrom(from)
			if next == "" || other != "" && other < next {
				next = other
			}
			if next == "" || !strings.HasPrefix(next, prefix) || !yield(next) {
				return
			}
			from = next + "\x00"
		}
	}
}

func (l *Loan) look() View {
	if l != nil {
		if view := l.view.Load(); view != nil {
			return *view
		}
	}
	return View{}
}

// Get returns a subject's entry, or "", which means nothing if the loan IsGone afterwards.
func (l *Loan) Get(subject string) Entry { return l.look().Get(subject) }

func (l *Loan) firstFrom(subject string) string {
	for p := range l.look().from(subject) {
		return p.subject()
	}
	return ""
}

func (t *Table) lend() *Loan {
	if t.auditDue--; t.auditDue < 0 {
		t.auditDue = auditGap
		t.audit(max(lentBytes, 2*t.Weight))
	}
	l := &Loan{changes: t.Changes, discarded: t.discarded, count: t.Len(), weight: t.Weight}
	l.view.Store(new(t.Snapshot()))
	t.loans = append(t.loans, weak.Make(l))
	return l
}

// audit takes back loans until the rest cost at most limit. It spares the oldest, so that slow watchers finish in turn,
// and the newest, which those that keep up hold.
func (t *Table) audit(limit int) {
	var out []*Loan
	t.loans = slices.DeleteFunc(t.loans, func(w weak.Pointer[Loan]) bool {
		l := w.Value()
		isOut := l != nil && !l.IsGone()
		if isOut {
			out = append(out, l)
		}
		return !isOut
	})
	out = append(out, &Loan{changes: t.Changes, discarded: t.discarded})
	for {
		total, middle := 0, 0
		for i, l := range out[:len(out)-1] {
			if total <= limit/2 {
				middle = i
			}
			total += l.costBeside(out[i+1])
		}
		if total <= limit {
			return
		}
		out[middle].view.Store(nil)
		out = slices.Delete(out, middle, middle+1)
	}
}

// costBeside is at least the memory that a view does not share with a later one.
func (l *Loan) costBeside(later *Loan) int {
	return int(min((later.changes-l.changes)*copyBytes, uint64(l.count*slotBytes)) + min(later.discarded-l.discarded, uint64(l.weight-l.count*slotBytes)))
}
