package takeover

import (
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// Notice is the fact by which a spare tells the mesh that it may take over, or nil.
func (w *Watch) Notice() []byte {
	if !w.Enabled() || w.keys.Me().ID == 0 { // the first post's ballot says as much
		return nil
	}
	return message.Encode(message.Appointment{}, w.keys.Appointment)
}

// rank counts the spares that are to have their turn before this one. The post that has fallen silent is none of them.
func (w *Watch) rank() (ahead int) {
	for _, m := range w.keys.Appointees() {
		if m.ID != w.keys.Ballot.Holder && m.ID < w.keys.Me().ID {
			ahead++
		}
	}
	return min(ahead, lastRank)
}

func (w *Watch) signedBySpare(id site.ID, raw []byte) bool {
	return slices.ContainsFunc(w.keys.Appointees(), func(m site.Member) bool { return m.ID == id && w.keys.SignedByMember(&m, raw) })
}
