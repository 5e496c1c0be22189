package takeover

import (
	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

// brief has the post answer a node that has started.
func (w *Watch) brief(c *canvass) {
	if newest := w.clerk.Newest().ID; c.Started && w.node.Leads() && newest.Term == w.keys.Ballot.Term {
		w.HeardBriefing(w.keys.SignAsPost(newest.Term, message.Briefing{For: c.Spare, Round: c.Round, Panel: newest, Marked: w.node.Marked()}, nil))
	}
}

// HeardBriefing takes a briefing that this node has asked for since it started, and passes any other on.
func (w *Watch) HeardBriefing(raw []byte) {
	b, _, ok := message.Decode[message.Briefing](raw)
	c := w.canvassOf(b.For)
	if !ok || c == nil || !c.hasAsked(b.Round) || b.Round <= c.briefed || w.keys.Ended(b.Panel.Term) || !w.keys.SignedByPost(b.Panel.Term, raw) {
		return
	}
	if c.briefed = b.Round; c.upstream != panel.Here {
		w.node.Tell(c.upstream, uint64(b.For), raw, control.Now)
	} else if b.For == w.keys.Me().ID && runOf(b.Round) == runOf(w.lastRound) {
		w.clerk.Brief(b)
	}
}
