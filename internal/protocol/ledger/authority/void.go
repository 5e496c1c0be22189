package authority

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
)

// NewestVoid is the newest Tainted term that parts from a history after that many updates, or zero.
func (k *Keys) NewestVoid(history *lineage.Term, shared uint64) (newest packet.Term) {
	for id := range k.terms {
		if term := k.tree.Find(id); term != nil && id.After(newest) && k.Tainted(id) && lineage.Share(term, history).Updates == shared {
			newest = id
		}
	}
	return newest
}
