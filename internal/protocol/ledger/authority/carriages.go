package authority

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// The only copy of a withheld update may be in a branch that had recovered it. Only the post reads those, so it tells the spares.

type carriage struct {
	message.Carriage
	by site.Member
}

func (k *Keys) addCarriage(heard message.Carriage, appointment, raw []byte) bool {
	signed, ok := k.appointee(appointment, raw)
	if ok {
		k.carriages = append(k.carriages, carriage{heard, signed.by})
	}
	return ok
}

// Carried is the last update of a term that a post in good standing has read in another's packets.
func (k *Keys) Carried(source packet.Term) (updates uint64) {
	for _, c := range k.carriages {
		if c.Source == source && !k.Shuns(&c.by) {
			updates = max(updates, c.Updates)
		}
	}
	return updates
}

// SignCarriage returns a fact about what this node has read, or nil if that would be no news.
func (k *Keys) SignCarriage(source packet.Term, updates uint64) []byte {
	if k.Appointment == nil || k.Shuns(&k.me.Member) || updates <= k.Carried(source) {
		return nil
	}
	return k.Sign(message.Carriage{Source: source, Updates: updates}, k.Appointment)
}
