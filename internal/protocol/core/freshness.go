package core

import (
	"time"

	"tidecast/internal/protocol/admit"
)

const (
	// Neighbours repeat a dead post's last stamp for ever, and may each have a different one. So the
	// post counts as heard only from the liveRises-th rise in a row, none more than riseGap after the last.
	liveRises = 3
	riseGap   = 5 * time.Second
	// stampLook is the least time between looks at the stamp. Frames that queued while the node was
	// frozen then count as one rise.
	stampLook = 200 * time.Millisecond
	// A rise that comes lateRise after the last is passed on at once. On a long idle chain each lost
	// heartbeat would otherwise widen the same pause in the stamps.
	lateRise = 1500 * time.Millisecond
	// headPrecision spaces the remembered heads by their age, so that days of backlog take a few hundred.
	headPrecision = 32
)

// freshness works out when a node last knew that it had all that the post had accepted. It compares
// no clocks: a head is dated by when it arrived with a rising stamp.
type freshness struct {
	currentAt   time.Duration // the node's start, which stands in for moments that are not known
	whole, live moment        // see Stale

	epoch, stamp uint64
	roseAt       time.Duration
	rises        int
	owed         []datedHead // those that the node cannot deliver yet, oldest first
}

type moment struct {
	at    time.Duration
	known bool
}

type datedHead struct {
	at      time.Duration
	packets uint64
}

// note takes in the post's newest stamp and head in an epoch, and reports a late rise.
func (f *freshness) note(now time.Duration, epoch, stamp, head uint64) (late bool) {
	if epoch != f.epoch {
		f.epoch, f.stamp, f.rises, f.owed = epoch, 0, 0, nil
	}
	// The gauge takes back a stamp or head that was false.
	f.stamp = min(f.stamp, stamp+uint64(riseGap/admit.StampUnit))
	for len(f.owed) > 0 && f.owed[len(f.owed)-1].packets > head {
		f.owed = f.owed[:len(f.owed)-1]
	}
	if stamp > f.stamp && now-f.roseAt >= stampLook {
		if late = now-f.roseAt > lateRise; now-f.roseAt > riseGap {
			f.rises = 0
		}
		f.stamp, f.roseAt, f.rises = stamp, now, f.rises+1
		if f.rises >= liveRises && f.worthNoting(now) {
			f.owed = append(f.owed, datedHead{now, head})
		}
	}
	return late
}

// settle takes in how far readers can go, and whether no gap lies behind that.
func (f *freshness) settle(deliverable uint64, whole bool) {
	for len(f.owed) > 0 && f.owed[0].packets <= deliverable {
		if f.live, f.owed = (moment{f.owed[0].at, true}), f.owed[1:]; whole {
			f.whole = f.live
		}
	}
}

func (f *freshness) worthNoting(now time.Duration) bool {
	return len(f.owed) == 0 || now-f.owed[len(f.owed)-1].at >= (now-f.owed[0].at)/headPrecision
}

// followFreshness belongs in every Step.
func (n *Node) followFreshness() {
	f := &n.freshness
	if n.leads() {
		f.whole, f.live = moment{n.now, true}, moment{n.now, true}
		return
	}
	if f.note(n.now, n.epoch, n.gauge.Pulse.Stamp, n.gauge.Pulse.Head) {
		for _, p := range n.ports {
			if p != nil && p.trading {
				p.greet = true
			}
		}
	}
	if len(f.owed) > 0 {
		f.settle(n.ledger.DeliveredPackets())
	}
}

// Staleness is the time since a node last knew something. If it has not known it since it started,
// Known is false, and Age is since then.
type Staleness struct {
	Age   time.Duration
	Known bool
}

// Stale tells when this node last knew that it had all that the post had accepted, and when that it had
// the newest of it. They differ while history fills in behind the live stream.
func (n *Node) Stale(now time.Duration) (whole, live Staleness) {
	if n.leads() {
		return Staleness{Known: true}, Staleness{Known: true}
	}
	age := func(m moment) Staleness { return Staleness{now - max(m.at, n.freshness.currentAt), m.known} }
	return age(n.freshness.whole), age(n.freshness.live)
}
