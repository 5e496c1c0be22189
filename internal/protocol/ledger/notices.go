package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/notices"
)

// The notices that a reader can get.
type (
	StrandedError    = notices.StrandedError
	UnknownTermError = notices.UnknownTermError
)

// MayTell reports whether a reader may have an update that it has read, and those before it. If not, ask again
// at that time, or once saved has been called for any reader.
func (l *Ledger) MayTell(now time.Duration, update Cursor, saved func()) (may bool, askAt time.Duration) {
	return l.notifier.MayTell(now, update, saved)
}

// SettleTold saves just how far readers have got. Call it before a clean stop.
func (l *Ledger) SettleTold() { l.notifier.Settle() }

// Shared is how many of the updates up to a cursor are those of the node's history.
func (l *Ledger) Shared(cursor Cursor) uint64 { return l.notifier.Shared(cursor) }

// Outruns reports whether a cursor is from a term that is newer than the node's, or says that the node's is void. Read returns nothing for it.
func (l *Ledger) Outruns(after Cursor) bool { return l.notifier.Outruns(after) }

// AwaitTerm is for a cursor that Outruns the node. It returns an *UnknownTermError once waiting is unlikely to help.
func (l *Ledger) AwaitTerm(now time.Duration, after Cursor, touch Touch) error {
	return l.notifier.AwaitTerm(now, after, touch.Live)
}

// ReadPastNumber is Read for a reader that began after a bare number, and has got as far as after.
func (l *Ledger) ReadPastNumber(progress *Progress, number uint64, after Cursor, limit int) ([]Update, error) {
	if mayRead, notice := l.notifier.JudgeNumber(number, after); notice != nil {
		return nil, notice
	} else if !mayRead {
		progress.Paused, progress.CaughtUp = false, false
		return nil, nil
	}
	found, err := l.readOn(progress, after, limit, nil)
	for i := range found {
		if u := found[i]; !u.Recovered || u.Again && l.Shared(u.Origin) == u.Origin.Seq {
			continue
		}
		if notice := l.notifier.JudgeRecovered(number, found[i].Origin); notice != nil && i == 0 {
			return nil, notice
		} else if notice != nil {
			return found[:i], nil
		}
	}
	return found, err
}

func (h host) Informed() bool    { return h.l.Informed() }
func (h host) Delivered() uint64 { return h.l.Delivered() }
func (h host) Behind() bool      { return h.l.Behind() }
func (h host) SavesFail() bool   { return h.l.state.err != nil }
