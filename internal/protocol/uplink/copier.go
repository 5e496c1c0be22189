package uplink

import (
	"time"

	"tidecast/internal/base/control"
)

// copyWindow is how many pieces may be on their way to the keeper.
const copyWindow = 32

// copier gives one neighbour each routine report of a node that has no way to the post, one report at a time and in their order.
type copier struct {
	port   control.Port
	report *kept
	sent   int // of its pieces
	// giveUpAt is when the next neighbour is tried, if this one has not saved it.
	giveUpAt time.Duration
}

// nextToCopy stops at a report that may yet be replaced, which no keeper must publish and none behind it may pass.
func (w *wards) nextToCopy() (next *kept, after *Entry) {
	for t := range inTurn(w.custody.reportsOf(lane{w.Identity.ID, false})) {
		if !t.mayLeave() || t.replaceable() || t.marked {
			break
		} else if !t.copied {
			return t.kept, t.after
		}
	}
	return nil, nil
}

// copyRoutine is for a node that has no way to the post. Urgent reports are shared first.
func (w *wards) copyRoutine(now time.Duration) {
	c := &w.copier
	for range w.neighbours {
		if w.neighbours[c.port] == nil || c.report != nil && !c.report.copied && now >= c.giveUpAt {
			*c = copier{port: (c.port + 1) % control.MaxPorts}
		}
	}
	r, after := w.nextToCopy()
	if r == nil || w.neighbours[c.port] == nil {
		return
	}
	if r != c.report {
		c.report, c.sent, c.giveUpAt = r, 0, now+longestPatience
	}
	for ; c.sent < r.count && w.Outbox.Waiting(c.port) < copyWindow && w.shareAt == control.Never; c.sent++ {
		w.tell(c.port, kindWard, w.custody.cutForKeeper(r, c.sent, after).raw, control.Spare)
		c.giveUpAt = now + longestPatience
	}
	w.custody.due = min(w.custody.due, now+sharePoll)
}
