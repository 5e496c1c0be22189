package election

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
)

// A forced term makes a branch only if some other node leads meanwhile. One that answers this node's call does not.

// RivalPatience is how long a node waits for a silent rival before it forces a term, so that a short split makes no branch.
const RivalPatience = 15 * time.Second

// silentRivals lists in order the other nodes that might take over by themselves, and have not answered.
func (e *Election) silentRivals(p *poll) (ids []site.ID) {
	for _, m := range e.keys.Appointees() {
		if _, heard := p.answers[m.ID]; !heard && m.ID != e.me.ID {
			ids = append(ids, m.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// ForgetRivals has the post take no earlier answer as a sign that a rival is still in its term.
func (e *Election) ForgetRivals(now time.Duration) {
	for _, m := range e.keys.Appointees() {
		delete(e.won.answers, m.ID)
	}
	e.won.heardAll, e.won.callAt, e.won.callGap = false, now, leastCallGap
}

// HeardRivals reports that every rival has answered the post since ForgetRivals. Each call until then asks again.
func (e *Election) HeardRivals(now time.Duration) bool {
	silent := e.silentRivals(e.won)
	e.callRoster(now, e.won, silent)
	return len(silent) == 0
}
