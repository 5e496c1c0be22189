package takeover

import (
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

// A post that has died with its panel cannot be told from one that is cut off with it, and goes on accepting. So a spare
// does without the panel only where a branch is worth it: most of the site hears no post, and something there waits for one.

// bearable is how long each need waits for a silent post. A publisher that could reach a working post would not be asking.
var bearable = [...]time.Duration{
	message.NoNeed:            control.Never,
	message.ReportWaits:       5 * time.Minute,
	message.UrgentReportWaits: time.Minute,
	message.PublisherStandsBy: time.Minute,
	message.PublisherWaits:    15 * time.Second,
}

const (
	// askLife spans a publisher's retries, and its wait for a machine that does not answer.
	askLife = 5 * time.Second
	// steadyCount keeps a site whose links are all coming back from being counted just before the post is heard.
	steadyCount = 3 * time.Second
)

// heads is one round's counts, by the neighbours that had the canvass from this node. The node's own is at panel.Here.
type heads [panel.Here + 1]message.Heads

func (hs *heads) sum() (all message.Heads) {
	for _, h := range hs {
		all = message.Heads{Count: all.Count + min(h.Count, math.MaxUint32-all.Count), Need: max(all.Need, h.Need), Held: max(all.Held, h.Held)}
	}
	return all
}

// Asked says that a publisher has come to this node for want of a post.
func (w *Watch) Asked(now time.Duration, need message.Need) { w.askedUntil[need] = now + askLife }

// countSelf begins this node's part in a round that counts.
func (w *Watch) countSelf(now time.Duration, c *canvass) {
	if c.heads = new(heads); now >= w.silentAt && c.Promised == w.keys.Ballot.Term && w.node.CanWrite() {
		w.addHeads(now, c, panel.Here, message.Heads{Count: 1, Need: w.node.Need(), Held: w.node.Held()})
	}
}

// HeardHeadcount adds a neighbour's count to its round.
func (w *Watch) HeardHeadcount(now time.Duration, from control.Port, raw []byte) {
	count, _, ok := message.Decode[message.Headcount](raw)
	if c := w.canvassOf(count.Spare); ok && c != nil && c.heads != nil && count.Round == c.Round && count.Need <= message.UrgentReportWaits {
		w.addHeads(now, c, from, count.Heads)
	}
}

func (w *Watch) addHeads(now time.Duration, c *canvass, from control.Port, more message.Heads) {
	if more.Count <= c.heads[from].Count {
		return
	}
	if c.heads[from] = more; c.upstream != panel.Here {
		w.node.Tell(c.upstream, uint64(c.Spare), message.Encode(message.Headcount{Spare: c.Spare, Round: c.Round, Heads: c.heads.sum()}, nil), control.Soon)
	} else if own := w.own; own != nil && c.Spare == w.keys.Me().ID {
		own.roundAt = min(now+roundGap, c.heardAt+ballotGrace) // on a deep site the count takes longer than a round
	}
}

// closeCount takes the result of this node's own round, as that ends.
func (w *Watch) closeCount(now time.Duration) {
	own := w.own
	if own.counted = (message.Heads{}); w.lastRound >= own.firstRound {
		if c := w.canvassOf(w.keys.Me().ID); c != nil && c.heads != nil {
			own.counted = c.heads.sum()
		}
	}
	if own.mostAt = min(own.mostAt, now); !w.keys.AreMost(int(min(own.counted.Count, math.MaxInt32))) {
		own.mostAt = control.Never
	}
}

// isOverdue reports that the post has been silent for longer than the reports, or a publisher here, can bear.
func (w *Watch) isOverdue(now, ahead time.Duration, reports message.Need) bool {
	need := message.NoNeed
	switch {
	case now < w.askedUntil[message.PublisherWaits]:
		need = message.PublisherWaits
	case now < w.askedUntil[message.PublisherStandsBy]:
		need = message.PublisherStandsBy
	case w.node.TakesReports():
		need = reports
	}
	return now+ahead-(w.silentAt-silence) >= bearable[need]
}

// shouldCount starts the counts soon enough for them to be steady when they are needed.
func (w *Watch) shouldCount(now time.Duration) bool {
	return w.isOverdue(now, steadyCount+slowRoundGap+roundGap, message.UrgentReportWaits)
}

// mayOutvote reports that this node is to bid on the word of most of the site. It may be far behind the mark, if they all are.
func (w *Watch) mayOutvote(now time.Duration, p Progress) bool {
	own := w.own
	ready := p.Fit || p.Sound && p.Held >= own.counted.Held
	return ready && now-steadyCount >= own.mostAt && w.isOverdue(now, 0, own.counted.Need)
}
