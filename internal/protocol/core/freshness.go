package core

import "time"

const (
	// Neighbours repeat a dead post's last stamp for ever, and may each have a different one. So the
	// post counts as heard only from the liveRises-th rise in a row, none more than riseGap after the last.
	liveRises = 3
	riseGap   = 5 * time.Second
	// stampLook is the least time between looks at the stamp. Frames that queued while the node was
	// frozen then count as one rise.
	stampLook = 200 * time.Millisecond
	// headPrecision spaces the remembered heads by their age, so that days of backlog take a few hundred.
	headPrecision = 32
)

// freshness works out when a node last knew that it had all that the post had accepted. It compares
// no clocks: a head is dated by when it arrived with a rising stamp.
type freshness struct {
	currentAt time.Duration // the node's start, until known is set
	known     bool

	epoch, stamp uint64
	roseAt       time.Duration
	rises        int
	owed         []datedHead // those that the node cannot deliver yet, oldest first
}

type datedHead struct {
	at      time.Duration
	packets uint64
}

// follow takes in the post's newest stamp and head in an epoch, and the packets that readers can have.
func (f *freshness) follow(now time.Duration, epoch, stamp, head, deliverable uint64) {
	if epoch != f.epoch {
		f.epoch, f.stamp, f.rises, f.owed = epoch, 0, 0, nil
	}
	if stamp > f.stamp && now-f.roseAt >= stampLook {
		if now-f.roseAt > riseGap {
			f.rises = 0
		}
		f.stamp, f.roseAt, f.rises = stamp, now, f.rises+1
		if f.rises >= liveRises && f.worthNoting(now) {
			f.owed = append(f.owed, datedHead{now, head})
		}
	}
	for len(f.owed) > 0 && f.owed[0].packets <= deliverable {
		f.currentAt, f.known, f.owed = f.owed[0].at, true, f.owed[1:]
	}
}

func (f *freshness) worthNoting(now time.Duration) bool {
	return len(f.owed) == 0 || now-f.owed[len(f.owed)-1].at >= (now-f.owed[0].at)/headPrecision
}

// followFreshness belongs in every Step.
func (n *Node) followFreshness() {
	if n.leads() {
		n.freshness.currentAt, n.freshness.known = n.now, true
		return
	}
	pulse := &n.gauge.Pulse
	n.freshness.follow(n.now, n.epoch, pulse.Stamp, pulse.Head, n.ledger.DeliveredPackets())
}

// Stale is the time since this node last knew that it had all that the post had accepted. If it has
// not known that since it started, known is false, and the time is since then.
func (n *Node) Stale(now time.Duration) (stale time.Duration, known bool) {
	if n.leads() {
		return 0, true
	}
	return now - n.freshness.currentAt, n.freshness.known
}
