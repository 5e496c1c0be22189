package fold

import (
	"iter"
	"time"

	"tidecast/internal/base/packet"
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
	// Stalled says that no post is heard and nothing comes. It is then given a Partial table, rather than wait for what no node in reach has.
	Stalled bool
	// Unheard is zero while the post is in touch, and otherwise a time that it has passed. What has expired by then is still in the table.
	Unheard time.Time

	ended time.Time    // it has none of the values that expire by then
	table *table.Table // of which it has had view
	view  *table.Loan
	due   uint64 // the packets that were accepted when it first saw that table
}

// MustStartAgain says that the reader was so slow that the table has taken its view back. Its last News may
// then have lacked some Changes, and nothing else in it holds. The next says Reset.
func (w *Watch) MustStartAgain() bool { return w.view.IsGone() }

// News is what one turn tells a reader.
type News struct {
	// Reset says that it must first forget all that it has had.
	Reset bool
	// Changes, unless nil, yields subjects with their entries, or with "" for none. Any goroutine may read them.
	Changes iter.Seq2[string, table.Entry]
	// Whole says that the reader then has every subject, as it was at most a sweep of pages ago.
	Whole bool
	// Paged, unless 0, says that each is at least as new as it was at that update.
	Paged uint64
	// Exact says that it has the fold of the updates up to Through, less what had expired by Time. That covers all that had
	// been accepted when it began, unless it is Partial.
	Exact, Partial bool
	Through        uint64
	Time           time.Time
	// Behind says that it should ask again several times a second.
	Behind bool
	// Expires says that it should ask again every second, since a value may expire with no packet to say so.
	Expires bool
}

// Serve does a turn's work for a reader, and reports whether more is ready.
func (k *Keeper) Serve(w *Watch, made uint64, isOver func() bool) (_ News, paused bool) {
	k.reader = w
	paused = k.Advance(isOver)
	k.reader = nil
	return k.Tell(w, made), paused
}

// Tell follows Advance. The node has heard that the post had made so many packets, though it may lack their mark.
func (k *Keeper) Tell(w *Watch, made uint64) (news News) {
	marked := k.history.Marked()
	if w.table != k.Table || w.MustStartAgain() {
		news.Reset = w.view != nil
		w.table, w.view, w.due, w.ended = k.Table, nil, marked, time.Time{}
	}
	if k.term == nil {
		news.Behind = true
		return news
	}
	if w.Unsettled {
		w.due = marked
	}
	news.Exact = !w.Unsettled && (k.Exact() && k.At >= max(min(w.due, marked), made) || k.stranded && (k.Exact() || w.OnlyExact))
	if !k.seekMissing() && w.OnlyExact { // a watcher will hear of a mend, and this reader would not
		news.Exact = false
	}
	if w.OnlyExact && !news.Exact && k.search.top+farBehind >= w.due {
		k.heldUntil = marked + packet.PageGap
	}
	news.Whole, news.Partial, news.Through, news.Time = news.Exact || k.whole, k.Partial() || k.stranded, k.last.through, k.last.time
	if k.doubts.Len() == 0 {
		news.Paged = k.pagedUpdates
	}
	news.Behind = !news.Exact || k.At < marked || len(k.holes.missing) > 0
	if _, news.Expires = k.Table.NextDue(); news.Exact || !w.OnlyExact {
		news.Changes = w.changes(news.Exact)
	}
	return news
}

// changes ends values by the post's unheard time. Once the table is exact and the post is heard, it gives back any that the post has kept.
func (w *Watch) changes(isExact bool) iter.Seq2[string, table.Entry] {
	before, isFirst := w.ended, w.view == nil
	var crossed []string
	switch {
	case w.Unheard.After(before) && isFirst:
		w.ended = w.Unheard
	case w.Unheard.After(before):
		w.ended, crossed = w.Unheard, w.table.DueBetween(before, w.Unheard, w.Prefix)
	case w.Unheard.IsZero() && isExact && !before.IsZero():
		w.ended, crossed = time.Time{}, w.table.DueBetween(time.Time{}, before, w.Prefix)
	}
	changed := func(func(string, table.Entry) bool) {}
	if w.view.IsBehind(w.table) {
		w.view, changed = w.table.Since(w.view, w.Prefix)
	} else if len(crossed) == 0 {
		return nil
	}
	view, ended := w.view, w.ended
	return func(yield func(string, table.Entry) bool) {
		tell := func(subject string, e table.Entry) bool {
			if e.HasExpired(ended) {
				return isFirst || yield(subject, "")
			}
			return yield(subject, e)
		}
		for subject, e := range changed {
			if !tell(subject, e) {
				return
			}
		}
		for _, subject := range crossed {
			if e := view.Get(subject); view.IsGone() || !tell(subject, e) {
				return
			}
		}
	}
}
