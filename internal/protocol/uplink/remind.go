package uplink

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

// A node that holds a neighbour's report hands its first piece back, in case that has lost its disk since. The piece is
// the neighbour's own signed word that such a run was, so no holder can make one up.

// reminder is what one piece is enough for.
type reminder struct {
	run     uint32
	subject string
}

// label is zero but in a report's first piece.
func (p *piece) label() (l packet.Label) {
	if p.Index == 0 && p.Purpose != forHorizon && p.Purpose != forNovelty {
		l, _, _ = packet.CutPrefix(p.data)
	}
	return l
}

// isNews reports that a piece is the first of its run and subject to cross the link, in either direction.
func (n *neighbour) isNews(label packet.Label) bool {
	about := reminder{label.Rank.Run, label.Subject}
	if about.run == 0 || n.reminded[about] {
		return false
	}
	if n.reminded == nil || len(n.reminded) >= MaxWaiting {
		n.reminded = map[reminder]bool{}
	}
	n.reminded[about] = true
	return true
}

func (u *Uplink) remind(port control.Port, p *piece) {
	if n := u.wards.neighbours[port]; n != nil && n.id == p.sender.ID && n.isNews(p.label()) {
		u.relay.tell(port, append([]byte{kindReminder}, p.raw...), control.Soon)
	}
}

// remindOfAll is for a neighbour that has just joined.
func (u *Uplink) remindOfAll(port control.Port) {
	peer := u.wards.neighbours[port].id
	for _, r := range slices.Concat(u.custody.reportsOf(lane{peer, true}), u.custody.reportsOf(lane{peer, false}), u.custody.recall.reports) {
		if r.pieces != nil {
			u.remind(port, r.pieces[0])
		}
	}
	for _, p := range slices.Concat(u.relay.queues[lane{peer, true}], u.relay.queues[lane{peer, false}]) {
		u.remind(port, p.piece)
	}
	for _, l := range u.relay.links {
		if l != nil {
			for _, serial := range slices.Sorted(maps.Keys(l.lent)) {
				u.remind(port, l.lent[serial])
			}
		}
	}
}

// openPiece also takes note of its rank.
func (u *Uplink) openPiece(from control.Port, raw []byte) *piece {
	p := u.notary.open(raw)
	if p == nil || p.Index > 0 {
		return p
	}
	label := p.label()
	u.custody.generations.note(label.Rank)
	if n := u.wards.neighbours[from]; n.id == p.sender.ID {
		n.isNews(label)
	}
	for port := range u.wards.neighbours {
		u.remind(control.Port(port), p)
	}
	return p
}

func (c *custody) reminded(now time.Duration, p *piece) {
	if p.sender.SignKey.Equal(c.Identity.SignKey) && len(c.reminders) < MaxWaiting {
		c.reminders, c.due = append(c.reminders, p.label()), now
	}
}

// takeReminders answers each with a statement, if a report on its subject was signed too soon to name its run.
// That travels behind the report, or else with the urgent ones, so that the holder brings it even if this node has gone.
func (c *custody) takeReminders(now time.Duration) {
	for _, old := range c.reminders {
		c.ranks.see(old.Rank)
	}
	for _, old := range c.reminders {
		subject := subjectsOf(c.Identity.Name) + old.Subject
		c.stateOrder(now, c.restater.held[subject].Label, true)
		for _, r := range slices.Concat(c.reportsOf(lane{c.Identity.ID, true}), c.reportsOf(lane{c.Identity.ID, false})) {
			if r.Subject == subject {
				label, _, _ := packet.CutPrefix(r.data) // this node wrote it
				label.Subject = subject
				c.stateOrder(now, label, r.Urgent)
			}
		}
		c.saveRuns()
	}
	c.reminders = nil
}
