package rescue

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
)

const (
	// step is how many packets are moved or read at a time, and so the free room that a salvage needs.
	step = 16 * packet.BlockSize
	// stepRest follows each step of reading.
	stepRest = 10 * time.Millisecond
	// diskRetry is how long after a failure the next try comes.
	diskRetry = time.Second
	// readTries is how many of a salvage's steps may fail to read, in all, before it sets aside each file that fails.
	readTries = 60
)

// salvage is the move of a stranded tail from the log's files to the shelf. It goes from the end
// backwards, and each step frees its room only once its copy is synced. Meanwhile the node takes part in
// its new term from memory, and the tail is claimed and served from where it lies, however long that takes.
type salvage struct {
	term     packet.Term
	tail     *store.Tail
	syncing  bool
	failures int           // to read
	retryAt  time.Duration // after a step that failed
}

// Strand cuts the log back to its first keep packets, and saves the rest as a branch of logTerm.
func (s *Shelf) Strand(now time.Duration, logTerm packet.Term, keep uint64) {
	end := s.node.Log.Extent()
	if end <= keep {
		// Even beyond the log's end: packets that could not be read may be readable after a restart.
		s.node.Log.Withdraw(now, keep, math.MaxUint64)
		return
	}
	from := keep
	if p, err := packet.Parse(s.node.Log.Read(keep, nil)); err == nil {
		from -= p.Back // the fork fell inside an update
	}
	// A salvage that a crash cut short may have left only packets of an earlier term.
	for _, b := range s.branches {
		if b.log.Has(end) && s.node.Terms.Reach(s.node.Terms.Find(logTerm), b.term, end) == end {
			logTerm = b.term
		}
	}
	s.salvages = append(s.salvages, &salvage{term: logTerm, tail: s.node.Log.Detach(now, packet.BlockStart(from), keep)})
}

// Salvage takes a step of any salvage at once, for a caller that keeps no time, and reports whether there is more.
func (s *Shelf) Salvage(now time.Duration) bool {
	if len(s.salvages) > 0 {
		s.moveTail(now)
	}
	return len(s.salvages) > 0
}

// moveTail takes the oldest salvage one step on.
func (s *Shelf) moveTail(now time.Duration) {
	m := s.salvages[0]
	if m.syncing {
		return
	}
	end := m.tail.End()
	if end == 0 {
		s.salvages = s.salvages[1:]
		m.tail.Close(now)
		s.Claims.Review() // the packets may have turned out to be of other terms
		s.tendBy(now)
		return
	}
	var unread store.Span
	read := func(n uint64) ([]byte, error) {
		raw, err := m.tail.Read(n)
		if err != nil && !store.IsShortage(err) {
			unread, m.failures = store.Span{From: n, To: n + 1}, m.failures+1
		}
		return raw, err
	}
	m.syncing = true
	s.shelve(now, &m.term, read, end, func(now time.Duration, from uint64, err error) {
		if m.syncing = false; err == nil {
			m.tail.Release(from)
			s.tendBy(now)
			return
		}
		if m.tail.Stall(err); unread.To > 0 && m.failures > readTries {
			s.setAside(m, unread.From)
		} else {
			m.retryAt = now + diskRetry
			s.tendBy(now)
		}
	})
}

// isMoving reports whether some of a branch has yet to reach the shelf.
func (s *Shelf) isMoving(term packet.Term) bool {
	return slices.ContainsFunc(s.salvages, func(m *salvage) bool { return m.term == term })
}

// shelve copies the step of packets that ends at end to the shelf. Unless that is closed meanwhile, done hears where the
// step began, once the copies are synced. term is a guess, which it corrects.
func (s *Shelf) shelve(now time.Duration, term *packet.Term, read reader, end uint64, done func(now time.Duration, from uint64, err error)) {
	from := (end - 1) / step * step
	logs, err := s.copyBack(now, term, read, from, end)
	waiting := len(logs) + 1
	synced := func(now time.Duration, syncErr error) {
		if err, waiting = cmp.Or(err, syncErr), waiting-1; waiting == 0 && !s.closed {
			done(now, from, err)
		}
	}
	for _, log := range logs {
		log.Sync(now, synced)
	}
	synced(now, nil)
}

// reader returns packet n, or nil if there is none to copy.
type reader func(n uint64) ([]byte, error)

// copyBack puts packets on the shelf from the last backwards, and returns the branches that have them.
func (s *Shelf) copyBack(now time.Duration, term *packet.Term, read reader, from, to uint64) (logs []*store.Log, err error) {
	for end := to; end > from; end-- {
		n := end - 1
		raw, err := read(n)
		if err != nil {
			return logs, err
		} else if raw == nil {
			continue
		}
		*term = s.branchOf(*term, n, raw)
		log, err := s.Branch(now, *term)
		if err != nil {
			return logs, err
		}
		if log.Read(n, nil) == nil { // reading shows whether an earlier copy is still good
			log.Put(now, n, raw)
		}
		if !slices.Contains(logs, log) {
			logs = append(logs, log)
		}
	}
	return logs, nil
}

// branchOf is guess if packet n is in that term's history, and otherwise the packet's own term. A log that could not be
// read when it was stranded is of no known term, and no post can ask for a packet in the name of a term that nobody knows.
func (s *Shelf) branchOf(guess packet.Term, n uint64, raw []byte) packet.Term {
	p, err := packet.Parse(raw)
	history := s.node.Terms.Find(guess)
	if err != nil || history != nil && history.AtPacket(n).ID() == p.Term {
		return guess
	} else if history == nil && s.node.Terms.Find(p.Term) == nil && !p.Term.After(guess) {
		return guess
	}
	return p.Term
}
