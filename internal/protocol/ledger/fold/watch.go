package fold

import (
	"iter"
	"time"

	"tidecast/internal/protocol/ledger/table"
)

// Watch is what a reader of the table keeps between its turns. The zero value is ready.
type Watch struct {
	// Prefix is how the subjects start that it wants.
	Prefix string
	// OnlyExact has it given no changes while the table is not exact.
	OnlyExact bool
	// Unsettled says that the node may be about to hear of much more, so that nothing is to be called exact yet.
	Unsettled bool
	// CutOff says that it may never get all that it has heard of, so that what it holds must do.
	CutOff bool
	// Stalled says that the post is silent and nothing comes. Serve then sets CutOff if no node in reach has what the table lacks.
	Stalled bool

	table   *table.Table // of which it has had view, at so many changes
	view    table.View
	changes uint64
	due     uint64 // the packets that were accepted when it first saw that table
}

// News is what one turn tells a reader.
type News struct {
	// Reset says that it must first forget all that it has had.
	Reset bool
	// Changes, unless nil, yields subjects with their entries, or with "" for none. Any goroutine may read them.
	Changes iter.Seq2[string, table.Entry]
	// Whole says that the reader then has every subject, as it was at most a sweep of pages ago.
	Whole bool
	// Exact says that it has the fold of the updates up to Through, less what had expired by Time. That covers all that had
	// been accepted when it began, unless it is Partial.
	Exact, Partial bool
	Through        uint64
	Time           time.Time
	// Behind says that it should ask again several times a second.
	Behind bool
}

// Tell follows Advance. The node has heard that the post had made so many packets, though it may lack their mark.
func (k *Keeper) Tell(w *Watch, made uint64) (news News) {
	marked := k.history.Marked()
	if w.table != k.Table {
		news.Reset = w.view != table.View{}
		w.table, w.view, w.due = k.Table, table.View{}, marked
	}
	if k.term == nil {
		news.Behind = true
		return news
	}
	if w.Unsettled {
		w.due = marked
	}
	if w.CutOff && k.Exact() && k.work > 0 {
		w.due = min(w.due, k.At)
	}
	news.Exact = !w.Unsettled && k.Exact() && k.At >= max(min(w.due, marked), made)
	news.Whole, news.Partial, news.Through, news.Time = news.Exact || k.whole, k.Partial, k.last.through, k.last.time
	news.Behind = !news.Exact || k.At < marked
	if isNew := w.view == (table.View{}); (isNew || w.changes != k.Table.Changes) && (news.Exact || !w.OnlyExact) {
		w.view, news.Changes = k.Table.Since(w.view, w.changes, w.Prefix)
		w.changes = k.Table.Changes
	}
	return news
}
