// Package repeat remembers which updates are in the log, so that the post takes a retried one once.
package repeat

import (
	"slices"
	"sort"

	"tidecast/internal/base/packet"
)

// MaxRuns is how many runs a table remembers. A run is any number of one publisher's updates with
// nobody else's between them. A publisher is forgotten with its last run.
const MaxRuns = 1 << 18

// run is count updates whose counters and numbers both go up by one.
type run struct {
	owner        *publisher
	counter, seq uint64
	count        uint64
}

// span is count counters from first.
type span struct{ first, count uint64 }

func (s span) has(counter uint64) bool { return counter-s.first < s.count }

type publisher struct {
	id        packet.Publisher
	runs      []uint64 // positions, in the order of their counters
	latest    uint64   // position of its newest run
	highest   uint64   // counter
	lastFresh uint64   // number of its newest update that was not recovered
	dropped   []span   // counters whose runs are gone
}

// Table is an index of the log by publisher and counter.
type Table struct {
	limit      int
	runs       []run  // oldest first; positions count from 1
	gone       uint64 // runs dropped
	publishers map[packet.Publisher]*publisher
}

// New returns an empty table of at most limit runs.
func New(limit int) *Table {
	return &Table{limit: limit, publishers: map[packet.Publisher]*publisher{}}
}

// Add notes that the log holds r as update seq. Calls come in the log's order.
func (t *Table) Add(seq uint64, r packet.Record) {
	p := t.add(r.Publisher, r.Counter, seq, 1)
	if !r.Recovered {
		p.lastFresh = seq
	}
}

func (t *Table) add(id packet.Publisher, counter, seq, count uint64) *publisher {
	p := t.publishers[id]
	if p == nil {
		p = &publisher{id: id}
		t.publishers[id] = p
	}
	p.highest = max(p.highest, counter+count-1)
	if n := len(t.runs); n > 0 {
		if last := &t.runs[n-1]; last.owner == p && last.counter+last.count == counter && last.seq+last.count == seq {
			last.count += count
			return p
		}
	}
	t.runs = append(t.runs, run{p, counter, seq, count})
	p.latest = t.gone + uint64(len(t.runs))
	p.runs = slices.Insert(p.runs, t.runsUpTo(p, counter), p.latest)
	if len(t.runs) > t.limit {
		t.dropOldest()
	}
	return p
}

func (t *Table) at(position uint64) *run { return &t.runs[position-t.gone-1] }

// runsUpTo is how many of a publisher's runs start at or before counter.
func (t *Table) runsUpTo(p *publisher, counter uint64) int {
	return sort.Search(len(p.runs), func(i int) bool { return t.at(p.runs[i]).counter > counter })
}

func (t *Table) dropOldest() {
	old := t.runs[0]
	t.runs[0] = run{}
	t.runs = t.runs[1:]
	t.gone++
	p := old.owner
	if p.latest == t.gone {
		delete(t.publishers, p.id)
		return
	}
	// It is the first, or soon after a few recovered ones, so those are what moves.
	at := slices.Index(p.runs, t.gone)
	copy(p.runs[1:], p.runs[:at])
	p.runs = p.runs[1:]
	for i := range p.dropped {
		if s := &p.dropped[i]; s.first+s.count == old.counter {
			s.count += old.count
			return
		}
	}
	p.dropped = append(p.dropped, span{old.counter, old.count})
}

// Find reports whether the log holds that update, and its number, or 0 where that is forgotten.
func (t *Table) Find(id packet.Publisher, counter uint64) (seq uint64, held bool) {
	p := t.publishers[id]
	if p == nil || counter > p.highest {
		return 0, false
	}
	for _, s := range p.dropped {
		if s.has(counter) {
			return 0, true
		}
	}
	if before := t.runsUpTo(p, counter); before > 0 {
		if r := t.at(p.runs[before-1]); counter-r.counter < r.count {
			return r.seq + counter - r.counter, true
		}
	}
	return 0, false
}

// Latest returns a publisher's highest counter, and the number of its newest update that was not
// recovered. Both are 0 for a stranger.
func (t *Table) Latest(id packet.Publisher) (counter, seq uint64) {
	if p := t.publishers[id]; p != nil {
		return p.highest, p.lastFresh
	}
	return 0, 0
}

// Full reports whether publishers may have been forgotten.
func (t *Table) Full() bool { return len(t.runs) >= t.limit }
