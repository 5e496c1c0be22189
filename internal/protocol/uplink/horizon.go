package uplink

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// youth is how long after a start the marks that a node hears may well be older than that start.
const youth = 10 * time.Second

// horizon is the highest mark that the post had made when this run began, so no earlier run has heard more. Each of the run's values
// is brought above it: by its rank if it has yet to leave, and otherwise by a statement. The post is asked, since no disk or clock can say.
type horizon struct {
	began time.Duration
	known bool
	mark  packet.Origin
	// tied says that values wait for a higher mark. On an idle site, their own acceptance makes it.
	tied bool
	// epoch is of the post that answered. Its word holds in any history that has anchor, the run's first accepted value.
	epoch           uint64
	anchor          ledger.Cursor
	askAt, patience time.Duration
	// round goes up when the way is lost. An inquiry that was held up would make the run seem younger, and cost a statement.
	round uint32

	values map[string]*value // by the subject that readers see

	// Until it is known, what the neighbours say may be of an earlier run. So urgent values follow the clock, ever more slowly.
	follows             bool
	heard               packet.Tick
	followAt, followGap time.Duration
}

// dating is the post's answer to an inquiry.
type dating struct{ Horizon, Latest packet.Origin }

// isBelow reports that no earlier run can have heard a mark.
func (h *horizon) isBelow(mark packet.Origin) bool {
	return packet.Tick{Heard: h.mark}.Compare(packet.Tick{Heard: mark}) < 0
}

// value is the run's latest report on a subject.
type value struct {
	name  name
	label packet.Label
	// level is its rank, or its last statement's.
	level packet.Tick
	// lastUrgent is the number in the rank of the latest urgent one, which is never raised.
	lastUrgent uint32
}

func newHorizon(now time.Duration) horizon {
	return horizon{began: now, values: map[string]*value{}, followAt: control.Never, followGap: urgentPatience}
}

// watchValue returns what undoes it. A report that waits anyway, or is very early, waits for the horizon too, which spares it a statement.
func (c *custody) watchValue(now time.Duration, r *kept) (undo func()) {
	if r.Subject == "" {
		return func() {}
	}
	h := &c.horizon
	label, _, _ := packet.CutPrefix(r.data) // this node wrote it
	if !h.known && r.replaceable() && (r.marked || now < h.began+youth) {
		r.marked, r.unranked = true, true
		c.setRank(r, label.Rank)
	}
	if !h.known && r.Urgent && !h.follows {
		h.follows, h.heard = true, label.Rank.Tick
	}
	label.Subject = r.Subject
	before, v := h.values[r.Subject], &value{name{r.lane, r.ID}, label, label.Rank.Tick, 0}
	if r.Urgent {
		v.lastUrgent = label.Rank.Number
	} else if before != nil {
		v.lastUrgent = before.lastUrgent
	}
	h.values[r.Subject] = v
	h.tied = h.tied || !h.isBelow(v.level.Heard)
	return func() {
		if h.values[r.Subject] == v && before != nil {
			h.values[r.Subject] = before
		} else if h.values[r.Subject] == v {
			delete(h.values, r.Subject)
		}
	}
}

// setRank pads it, so that pieces from before and after a restart fit together whichever rank the disk has.
func (c *custody) setRank(r *kept, rank packet.Rank) {
	label, body, _ := packet.CutPrefix(r.data) // this node wrote it,
	label.Rank = rank.Padded()
	r.data, _ = label.Prefix(body) // and a subject leaves room for the rest
	r.count = c.notary.piecesFor(r.data)
}

func (c *custody) askHorizon(now time.Duration, to *relay, hasWay bool) {
	h := &c.horizon
	if h.known && h.epoch != c.Stream.Epoch() {
		h.epoch, h.known = c.Stream.Epoch(), h.anchor.Seq > 0 && !c.Stream.HasLeft(h.anchor)
		h.askAt, h.patience = now, 0
	}
	switch {
	case h.known || len(h.values) == 0:
		return
	case !hasWay:
		h.askAt, h.patience, h.round, c.due = now, 0, h.round+1, min(c.due, now+idlePoll)
		return
	case h.askAt <= now:
		h.patience = min(max(2*h.patience, firstPatience), longestPatience)
		h.askAt, h.anchor = now+h.patience, ledger.Cursor{}
		to.enqueue(now, parcel{piece: c.notary.seal(heading{ID: c.inquiry().ID, Count: 1, Purpose: forHorizon}, encode(now-h.began))})
	}
	c.due = min(c.due, h.askAt)
}

