package uplink

import (
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/control"
)

// The gate offers a report only when its own history has each earlier one that the sender still answers for, and it offers none
// for which the sender has ceased to answer once a later one is in. A piece may be older than either's history, so it says what
// its sender went by, and the gate checks that this still holds.

// premise is what a sender went by when it cut a piece.
type premise struct {
	// After, unless zero, is the report before this one in its lane, which the sender has yet to see accepted.
	After ID
	// Epoch names the history in which it has seen all the earlier ones, within the first so many Updates.
	// The bits from stampShift up are After's stamp. They are zero in pieces that an earlier release has saved.
	Epoch, Updates uint64
	// Run tells the sender's present run from those before it, whose disk it may not have.
	Run uint32
}

const stampShift = 40

func (p premise) updates() uint64 { return p.Updates & (1<<stampShift - 1) }

// stampOf tells a report from an earlier try under its key, by when each was queued. It is never zero.
func stampOf(sent time.Time) uint64 { return (uint64(sent.UnixMilli())<<1 | 1) << stampShift }

// runs is the gate's record of which run of each sender is the latest, in one epoch. No clock or disk can be trusted to say.
// So it takes the first that it meets, and gives any other a higher number to come back with, which only a living one can do.
type runs struct {
	epoch    uint64
	byKey    map[string]*runNumbers
	speakers map[string]speaker
}

// runNumbers may wrap round.
type runNumbers struct{ latest, given uint32 }

// renumbering is the detail of an answer to a run that is not known to be the latest.
type renumbering struct{ From, To uint32 }

// in forgets any other epoch.
func (r *runs) in(epoch uint64) *runs {
	if r.byKey == nil || r.epoch != epoch {
		*r = runs{epoch, map[string]*runNumbers{}, map[string]speaker{}}
	}
	return r
}

func (r *runs) numbersOf(p *piece) *runNumbers {
	key := string(p.sender.SignKey)
	if r.byKey[key] == nil {
		r.byKey[key] = &runNumbers{p.Run, p.Run}
	}
	return r.byKey[key]
}

// meet returns nil if the piece is of its sender's latest run.
func (r *runs) meet(p *piece) *renumbering {
	if p.Urgent {
		return r.admitUnsaved(p)
	}
	n := r.numbersOf(p)
	if p.Run-n.latest <= n.given-n.latest {
		n.latest = p.Run
		return nil
	}
	n.given++
	return &renumbering{p.Run, n.given}
}

// isNext lets an urgent report go on in the end, since its sender may have died with the one before it, or that may stay in doubt.
func (g *gate) isNext(now time.Duration, l *line, a *arrival) bool {
	if l.Urgent && !g.isWithinRation(now, l, a) {
		a.why = "this tablet has used its share of the lane for urgent updates"
		return false
	}
	if a.kept {
		return g.isUnpassed(now, l, a)
	}
	before := l.byID[a.After]
	whole := before != nil && before.lacking == 0
	if a.why == "" {
		a.why = earlierIsAwaited
	}
	if whole && !before.offered {
		return l.Urgent && before.doubted && !a.doubted && l.doubtedAt >= max(a.wholeAt, l.doubtedSince+orphanPatience)
	}
	return g.holds(l, a.premise) && (whole || g.hasPassed(l, a.premise) || l.Urgent && g.hasLogged(now, l, a.premise)) || l.Urgent && now-a.orphanedAt >= orphanPatience
}

// isWithinRation has a long report wait until the ration covers all of it, which leaves enough for a short one at any time.
func (g *gate) isWithinRation(now time.Duration, l *line, a *arrival) bool {
	ration := g.rations[l.Sender]
	if now >= ration.coversAt(mostUrgentPieces*control.MaxMessage) {
		l.rationedSince = now
		return true
	}
	a.heardAt, a.orphanedAt = now, now // the lane is busy, so nothing in it is abandoned or overdue
	return now >= ration.coversAt(g.price(now, l, a))
}

// price is what an urgent report takes from the ration. An SOS cannot pass short ones, so a backlog of those costs less while nobody else waits.
func (g *gate) price(now time.Duration, l *line, a *arrival) int {
	if l.Urgent && len(a.pieces) <= shortPieces && now >= l.rationedSince+rationPatience {
		if _, since := g.Offers(); since > now-reviewGap {
			return a.bytes() / backlogDiscount
		}
	}
	return a.bytes()
}

// hasLogged reports that the log has the very try that a premise names, in its turn. That outlasts a restart of the sender or the post.
func (g *gate) hasLogged(now time.Duration, l *line, p premise) bool {
	at, found := g.locate(now, l, p.After)
	if !found {
		return false
	}
	u, known := g.Stream.UpdateAt(at.Seq)
	return known && !u.Recovered && stampOf(u.Label.Sent) == p.Updates-p.updates()
}

// passage is a report that has had its turn, and so vouches for those before it. Being in the log is not enough:
// a rescue waits for no sender, and a retry is there since an earlier run.
type passage struct {
	id    ID
	run   uint32
	epoch uint64
}

// notePassed keeps only the latest. A sender that sees one accepted ceases to name it.
func (g *gate) notePassed(l *line, id ID, run uint32) {
	if g.passed == nil {
		g.passed = map[lane][]passage{}
	}
	if p, known := (passage{id, run, g.Stream.Epoch()}), g.passed[l.lane]; !slices.Contains(known, p) {
		g.passed[l.lane] = append(known[max(len(known)+1-mostAsking, 0):], p)
	}
}

// hasPassed reports that the report which a premise names has had its turn, if it names one.
func (g *gate) hasPassed(l *line, p premise) bool {
	return p.After == 0 || slices.Contains(g.passed[l.lane], passage{p.After, p.Run, g.Stream.Epoch()})
}

// holds asks less of an urgent report, which a neighbour may bring for a sender that is dead.
func (g *gate) holds(l *line, p premise) bool {
	if l.Urgent {
		return g.Stream.Continues(p.Epoch, p.updates())
	}
	run := g.runs.byKey[string(l.sender.SignKey)]
	return p.Epoch == g.Stream.Epoch() && run != nil && run.latest == p.Run
}

func (c *custody) premiseOf(r *kept, after *Entry) premise {
	if c.run == 0 {
		_ = binary.Read(c.Random, binary.BigEndian, &c.run) // the node's source never fails
	}
	return premise{after.ID, c.recall.epoch, stampOf(after.Sent) | max(c.recall.furthest[r.lane], c.recall.archived), c.run}
}

// renumber sends the lane again. The post took no routine report under the old number, so that makes none a repeat.
func (c *custody) renumber(now time.Duration, a answer) {
	var change renumbering
	if _, sound := decode(a.detail, &change); sound && change.From == c.run {
		c.run, c.due = change.To, now
		for _, r := range c.reportsOf(a.Name.Lane) {
			r.flight = flight{mayRepeat: r.mayRepeat || r.Urgent && r.left}
		}
	}
}
