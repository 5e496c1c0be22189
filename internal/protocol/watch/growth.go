package watch

import "time"

const (
	growthWindow = time.Hour
	growthStep   = time.Minute
)

// Growth is how much the post's log has grown over a span: the last hour, or as much of it as it has led.
type Growth struct {
	Bytes int64
	Span  time.Duration
}

type logSize struct {
	at    time.Duration
	bytes int64
}

// noteGrowth keeps the log's size at each growthStep, and last its newest. A log also grows by
// catching up, which says nothing of the stream, so only the post's counts.
func (w *Watch) noteGrowth(now time.Duration) {
	if !w.host.Leads() {
		w.sizes = nil
		return
	}
	if n := len(w.sizes); n > 1 && w.sizes[n-1].at-w.sizes[n-2].at < growthStep {
		w.sizes = w.sizes[:n-1]
	}
	w.sizes = append(w.sizes, logSize{now, w.host.LogBytes()})
	for now-w.sizes[0].at > growthWindow {
		w.sizes = w.sizes[1:]
	}
}

// Growth is zero on any node but the post.
func (w *Watch) Growth() Growth {
	if len(w.sizes) == 0 {
		return Growth{}
	}
	first, last := w.sizes[0], w.sizes[len(w.sizes)-1]
	return Growth{max(last.bytes-first.bytes, 0), last.at - first.at}
}
