package watch

import (
	"cmp"
	"slices"
	"time"
)

// A tablet that has just started knows only that it has been behind since then. The post knows when it made what that lacks.

const mostHeads = 256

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
	made := w.host.Head()
	held := made - min(report.Behind, made)
	at, _ := slices.BinarySearchFunc(w.heads, held+1, func(h head, packets uint64) int { return cmp.Compare(h.packets, packets) })
	if at == len(w.heads) {
		return 0
	}
	return report.Made - w.heads[at].at
}
