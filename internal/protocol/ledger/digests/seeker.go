package digests

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// Digests are sought once the rest of a run has had patience to come. After doubtLife the packet is fetched afresh, if it is still wanted.
	patience, doubtLife = time.Second, time.Minute
	mostDoubts          = 256
)

// Proves reports whether digests show raw to be packet n of a term's history.
type Proves func(term packet.Term, digests packet.Digests, n uint64, raw []byte) bool

// Seeker proves single packets, by the node's own book or by digests that it has fetched.
type Seeker struct {
	book    *Book
	fetcher *fetch.Fetcher
	proves  Proves
	doubts  []*doubt
	dueAt   time.Duration
}

// doubt is packet n of a term's history, which has come under the name carrier, and which nothing has proved.
type doubt struct {
	term, carrier packet.Term
	n             uint64
	raw           []byte

	since         time.Duration // or control.Never
	due, answered bool
}

// NewSeeker returns one with nothing to seek.
func NewSeeker(book *Book, fetcher *fetch.Fetcher, proves Proves) *Seeker {
	return &Seeker{book: book, fetcher: fetcher, proves: proves, dueAt: control.Never}
}

// Find returns digests from the book that prove a packet.
func (s *Seeker) Find(term packet.Term, n uint64, raw []byte) (packet.Digests, bool) {
	for d := range s.book.Listing(n, raw) {
		if s.proves(term, d, n, raw) {
			return d, true
		}
	}
	return packet.Digests{}, false
}

// Offer keeps digests if they prove a packet that the book cannot.
func (s *Seeker) Offer(term packet.Term, d packet.Digests, n uint64, raw []byte) {
	if _, known := s.Find(term, n, raw); !known && s.proves(term, d, n, raw) {
		s.book.Add(d)
	}
}

// Sift takes out of some packets of a block those that it cannot prove. If the fetcher has brought those under the name carrier,
// it seeks their digests, and has the block handed over again when they come.
func (s *Seeker) Sift(term, carrier packet.Term, start uint64, loose *fetch.Block) {
	earlier := s.doubts
	s.doubts = slices.DeleteFunc(slices.Clone(s.doubts), func(d *doubt) bool { return d.isOf(carrier, start) })
	doubted := false // the digests of one packet serve for those that follow it in its run
	for i, raw := range *loose {
		n := start + uint64(i)
		if p, err := packet.Parse(raw); err != nil || !p.HasSkip() { // earlier versions have no digests either
			loose[i], doubted = nil, false
		} else if _, proven := s.Find(term, n, raw); !proven {
			if loose[i] = nil; !doubted && s.fetcher.Holds(carrier, n) {
				s.doubt(earlier, &doubt{term: term, carrier: carrier, n: n, raw: raw, since: control.Never})
				doubted = true
			}
		}
		doubted = doubted && !packet.IsSigned(raw)
	}
}

func (d *doubt) isOf(carrier packet.Term, start uint64) bool {
	return d.carrier == carrier && packet.BlockStart(d.n) == start
}

func (s *Seeker) doubt(earlier []*doubt, fresh *doubt) {
	if at := slices.IndexFunc(earlier, func(d *doubt) bool { return d.carrier == fresh.carrier && d.n == fresh.n }); at >= 0 {
		s.doubts = append(s.doubts, earlier[at])
	} else if len(s.doubts) < mostDoubts {
		s.doubts, s.dueAt = append(s.doubts, fresh), 0
	}
}

// Awaits reports that digests may yet come for a block.
func (s *Seeker) Awaits(carrier packet.Term, start uint64) bool {
	return slices.ContainsFunc(s.doubts, func(d *doubt) bool { return d.isOf(carrier, start) && !d.answered })
}

// Deadline is when Update is next due, or control.Never.
func (s *Seeker) Deadline() time.Duration { return s.dueAt }

// Update does what is due.
func (s *Seeker) Update(now time.Duration) {
	if now < s.dueAt {
		return
	}
	s.dueAt = control.Never
	s.doubts = slices.DeleteFunc(s.doubts, func(d *doubt) bool {
		switch d.since = min(d.since, now); {
		case now >= d.since+doubtLife:
			s.fetcher.Forget(d.carrier, d.n)
			return true
		case now >= d.since+patience:
			if absence, _, _ := s.fetcher.Absent(fetch.DigestsOf(d.term), d.n); absence > 0 && !d.answered {
				d.answered = true
				s.fetcher.HandOverAgain(d.carrier, packet.BlockStart(d.n))
			}
			if d.due, s.dueAt = true, min(s.dueAt, d.since+doubtLife); !d.answered {
				s.dueAt = min(s.dueAt, now+patience)
			}
			s.fetcher.Review()
		default:
			s.dueAt = min(s.dueAt, d.since+patience)
		}
		return false
	})
}

// Wants yields what the fetcher is to bring. One that is not yet due is empty, and keeps the fetcher from dropping its block.
func (s *Seeker) Wants(yield func(fetch.Want) bool) {
	for _, d := range s.doubts {
		want := stretch.Stretch{Branch: fetch.DigestsOf(d.term), From: d.n, To: d.n}
		if d.due && !d.answered {
			want.To++
		}
		if !yield(fetch.Want{Stretch: want}) {
			return
		}
	}
}

// Take takes what has come as the digests of a block of a term's history.
func (s *Seeker) Take(term packet.Term, start uint64, block *fetch.Block) {
	for _, d := range s.doubts {
		if d.term != term || packet.BlockStart(d.n) != start || block[d.n-start] == nil {
			continue
		}
		if digests, _, ok := packet.ParseDigests(block[d.n-start]); ok {
			s.Offer(term, digests, d.n, d.raw)
		}
		d.answered = true
		s.fetcher.HandOverAgain(d.carrier, start)
	}
}
