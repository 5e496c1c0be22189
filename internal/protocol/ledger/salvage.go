package ledger

import (
	"math"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
)

const (
	// shelfStep is how many packets are moved or read at a time, and so the free room that a salvage needs.
	shelfStep = 16 * packet.BlockSize
	// shelfRest follows each step of reading.
	shelfRest = 10 * time.Millisecond
	// readTries is how often a salvage tries again, in all, for packets that the disk fails to read.
	readTries = 60
)

// salvage is the move of a stranded tail from the log's files to the shelf. It goes from the end
// backwards, and each step frees its room only once its copy is synced. Meanwhile the node takes part in
// its new term from memory, and the tail is claimed and served from where it lies, however long that takes.
type salvage struct {
	term     TermID
	tail     *store.Tail
	syncing  bool
	failures int // to read
}

// strand cuts the log back to its first keep packets, and saves the rest as a branch of logTerm.
func (l *Ledger) strand(now time.Duration, logTerm TermID, keep uint64) {
	end := l.log.End()
	if end <= keep {
		// Even beyond the log's end: packets that could not be read may be readable after a restart.
		l.log.Withdraw(now, keep, math.MaxUint64)
		return
	}
	from := keep
	if p, ok := l.parsed(keep); ok {
		from -= p.Back // the fork fell inside an update
	}
	// A salvage that a crash cut short may have left only packets of an earlier term.
	for _, b := range l.shelf.branches {
		if b.log.Has(end) && l.reachIn(l.facts.terms.Find(logTerm), b.term, end) == end {
			logTerm = b.term
		}
	}
	l.shelf.salvages = append(l.shelf.salvages, &salvage{term: logTerm, tail: l.log.Detach(now, packet.BlockStart(from), keep)})
}

// moveTail takes the oldest salvage one step on.
func (l *Ledger) moveTail(now time.Duration) {
	s := l.shelf.salvages[0]
	if s.syncing {
		return
	}
	end := s.tail.End()
	if end == 0 {
		l.shelf.salvages = l.shelf.salvages[1:]
		s.tail.Close(now)
		l.shelf.tendBy(now)
		return
	}
	from := (end - 1) / shelfStep * shelfStep
	moved := func(now time.Duration, err error) {
		if s.syncing = false; l.closed {
			return
		}
		if err != nil {
			s.tail.Stall(err)
			l.shelf.tendBy(now + diskRetry)
			return
		}
		s.tail.Release(from)
		l.shelf.tendBy(now)
	}
	b, err := l.openBranch(now, s.term)
	if err == nil {
		err = s.copyTo(now, b.log, from, end)
	}
	if err != nil {
		moved(now, err)
		return
	}
	s.syncing = true
	b.log.Sync(now, moved)
}

func (s *salvage) copyTo(now time.Duration, log *store.Log, from, to uint64) error {
	for n := from; n < to; n++ {
		if log.Read(n, nil) != nil {
			continue
		}
		raw, err := s.tail.Read(n)
		if err != nil && s.failures < readTries {
			s.failures++
			return err
		}
		if raw != nil {
			log.Put(now, n, raw)
		}
	}
	return nil
}
