package backlog

import (
	"time"

	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

// A holder can come in reach anywhere, and nobody tells this node. So what the fetcher remembers of a loss is no answer
// for a reader: that takes a search which came here after the reader did. See journal/bugs/hole-is-told-from-memory.md.

// Each search floods the mesh. So those for a reader that keeps asking are apart by this part of the time that it has waited.
const doubtsPerWait = 4

// question is whether the gap of a wait is lost. The zero value has not been asked.
type question struct {
	open  bool
	after uint64 // the last search that came before it
	// An answer stands until closeAt, so that every reader at that place gets it.
	answered bool
	closeAt  time.Duration
}

func (b *Backlog) packetsOf(gap Gap) stretch.Stretch {
	return stretch.Stretch{Branch: b.term, From: gap.From, To: gap.To}
}

func (b *Backlog) answer(q *question, gap Gap) (lost bool) {
	if !q.open || b.pastAbsent(gap.From, fetch.Unfound) == gap.From {
		*q = question{open: true, after: b.fetcher.Searches()}
	}
	_, unasked := b.unaskedRemains(gap)
	q.answered = b.isLost(gap) && !unasked && b.fetcher.CheckedAfter(q.after, b.packetsOf(gap))
	return q.answered
}

func (b *Backlog) followQuestion(now time.Duration, w *wait) {
	switch q := &w.question; {
	case !q.answered:
		if w.missedAt == now {
			b.fetcher.Doubt(now, b.packetsOf(w.gap), (now-w.since)/doubtsPerWait)
		}
	case q.closeAt == 0:
		q.closeAt = now + waitSpan
		fallthrough
	case now < q.closeAt:
		b.expireAt = min(b.expireAt, q.closeAt)
	default:
		*q = question{}
	}
}
