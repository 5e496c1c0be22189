package core

import (
	"time"

	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/wire"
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
	// settleTime covers liveRises stamps of an idle mesh, and the mark for the last.
	settleTime = 2 * time.Second
	// Links wake a node twice a second. After frozenAfter without that, it takes thawTime to empty its socket.
	frozenAfter, thawTime = 2 * time.Second, time.Second
	// youngTerm is how long all that a post has made counts as new, for a node that only then hears its first stamp.
	youngTerm = 2 * time.Second
	// stampLeap is how much faster than the node's clock the stamps must go, to show that the first of them was old.
	stampLeap = 2 * time.Second
)

// freshness works out when a node last knew that it had all that the post had accepted. It compares
// no clocks: a head is dated by when it arrived with a rising stamp, from a post that two witnesses stand by.
type freshness struct {
	currentAt   time.Duration // the node's start, which stands in for moments that are not known
	whole, live moment        // see Stale

	steppedAt, thawedAt time.Duration

	epoch, stamp uint64
	roseAt       time.Duration
	rises        int
	owed         []datedHead   // those that the node cannot deliver yet, oldest first
	liveUntil    time.Duration // when the last rise that counted lapses
	spell        spell
}

// spell is a time for which the node has heard the post's stamps without a break.
type spell struct {
	began, heardAt time.Duration
	first, stamp   uint64
	old            uint64 // packets that the post had made before it
}

func (s *spell) note(now time.Duration, pulse *wire.Pulse) {
	if s.stamp = min(s.stamp, pulse.Stamp+uint64(riseGap/admit.StampUnit)); pulse.Stamp <= s.stamp {
		return
	}
	age := now - s.began
	leapt := age < riseGap && admit.SecondsBetween(s.first, pulse.Stamp) > (age+stampLeap).Seconds()
	if s.stamp == 0 || now-s.heardAt > riseGap || leapt {
		if *s = (spell{began: now, first: pulse.Stamp}); !pulse.Young {
			s.old = pulse.Head
		}
	}
	s.stamp, s.heardAt = pulse.Stamp, now
}

type moment struct {
	at    time.Duration
	known bool
}

type datedHead struct {
	at      time.Duration
	packets uint64
}

// note takes in the post's newest pulse in an epoch, and reports a late rise.
func (f *freshness) note(now time.Duration, epoch uint64, pulse *wire.Pulse) (late bool) {
	if epoch != f.epoch {
		f.epoch, f.stamp, f.rises, f.owed, f.liveUntil, f.spell = epoch, 0, 0, nil, 0, spell{}
	}
	f.spell.note(now, pulse)
	stamp, head := pulse.Stamp, pulse.Head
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
		if f.liveUntil = 0; f.rises < liveRises || !pulse.Confirmed {
			return late
		}
		if f.liveUntil = now + riseGap; f.worthNoting(now) {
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

// knowsHead reports that the node hears the post, and has had time to find out whether it is current.
func (f *freshness) knowsHead(now time.Duration) bool {
	s := &f.spell
	return s.stamp > 0 && now-s.heardAt <= riseGap && (f.live.known && f.live.at >= s.began || now-s.began >= settleTime)
}

func (f *freshness) worthNoting(now time.Duration) bool {
	return len(f.owed) == 0 || now-f.owed[len(f.owed)-1].at >= (now-f.owed[0].at)/headPrecision
}

// followFreshness belongs in every Step.
func (n *Node) followFreshness() {
	f := &n.freshness
	if n.now > f.steppedAt+frozenAfter {
		f.thawedAt = n.now + thawTime
	}
	if f.steppedAt = n.now; n.leads() {
		f.whole, f.live = n.moments(n.now)
		return
	}
	if f.note(n.now, n.epoch, &n.gauge.Pulse) {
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

// moments are the last at which the node was current. A post has no stamps to wait for.
func (n *Node) moments(now time.Duration) (whole, live moment) {
	whole, live = n.freshness.whole, n.freshness.live
	if n.ledger.Confirmed(now) && n.ledger.DeliversAllAccepted() {
		live = moment{now, true}
		if _, noGap := n.ledger.DeliveredPackets(); noGap {
			whole = live
		}
	}
	return whole, live
}

// Touch says whether the node hears a working post now, for the ledger's readers.
func (n *Node) Touch(now time.Duration) ledger.Touch {
	if f := &n.freshness; !n.leads() && f.epoch == n.ledger.Epoch() {
		return ledger.Touch{Live: now < f.liveUntil, Old: f.spell.old}
	}
	return ledger.Touch{Live: n.ledger.Confirmed(now)}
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
	age := func(m moment) Staleness { return Staleness{now - max(m.at, n.freshness.currentAt), m.known} }
	wholeAt, liveAt := n.moments(now)
	return age(wholeAt), age(liveAt)
}
