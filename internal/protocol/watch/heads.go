package watch

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
)

// A tablet that has just started knows only that it has been behind since then. The post knows when it made what that lacks.

const (
	mostHeads  = 256
	makingSpan = 3 * leastPeriod
)

// head says that the post had made so many packets at a time.
type head struct {
	packets uint64
	at      time.Duration
}

// noteHead thins out the older half when it has too many, so that precision falls with age.
func (w *Watch) noteHead(now time.Duration) {
	if !w.host.Leads() {
		w.heads = nil
		return
	}
	if len(w.heads) == mostHeads {
		for i := range mostHeads / 4 {
			w.heads[i] = w.heads[2*i]
		}
		w.heads = slices.Delete(w.heads, mostHeads/4, mostHeads/2)
	}
	if packets := w.host.Head(); len(w.heads) == 0 || packets > w.heads[len(w.heads)-1].packets {
		w.heads = append(w.heads, head{packets, now})
	}
}

// leastLag is the least age, at a report's making, of the first packet that its tablet lacked.
func (w *Watch) leastLag(report Report) time.Duration {
	at, _ := slices.BinarySearchFunc(w.heads, report.Lacks+1, func(h head, packets uint64) int { return cmp.Compare(h.packets, packets) })
	if at == len(w.heads) {
		return 0
	}
	lag := report.Made - w.heads[at].at
	if at == 0 { // it is from before this node became the post
		lag += w.host.SentBetween(report.Lacks, w.heads[0].packets-1)
	}
	return lag
}

// Making is the packets a second that the post has lately made. Its pace is what links plan for, which can be far more.
func (w *Watch) Making(now time.Duration) float64 {
	if len(w.heads) == 0 {
		return 0
	}
	after, _ := slices.BinarySearchFunc(w.heads, now-makingSpan, func(h head, at time.Duration) int { return cmp.Compare(h.at, at) })
	from := w.heads[max(after-1, 0)]
	// A head stands until the next, so an old one was still the head at a review just before the span.
	span := min(max(now-from.at, leastPeriod), makingSpan+leastPeriod)
	return float64(max(w.host.Head(), from.packets)-from.packets) / span.Seconds()
}

// MadeBy is a time by which the post had made so many packets, or control.Never.
func (w *Watch) MadeBy(packets uint64) time.Duration {
	if at := slices.IndexFunc(w.heads, func(h head) bool { return h.packets >= packets }); at >= 0 {
		return w.heads[at].at
	}
	return control.Never
}
