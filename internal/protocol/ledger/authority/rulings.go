package authority

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

type ruling struct {
	message.Ruling
	by site.Member
}

// RulingOn reports whether anybody in good standing has ruled on a term or a descendant, and whether to publish.
func (k *Keys) RulingOn(id packet.Term) (ruled, publish bool) {
	for _, r := range k.rulings {
		if !k.Shuns(&r.by) && k.tree.Find(r.Term).IsOrFollows(id) {
			ruled, publish = true, publish || r.Publish
		}
	}
	return ruled, publish
}

func (k *Keys) withheld(term packet.Term) bool {
	_, publish := k.RulingOn(term)
	return k.Void(term) && !publish
}

// VoidTerms lists the void terms that a history does not build on.
func (k *Keys) VoidTerms(history *lineage.Term) (terms []*lineage.Term) {
	for _, b := range k.bids {
		if term := k.tree.Find(b.Term); b.opening != nil && term != nil && k.Void(b.Term) && !history.IsOrFollows(b.Term) {
			terms = append(terms, term)
		}
	}
	return terms
}
