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

// rank counts the spares that are to have their turn before this one. The post that has fallen silent is none of them.
func (w *Watch) rank() (ahead int) {
	for _, m := range w.clerk.Newest().Heirs {
		if m.ID != w.keys.Ballot.Holder && m.ID < w.keys.Me().ID {
			ahead++
		}
	}
	return min(ahead, lastRank)
}

// standBy follows a pulse. A spare that cannot write could neither bid nor let the post leave its panel, so it keeps quiet.
func (w *Watch) standBy(now time.Duration) {
	if !w.willing || now < w.stoodByAt+roundGap || w.own != nil || w.node.Bidding() {
		return
	}
	named := slices.Contains(w.clerk.Newest().Heirs, w.clerk.Me().Life())
	if (!named || now >= w.stoodByAt+standbyGap) && w.Enabled() && w.node.CanWrite() {
		w.stoodByAt = now
		w.flood(now, message.Canvass{Standby: true})
	}
}

// StandingBy lists the other spares that have lately been heard, in the order in which they first were.
func (w *Watch) StandingBy(now time.Duration) (spares panel.Lives) {
	for _, c := range w.others {
		if now < c.heardAt+StandbyLife && c.Spare != w.keys.Me().ID && !w.keys.Revoked(c.Spare) {
			spares = append(spares, panel.Life{ID: c.Spare, Disk: c.Disk})
		}
	}
	return spares
}

// IsHeir reports that the panel's answers would let this node take over.
func (w *Watch) IsHeir() bool { return slices.Contains(w.clerk.Standing().Heirs, w.clerk.Me().Life()) }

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
	if members := w.clerk.Standing().Members; w.IsHeir() {
		voters := w.own.voters(members, w.awakeAt-slowRoundGap)
		if members.Quorate(voters) {
			return nil
		}
		awaited = awaited.With(members.Lives().Without(voters.Lives())...)
	}
	return slices.DeleteFunc(awaited.IDs(), func(id site.ID) bool { return id == w.keys.Me().ID })
}
