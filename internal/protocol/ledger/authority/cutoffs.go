package authority

import (
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// A post declares a ground before it makes the packets that rest on it. So one that the revoking node had not heard of is late: it
// can bear only on packets beyond that node's cutoff, whether the lost post signed it or its thief. It voids no term. If it has fallen,
// the next post builds on nothing beyond the cutoff, and the rescue judges each update there by its origin.

func (g ground) digestIn(term packet.Term) site.Digest {
	sum := sha256.Sum256(message.Encode(g.factOf(term), nil))
	return site.Digest(sum[:])
}

// WithCutoff adds one to a revocation, if that has room for all that its key has declared.
func (k *Keys) WithCutoff(r site.Revocation, cutoff site.Cutoff) site.Revocation {
	listed := slices.Clone(r.Rulings)
	for _, id := range slices.SortedFunc(maps.Keys(k.declarations), packet.Term.Compare) {
		for _, g := range k.timelyGrounds(id) {
			if k.terms[id].Equal(r.Key) {
				listed = append(listed, g.digestIn(id))
			}
		}
	}
	if len(listed) <= site.MaxKnownRulings {
		r.Rulings, r.Cutoff = listed, &cutoff
	}
	return r
}

// cutoffsBefore lists those of the revocations for which a term's ground is late.
func (k *Keys) cutoffsBefore(id packet.Term, g ground) (cutoffs []site.Cutoff) {
	for _, r := range inForce(k.revoked[string(k.terms[id])]) {
		if r.Cutoff != nil && !slices.Contains(r.Rulings, g.digestIn(id)) {
			cutoffs = append(cutoffs, *r.Cutoff)
		}
	}
	return cutoffs
}

// timelyGrounds lists those with which all of a term falls.
func (k *Keys) timelyGrounds(id packet.Term) []ground {
	return slices.DeleteFunc(k.grounds(id), func(g ground) bool { return k.cutoffsBefore(id, g) != nil })
}

// firstOn is the first of a history's packets that may rest on a ground of one of its terms, or math.MaxUint64.
func (k *Keys) firstOn(history, term *lineage.Term, g ground) uint64 {
	first := term.First
	for _, cutoff := range k.cutoffsBefore(term.Term, g) {
		first = max(first, k.tree.Reach(history, cutoff.Term, cutoff.Packets))
	}
	if first >= lineage.Share(history, term).Packets {
		return math.MaxUint64
	}
	return first
}

// SoundEnd is the most packets of a history that a new term may build on.
func (k *Keys) SoundEnd(history *lineage.Term) uint64 {
	end := uint64(math.MaxUint64)
	for term := range history.Line {
		for _, g := range k.grounds(term.Term) {
			if k.hasFallen(g) {
				end = min(end, k.firstOn(history, term, g))
			}
		}
	}
	return end
}

// Tainted reports that a term is Void, or that its stranded end may have a thief's updates by a late ground.
func (k *Keys) Tainted(id packet.Term) bool {
	isLateAndFallen := func(d declaration) bool {
		return d.signer.Equal(k.terms[id]) && k.cutoffsBefore(id, d.ground) != nil && k.hasFallen(d.ground)
	}
	return k.void[id] || slices.ContainsFunc(k.declarations[id], isLateAndFallen)
}
