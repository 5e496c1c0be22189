package election

import (
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// outvote is a takeover's way to a forced term, in which most of the site stands in for a panel that does not answer.
type outvote struct {
	outvoting bool
	// outvoteAt is when it may begin. Until countedUntil the spare's headcount shows that the answers are on their way.
	outvoteAt, countedUntil time.Duration
	awaitedPanel            message.PanelID
}

// reviewOutvote gives the panel its time afresh when the site is coming together, since its answers may be the last to arrive.
func (e *Election) reviewOutvote(now time.Duration, p *poll) {
	if p.outvoting = false; !e.isSucceeding() {
		return
	}
	most, newest := e.keys.AreMost(len(p.answers)+1), e.clerk.Newest().ID
	if !most && now >= p.countedUntil || newest != p.awaitedPanel {
		p.outvoteAt, p.awaitedPanel = max(p.outvoteAt, now+panelFirst), newest
	}
	p.outvoting = most && now >= p.outvoteAt && e.surePanel(p) == nil
}
