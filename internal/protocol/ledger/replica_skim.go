package ledger

import (
	"cmp"
	"iter"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// Skim says which packets a search may pass over, with no check of their signatures.
type Skim struct {
	// MayWant is asked with an update's Time, Urgent and Label, which no signature vouches for yet. If it is nil, all are wanted.
	// A nil Label stands for one that has yet to be unpacked, and is not a report's.
	MayWant func(time.Time, bool, *packet.Label) bool
	// Passed hears that the updates from first to last are here, and that none is wanted.
	Passed func(first, last uint64)
	// Leap, if set, returns how many of the packets from n up to end need not be read at all. It tells Passed of them itself.
	Leap func(n, end uint64) uint64
	// FirstTime, if set, is asked of each report since FirstSplit. It gives the earliest of its FirstCopies, or zero.
	FirstTime func(report PublisherID) time.Time
	// FirstCallSign goes with it, and gives that copy's.
	FirstCallSign func(report PublisherID) string
	// Progress hears, block by block, how many packets have been looked at. False ends the search.
	Progress func(done, all uint64) bool
}

// Skimmed yields the accepted updates after number seq that the disk holds whole, less the packets in which no wanted
// update ends. It passes over any gap. It cannot bisect, since times are in no order:
// clocks are set, posts change, and a recovered update keeps its first time.
func (v View) Skimmed(seq uint64, skim Skim) iter.Seq[Update] {
	return func(yield func(Update) bool) {
		var raw []byte
		held, done := v.accepted(0), uint64(0)
		all, split := held.Count(), v.FirstSplit()
		for _, run := range held {
			for n := run.From; n < run.To; n, done = n+1, done+1 {
				if done%packet.BlockSize == 0 && !skim.Progress(done, all) {
					return
				}
				if skim.Leap != nil {
					if count := skim.Leap(n, run.To); count > 0 {
						n, done = n+count-1, done+count-1
						continue
					}
				}
				if skim.MayWant != nil {
					if raw = v.l.log.Read(n, raw[:0]); v.passOver(n, raw, skim) {
						continue
					}
				}
				for e := range v.endings(stretch.Set{{Branch: run.Branch, From: n, To: n + 1}}, v.packet, seq) {
					if !e.whole || e.seq == 0 {
						continue
					}
					u := v.l.update(e.in, e.seq, e.record)
					if skim.FirstTime != nil && n >= split && u.Label.IsTry() {
						if first := skim.FirstTime(e.record.Publisher); !first.IsZero() && first.Before(u.Time) {
							u.Time = first
							if skim.FirstCallSign != nil {
								u.Label.CallSign = cmp.Or(skim.FirstCallSign(e.record.Publisher), u.Label.CallSign)
							}
						}
					}
					if !yield(u) {
						return
					}
				}
			}
		}
	}
}

// PassOver shows some accepted packets to MayWant and Passed. It reports that all of them can be read, and that nothing in them is wanted.
func (v View) PassOver(from, to uint64, skim Skim) bool {
	var raw []byte
	for n := from; n < to; n++ {
		if raw = v.l.log.Read(n, raw[:0]); n >= v.Accepted || !v.passOver(n, raw, skim) {
			return false
		}
	}
	return true
}

// Shares is how many packets this history has in common with that of a term, as far as the accepted ones go.
func (v View) Shares(term TermID) uint64 {
	return v.shared(stretch.Stretch{Branch: term, To: v.Accepted})
}

// passOver is false for whatever it cannot read, which leaves that to be found missing.
func (v View) passOver(n uint64, raw []byte, skim Skim) bool {
	p, err := packet.Parse(raw)
	if err != nil {
		return false
	}
	var ends packet.Unpacker
	var label packet.Label
	last := p.Before
	for ends.NextEnd(&p) {
		// Each report is the first update of a publisher of its own, so most others need no unpacking.
		if last = ends.Seq; ends.Piece.Counter > 1 && !skim.MayWant(ends.Piece.Time, ends.Piece.Urgent, nil) {
			continue
		}
		if label = (packet.Label{}); ends.Piece.Labelled {
			record, _, whole := v.l.reading.Bodies.Update(v.packet, n, p, ends.Piece)
			if !whole {
				return false
			}
			label, _, _ = record.CutLabel()
		}
		if skim.MayWant(ends.Piece.Time, ends.Piece.Urgent, &label) {
			return false
		}
	}
	if last > p.Before {
		skim.Passed(p.Before+1, last)
	}
	return true
}