// inquiry has the run's name, so that no answer to an earlier one counts.
func (c *custody) inquiry() name {
	return name{lane{c.Identity.ID, false}, ID(c.ranks.last.Run)<<32 | ID(c.horizon.round)}
}

func (c *custody) takeHorizon(now time.Duration, a answer) {
	var told dating
	h := &c.horizon
	if _, sound := decode(a.detail, &told); !sound || h.known || a.Name != c.inquiry() {
		return
	}
	h.known, h.epoch, h.follows, h.followAt, c.due = true, c.Stream.Epoch(), false, control.Never, now
	h.mark, h.tied = told.Horizon, true
	c.ranks.raise(packet.Tick{Heard: told.Horizon})
	c.ranks.raise(packet.Tick{Heard: told.Latest})
	isPassed := map[string]bool{} // by a value whose rank stays, above which none before it may rise
	for _, r := range slices.Backward(c.reportsOf(lane{c.Identity.ID, false})) {
		passed, seen := isPassed[r.Subject]
		v := h.values[r.Subject]
		if !seen {
			passed = v == nil || v.name != name{r.lane, r.ID}
		}
		if label, _, _ := packet.CutPrefix(r.data); v != nil && label.Rank.Number < v.lastUrgent {
			passed = true
		}
		if isPassed[r.Subject] = passed || !r.unranked || r.left; !isPassed[r.Subject] {
			c.rerank(r)
		}
	}
	c.passHorizon(now)
}

func (c *custody) rerank(r *kept) {
	label, _, _ := packet.CutPrefix(r.data) // this node wrote it
	level := c.clock()
	level.Number, r.clock = label.Rank.Number, c.ranks.last
	r.reranked = r.reranked || level != label.Rank.Tick
	c.setRank(r, packet.Rank{Tick: level, Earlier: c.ranks.earlier()})
	if v := c.horizon.values[r.Subject]; v != nil && v.name.ID == r.ID {
		v.level = level
	}
}

func (c *custody) canPassHorizon() bool {
	h := &c.horizon
	return h.known && h.tied && (h.isBelow(c.ranks.last.Heard) || h.isBelow(c.Stream.LastMark()))
}

// passHorizon follows each value that an earlier run's could equal or beat with a statement, once the clock is above the horizon.
func (c *custody) passHorizon(now time.Duration) {
	if !c.canPassHorizon() {
		return
	}
	h := &c.horizon
	h.tied = false
	for _, subject := range slices.Sorted(maps.Keys(h.values)) {
		if v := h.values[subject]; !h.isBelow(v.level.Heard) {
			c.stateLevel(now, v)
		}
	}
}

// clock is what a new report's rank would be at least.
func (c *custody) clock() packet.Tick {
	c.ranks.raise(packet.Tick{Heard: c.Stream.LastMark()})
	return packet.Tick{Heard: c.ranks.last.Heard, Generation: c.ranks.last.Generation, Run: c.ranks.last.Run}
}

// stateLevel sends the statement behind the value, so that whoever keeps the one keeps the other.
func (c *custody) stateLevel(now time.Duration, v *value) {
	label := v.label
	v.level = c.clock()
	label.Rank = packet.Statement(v.level, "")
	c.queueCopy(now, label, nil, packet.Tick{}, c.restater.next, v.name.Lane.Urgent)
}

// hasHeardMore leaves out the echo of the run's own generation.
func (c *custody) hasHeardMore() bool {
	h := &c.horizon
	return h.follows && h.followAt == control.Never &&
		(c.generations.told > h.heard.Generation || h.heard.Compare(packet.Tick{Heard: c.Stream.LastMark()}) < 0)
}

// followClock gives the post time to answer first, if there is a way to it.
func (c *custody) followClock(now time.Duration, hasWay bool) {
	h := &c.horizon
	if c.hasHeardMore() {
		h.followAt = now + h.followGap
	}
	if now < h.followAt {
		return
	}
	if hasWay && h.patience <= firstPatience {
		h.followAt = now + reviewGap
		return
	}
	h.heard, h.followAt, h.followGap = c.clock(), control.Never, 2*h.followGap
	for _, subject := range slices.Sorted(maps.Keys(h.values)) {
		if v := h.values[subject]; v.name.Lane.Urgent && v.level.Compare(h.heard) < 0 && c.leavesRoomForAnSOS() {
			c.stateLevel(now, v)
		}
	}
}

// leavesRoomForAnSOS reports that the longest one could leave at once after another statement.
func (c *custody) leavesRoomForAnSOS() bool {
	pieces := len(c.restater.unsaved) + 1
	for _, r := range c.reportsOf(lane{c.Identity.ID, true}) {
		pieces += r.count
	}
	return pieces+mostUrgentPieces <= urgentWindow
}
