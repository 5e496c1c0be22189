package ledger

import (
	"iter"
	"time"

	"tidecast/internal/base/packet"
)

// A tablet sends a stranded report again at once, so the winning post may take it for new. The branch's copy follows with no
// number, and only that says when the report was first accepted, and what its sender was called there.

// FirstCopy is such a one.
type FirstCopy struct {
	Packet uint64
	Report PublisherID
	Time   time.Time
	// Sender is empty if its label cannot be read.
	Sender, CallSign string
}

// FirstSplit is the packet at which the history's oldest forced term begins, or Accepted if it has none.
func (v View) FirstSplit() uint64 {
	first := v.Accepted
	for term := range v.l.term.Line {
		if !term.Sure && term.Term.Count > 1 {
			first = min(first, term.First)
		}
	}
	return first
}

// FirstCopies yields those that end in the accepted packets from from up to to.
func (v View) FirstCopies(from, to uint64) iter.Seq[FirstCopy] {
	return func(yield func(FirstCopy) bool) {
		vetted := v.vetting.over(v.term, v.packet)
		for n := max(from, v.FirstSplit()); n < min(to, v.Accepted); n++ {
			p, _ := packet.Parse(v.l.log.Read(n, nil)) // one that is missing has none
			for _, end := range p.AllEnds() {
				isOne := end.Unnumbered && end.Labelled && end.Counter == 1 && end.Origin.Seq > 0 && !end.Time.IsZero()
				if !isOne || vetted(n) == nil {
					continue
				}
				record, _, _ := v.l.reading.Bodies.Update(vetted, n, p, end)
				if label, _, _ := record.CutLabel(); !yield(FirstCopy{n, end.Publisher, end.Time, label.Sender, label.AsShown().CallSign}) {
					return
				}
			}
		}
	}
}
