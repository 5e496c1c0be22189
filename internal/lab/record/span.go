package record

import (
	"encoding/binary"
	"iter"
	"math"
	"time"
)

// Span is a stretch of consecutive numbers of one term that one reader received.
type Span struct {
	Node  int
	Term  Term
	First uint64
	Began time.Duration // when First was delivered
	// Packed holds two varints a step: milliseconds since the last step (or since the run's start),
	// and the updates delivered by then.
	Packed []byte
	// Latest says that this is the node's second reader, which started at the latest update.
	Latest bool
}

// Steps yields times, and the last number delivered by each. A time is never too early.
func (s Span) Steps() iter.Seq2[time.Duration, uint64] {
	return func(yield func(time.Duration, uint64) bool) {
		at, last := time.Duration(0), s.First-1
		for rest := s.Packed; ; {
			millis, n := binary.Uvarint(rest)
			if n <= 0 {
				return
			}
			count, m := binary.Uvarint(rest[n:])
			if m <= 0 || count == 0 || last+count < last || millis > math.MaxUint32<<4 {
				return
			}
			rest = rest[n+m:]
			at += time.Duration(millis) * time.Millisecond
			last += count
			if !yield(at, last) {
				return
			}
		}
	}
}

// stepWidth is how long one step may gather deliveries, which is the most that a delay is overstated.
func stepWidth(nodes int) time.Duration {
	switch {
	case nodes <= 200:
		return 2 * time.Millisecond
	case nodes <= 2000:
		return 10 * time.Millisecond
	}
	return 40 * time.Millisecond
}
