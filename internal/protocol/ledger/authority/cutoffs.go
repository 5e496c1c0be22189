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
	sum := sha256.Sum256(message.Encode(g.factOf(term), g.tail()))
	return site.Digest(sum[:])
}

// anyTerm stands for the adopter, where a revocation says that one of its key's terms had been recovered from.
var anyTerm packet.Term

// WithCutoff adds one to a revocation, with all that its key has declared, and how far its terms have been recovered from.
func (k *Keys) WithCutoff(r site.Revocation, cutoff site.Cutoff) site.Revocation {
	r.Rulings, r.Cutoff, r.Final = slices.Clone(r.Rulings), &cutoff, true
	terms := slices.SortedFunc(maps.Keys(k.terms), packet.Term.Compare)
	adopters := slices.SortedFunc(maps.Keys(k.declarations), packet.Term.Compare)
	for _, id := range terms {
		for _, g := range k.grounds(id) {
			if g.tail() != nil && k.terms[g.source].Equal(r.Key) && !slices.Contains(r.Rulings, g.digestIn(anyTerm)) {
				r.Rulings = append(r.Rulings, g.digestIn(anyTerm))
			}
		}
		if !k.terms[id].Equal(r.Key) {
			continue
		}
		for _, g := range k.timelyGrounds(id) {
			r.Rulings = append(r.Rulings, g.digestIn(id))
		}
		adoption := ground{source: id}
		if k.anyRestsOn(adopters, adoption) || k.CameBack(id) > 0 {
			r.Rulings = append(r.Rulings, adoption.digestIn(anyTerm))
		}
		for _, adopter := range adopters {
			if !k.terms[adopter].Equal(r.Key) && slices.Contains(k.grounds(adopter), adoption) {
				r.Rulings = append(r.Rulings, adoption.digestIn(adopter))
			}
		}
	}
	return r
}

// wasKnownAdopter reports that each revocation of a source's key knew of all that a term had recovered from it.
func (k *Keys) wasKnownAdopter(id, source packet.Term) bool {
	omits := func(r site.Revocation) bool { return !slices.Contains(r.Rulings, ground{source: source}.digestIn(id)) }
	wentFurther := func(g ground) bool { return g.source == source && k.hasFallen(g) }
	return !slices.ContainsFunc(inForce(k.revoked[string(k.terms[source])]), omits) && !slices.ContainsFunc(k.grounds(id), wentFurther)
}

// End is the most packets of a term's history that may be delivered or built on. Only a revoked key's term has a limit.
func (k *Keys) End(term *lineage.Term) uint64 {
	return k.endBy(term, func(c site.Cutoff) uint64 { return k.tree.Reach(term, c.Term, c.Packets) })
}

// ends is End for many terms. It walks each cutoff's history once, since a thief may have made that long.
func (k *Keys) ends() func(*lineage.Term) uint64 {
	reaches := map[site.Cutoff]map[*lineage.Term]uint64{}
	return func(term *lineage.Term) uint64 {
		return k.endBy(term, func(c site.Cutoff) uint64 {
			if reaches[c] == nil {
				reaches[c] = map[*lineage.Term]uint64{}
				reach := c.Packets
				for ancestor := range k.tree.Find(c.Term).Line {
					reaches[c][ancestor], reach = reach, min(reach, ancestor.First)
				}
			}
			return reaches[c][term] // any other shares nothing beyond its First
		})
	}
}

func (k *Keys) endBy(term *lineage.Term, reach func(site.Cutoff) uint64) uint64 {
	end := uint64(math.MaxUint64)
	for _, r := range k.revoked[string(k.terms[term.ID()])] {
		// A revocation travels ahead of the term that its node was in.
		if r.Final && term != nil && k.tree.Find(r.Cutoff.Term) != nil {
			end = min(end, max(term.First, reach(*r.Cutoff)))
		}
	}
	return end
}

// cutoffsBefore lists those of the revocations for which a term's ground is late.
func (k *Keys) cutoffsBefore(id packet.Term, g ground) (cutoffs []site.Cutoff) {
	revocations := k.revoked[string(k.terms[id])]
	// An earlier release's has none, so one that only repeats it may supply that.
	if counted := inForce(revocations); slices.ContainsFunc(counted, func(r site.Revocation) bool { return r.Cutoff != nil }) {
		revocations = counted
	}
	for _, r := range revocations {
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

// endsBefore reports that a late ground of one of a history's terms bears on none of its first so many packets.
func (k *Keys) endsBefore(history, term *lineage.Term, g ground, packets uint64) bool {
	if k.hasNoCutoff(term.Term) {
		return k.hasFallen(g) // the post has read them
	}
	return k.cutoffsBefore(term.Term, g) != nil && packets <= k.firstOn(history, term, g)
}

// SoundEnd is the most packets of a history that a new term may build on, apart from what is Unread.
func (k *Keys) SoundEnd(history *lineage.Term) uint64 {
	end := k.End(history)
	for term := range history.Line {
		for _, g := range k.grounds(term.Term) {
			if k.hasFallen(g) && !k.hasNoCutoff(term.Term) {
				end = min(end, k.firstOn(history, term, g))
			}
		}
	}
	return end
}

// Tainted reports that a term is Void, or that its stranded end may have a thief's updates by a late ground.
func (k *Keys) Tainted(id packet.Term) bool {
	isLateAndFallen := func(d declaration) bool {
		return d.signer.Equal(k.terms[id]) && (k.hasNoCutoff(id) || k.cutoffsBefore(id, d.ground) != nil) && k.hasFallen(d.ground)
	}
	return k.void[id] || slices.ContainsFunc(k.declarations[id], isLateAndFallen)
}
