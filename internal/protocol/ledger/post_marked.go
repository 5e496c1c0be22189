package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/debts"
)

// noteLastMarked is for a post that resigns. Only it can say where its term's marks end, since any saved mark may be behind.
// The fact waits for the chores, as the election is in the middle of a step.
func (l *Ledger) noteLastMarked(now time.Duration) {
	if l.closed || l.term.ID() != l.post.term {
		return
	}
	last := l.term.Before
	if l.mark.packets > l.term.First {
		p, ok := l.parsed(l.mark.packets - 1)
		if !ok {
			return
		}
		last = p.Through()
	}
	if l.post.press.Head.Updates > l.term.Before {
		l.lastMarked = debts.End{Term: l.term.Term, Updates: last}
		l.choresBy(now)
	}
}

func (l *Ledger) tellLastMarked(now time.Duration) {
	if end := l.lastMarked; !end.Term.IsZero() {
		l.lastMarked = debts.End{}
		l.learn(now, nil, l.keys.SignLastMarked(end.Term, end.Updates))
	}
}
