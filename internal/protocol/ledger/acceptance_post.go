package ledger

import (
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/rescue"
)

// acceptance gets packets onto three disks: as the post, or as one of its witnesses.
type acceptance struct {
	replica
	// post is set while the node leads term. It then has no duty as a witness.
	post    *post
	witness witness
	clerk   clerk

	noCompression bool
	wallClock     func() time.Time
}

// clerk is all that acceptance knows of offers.
type clerk interface {
	noteReleased(now time.Duration, from, to uint64)
	acceptUpTo(now time.Duration, updates uint64)
}

const (
	// reviewGap is how often a post with work in hand looks at its timeouts.
	reviewGap = 100 * time.Millisecond
	// stallRefusal is how long acceptance may be overdue before new offers are refused.
	stallRefusal = 6 * time.Second
)

// post is the state of a node that numbers updates. It lasts for one term.
type post struct {
	desk
	press
	tallies
	rescuer *rescue.Rescuer
	// passedOver lists the tablets whose answers a promotion went without.
	passedOver []site.ID
	// heardAll says that every tablet answered the term's poll, and damaged is the log's count of damage then.
	heardAll bool
	damaged  uint64
	reviewAt time.Duration
}

// holesAreFinal reports that no tablet at all can fill any hole in the post's log.
func (l *acceptance) holesAreFinal() bool {
	return l.post.heardAll && l.post.damaged == l.log.Stats().Damaged
}

func (p *post) reviewBy(at time.Duration) { p.reviewAt = min(p.reviewAt, at) }

// obstacle is why the post takes no new updates just now, or empty.
func (l *acceptance) obstacle(now time.Duration) string {
	p := l.post
	switch {
	case l.diskTrouble() != nil:
		return "the post's disk is full or failing: " + l.diskTrouble().Error()
	case l.witnesses() < quorum:
		return "fewer than two other nodes are in reach and up to date"
	case p.stalledFor(now) > stallRefusal:
		return "fewer than two other nodes are confirming updates"
	}
	return ""
}
