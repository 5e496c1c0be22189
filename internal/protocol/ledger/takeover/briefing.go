package takeover

import (
	"encoding/binary"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
)

// ClockSlack is how far two clocks may differ, and still count as one.
const ClockSlack = 3 * time.Second

// datedRounds is how many of its own rounds a node knows the times of. A briefing that is later than that tells no time.
const datedRounds = 64

// brief has the post answer a node that stands by, or tell one that asks for its role back that it may have it.
func (w *Watch) brief(now time.Duration, c *canvass) {
	newest := w.clerk.Newest().ID
	due := c.Standby || c.Returning && w.node.Unaccepted(now) <= shortLag
	if !due || c.Failing() || c.upstream == control.Here || !w.node.Leads() || newest.Term != w.keys.Ballot.Term {
		return
	}
	var tail []byte
	if clock := w.node.TimeOfDay(); c.Timed && !clock.IsZero() {
		tail, _ = binary.Append(nil, binary.BigEndian, message.Clock{UnixMilli: clock.UnixMilli(), Steps: w.clockSteps}) // it has a fixed size
	}
	w.HeardBriefing(now, w.keys.SignAsPost(newest.Term, message.Briefing{For: c.Spare, Round: c.Round, Panel: newest, Marked: w.node.Marked()}, tail))
}

// briefOfNewTime has a post whose clock has been set answer each spare again.
func (w *Watch) briefOfNewTime(now time.Duration) {
	if !w.node.Leads() || w.node.TimeOfDay().IsZero() {
		return
	}
	before := w.zeroTime
	if w.zeroTime = w.node.TimeOfDay().Add(-now).Round(0); before.IsZero() || w.zeroTime.Sub(before).Abs() <= ClockSlack {
		return
	}
	w.clockSteps++
	for _, c := range w.others {
		if c.Timed && now < c.heardAt+StandbyLife {
			w.brief(now, c)
		}
	}
}

// HeardBriefing takes a briefing that this node has asked for since it started, and passes any other on.
func (w *Watch) HeardBriefing(now time.Duration, raw []byte) {
	b, tail, ok := message.Decode[message.Briefing](raw)
	var clock message.Clock
	_, untimed := binary.Decode(tail, binary.BigEndian, &clock)
	c := w.canvassOf(b.For)
	if !ok || c == nil || !c.hasAsked(b.Round) || b.Round < c.briefed || b.Round == c.briefed && clock.Steps <= c.steps {
		return
	}
	if w.keys.Ended(b.Panel.Term) || !w.keys.SignedByPost(b.Panel.Term, raw) {
		return
	}
	if c.briefed, c.steps = b.Round, clock.Steps; c.upstream != control.Here {
		w.node.Tell(c.upstream, uint64(b.For), raw, control.Now)
	} else if b.For == w.keys.Me().ID && runOf(b.Round) == runOf(w.lastRound) {
		if w.own != nil && b.Round >= w.own.firstRound {
			w.own.released, w.lookAt = true, now
		}
		if w.clerk.Brief(b); untimed == nil && w.lastRound-b.Round < datedRounds {
			w.node.HeardTime(now, b.Panel.Term, time.UnixMilli(clock.UnixMilli), now-w.askedAt[b.Round%datedRounds])
		}
	}
}
