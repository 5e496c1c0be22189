package store

import "time"

// proof is the reading of one segment, for somebody who is about to delete another copy of it.
type proof struct {
	unread Span
	good   Spans
	done   func(now time.Duration, held Spans)
}

// Prove reads the segment of packet n from the disk, a step at a time between writes. done hears which of its
// packets were read whole, and are still held.
func (l *Log) Prove(now time.Duration, n uint64, done func(now time.Duration, held Spans)) {
	l.proofs = append(l.proofs, &proof{unread: l.segment(n), done: done})
	l.Wake(now)
}

func (l *Log) continueProof() {
	p := l.proofs[0]
	first := p.unread == l.segment(p.unread.From)
	l.examine(p.unread.overlap(Span{0, p.unread.From + scrubPackets}), first, func(now time.Duration, covered Span, found findings) {
		if p.good, p.unread.From = p.good.With(found.good), covered.To; p.unread.empty() {
			l.proofs = l.proofs[1:]
			p.done(now, p.good.Intersect(l.synced))
		}
	})
}
