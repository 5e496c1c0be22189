package takeover

import (
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

const (
	// A spare that hears the post says so every standbyGap, or every roundGap until it is an heir.
	standbyGap = 4 * time.Second
	// StandbyLife is how long a silent spare stays an heir. Until then it can take over, and a post that loses its panel waits for it.
	StandbyLife = 15 * time.Second
	// takeoverTime is how long a takeover may take before a spare says that it is waiting.
	takeoverTime = 2 * time.Second
)

// Notice is the fact by which a spare tells the mesh that it is one, or nil.
func (w *Watch) Notice() []byte {
	if w.keys.Appointment == nil || !w.keys.Me().IsPost() || !w.node.MayLead() || w.keys.Me().ID == 0 { // the first post's ballot says as much
		return nil
	}
	return message.Encode(message.Appointment{}, w.keys.Appointment)
}

// rank counts the spares that are to have their turn before this one. The holder of the newest ballot has fallen silent, and is none of them.
// If that had accepted nothing, the post that it deposed goes first. A spare that awaits its briefing goes last.
func (w *Watch) rank() (ahead int) {
	me, post := w.keys.Me().ID, w.keys.Terms().Newest().AtPacket(max(w.node.Marked(), 1)-1).Leader()
	for _, m := range w.clerk.Newest().Heirs {
		if m.ID != w.keys.Ballot.Holder && m.ID != me && me != post && (m.ID < me || m.ID == post || w.clerk.AwaitsBriefing()) {
			ahead++
		}
	}
	return min(ahead, lastRank)
}

// standBy follows a pulse. A spare that cannot write could neither bid nor let the post leave its panel, so it does not ask to be an heir.
// One that never takes over by itself still asks for the time, since it may be promoted.
func (w *Watch) standBy(now time.Duration) {
	started, mayLead := w.clerk.AwaitsBriefing(), w.keys.Me().IsPost() && w.node.MayLead()
	if !mayLead && !started || now < w.stoodByAt+roundGap || w.own != nil || w.node.Bidding() {
		return
	}
	me, newest, isSpare := w.clerk.Me(), w.clerk.Newest(), w.Enabled() && w.node.CanWrite()
	due := started || now >= w.stoodByAt+standbyGap || isSpare && !slices.Contains(newest.Heirs, me.Life())
	if due && (isSpare || mayLead && !w.Enabled()) || started && newest.Has(me.ID, me.Disk) {
		w.stoodByAt = now
		w.node.HeardPost()
		w.flood(now, message.Canvass{Standby: true, Timed: mayLead, Member: !isSpare})
	}
}

// StandingBy lists the other spares that have lately been heard, in the order in which they first were.
func (w *Watch) StandingBy(now time.Duration) (spares panel.Lives) {
	for _, c := range w.others {
		if now < c.heardAt+StandbyLife && !c.Member && !c.Failing() && c.Spare != w.keys.Me().ID && !w.keys.Revoked(c.Spare) {
			spares = append(spares, panel.Life{ID: c.Spare, Disk: c.Disk})
		}
	}
	return spares
}

// IsHeir reports that the panel's answers would let this node take over.
func (w *Watch) IsHeir() bool { return slices.Contains(w.clerk.Standing().Heirs, w.clerk.Me().Life()) }

// confessFailing is for a post that has no pulse to say so in.
func (w *Watch) confessFailing(now time.Duration) {
	if term := w.keys.Terms().Newest(); term != nil && term.Holder == w.keys.Me().ID && w.node.Bidding() && !w.node.Leads() && !w.node.CanWrite() {
		w.flood(now, message.Canvass{Standby: true, Returning: true})
	}
}

// postIsSpent reports that the post is not merely out of reach: it is revoked, or says that its disk is failing. It will make no
// heirs, but the whole site's answers can take the place of that.
func (w *Watch) postIsSpent(now time.Duration) bool {
	return now < w.failingUntil || w.keys.Revoked(w.keys.Terms().Newest().Leader())
}

// canvassed is the panel, less any members that were revoked along with its post.
func (w *Watch) canvassed() panel.Members {
	members := w.clerk.Standing().Members
	if !w.keys.Revoked(w.keys.Terms().Newest().Leader()) {
		return members
	}
	return slices.DeleteFunc(slices.Clone(members), func(m panel.Member) bool { return w.keys.Revoked(m.ID) })
}

// Thwarted reports that this node hears no post, and has not been able to take over.
func (w *Watch) Thwarted() bool {
	return w.own != nil && !w.own.returning && w.awakeAt >= w.silentAt+takeoverTime
}

// Awaited lists whom a node that is Thwarted waits for: the post, and the members whose consent it lacks. It is empty if it has enough.
func (w *Watch) Awaited() []site.ID {
	if !w.Thwarted() {
		return nil
	}
	awaited := panel.Lives{{ID: w.keys.Terms().Newest().Leader()}}
	if members := w.canvassed(); w.IsHeir() || w.postIsSpent(w.awakeAt) {
		voters := w.own.voters(members, w.awakeAt-slowRoundGap)
		if members.Quorate(voters) {
			return nil
		}
		awaited = awaited.With(members.Lives().Without(voters.Lives())...)
	}
	return slices.DeleteFunc(awaited.IDs(), func(id site.ID) bool { return id == w.keys.Me().ID || w.keys.Revoked(id) })
}
