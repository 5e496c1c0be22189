package authority

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// MostGaps is how many stretches a ruling has room to leave out.
const MostGaps = 32

var everything = lineage.Shared{Packets: math.MaxUint64, Updates: math.MaxUint64}

// ruling is a Ruling, or a Blanket as a Ruling with no serial and no limit.
type ruling struct {
	message.Ruling
	gaps  stretch.Set
	sums  *sums // nil in a dismissal, and from an earlier release
	shown *Span // only in a dismissal
	signature
}

// signature is who has signed a ruling or a closure, and the name by which a revocation of that member can keep it.
type signature struct {
	by     site.Member
	digest site.Digest
}

// appointee checks a fact that a post or spare has signed under its appointment.
func (k *Keys) appointee(appointment, raw []byte) (signature, bool) {
	appointed, ok := k.readAppointment(appointment)
	sum := sha256.Sum256(raw)
	return signature{site.Member{ID: appointed.ID, SignKey: appointed.Key}, site.Digest(sum[:])}, ok && k.admits(appointed, raw, false)
}

func decodeRuling(raw []byte) (r ruling, appointment []byte, ok bool) {
	if blanket, appointment, ok := message.Decode[message.Blanket](raw); ok {
		if r.Term = blanket.Term; blanket.Publish {
			r.Publish, r.Packets, r.Updates = true, everything.Packets, everything.Updates
		}
		return r, appointment, true
	}
	heard, tail, ok := message.Decode[message.Ruling](raw)
	if !ok || heard.Serial == 0 || len(tail) < site.AppointmentSize {
		return r, nil, false
	}
	if !heard.Publish {
		return ruling{Ruling: heard, shown: decodeSpan(tail[site.AppointmentSize:])}, tail[:site.AppointmentSize], true
	}
	gaps, sums, ok := cutSums(tail[site.AppointmentSize:])
	return ruling{Ruling: heard, gaps: stretch.Decode(gaps), sums: sums}, tail[:site.AppointmentSize], ok
}

// goesByNumber is true of a ruling to publish that has no sums, so that a thief could swap what it was about. What rests on it
// stands, but it admits nothing more. No thief can sign for a term whose key is good, so its own holder's Blanket needs none.
func (k *Keys) goesByNumber(r ruling, id packet.Term) bool {
	return r.Publish && r.sums == nil && (r.Serial > 0 || k.IsRevoked(k.PostKey(id)) || !r.by.SignKey.Equal(k.PostKey(id)))
}

// AwaitsOwnSums reports that the ruling in force is this node's Blanket on a term of its own, and goesByNumber.
func (k *Keys) AwaitsOwnSums(id packet.Term) bool {
	r, _ := k.standingRuling(id)
	own := message.Ballot{Term: id, Holder: k.tree.Find(id).Holder}
	return r.Serial == 0 && k.goesByNumber(r, id) && r.by.SignKey.Equal(k.me.SignKey) && k.IsHolder(own, k.me.ID, k.me.SignKey)
}

// admits lists the places of a term that a ruling to publish covers.
func (r ruling) admits(id packet.Term) stretch.Set {
	return stretch.Set{}.With(stretch.Stretch{Branch: id, To: min(r.Packets, stretch.Limit)}).Minus(r.gaps)
}

// dismissalStep puts a dismissal beyond the rulings to publish that its signer has not heard of, however often those were made.
const dismissalStep = 1024

// rank is a ruling's serial. That of a dismissal rises by a twinStep for each other with the same, which was made apart from it.
// So a ruling to publish overrules them only if its signer had heard of them all.
func (k *Keys) rank(r ruling, counts func(ruling) bool) uint32 {
	const twinStep = 32
	rank := r.Serial
	for _, twin := range k.rulings {
		if !r.Publish && r.Serial >= dismissalStep && twin.Ruling == r.Ruling && twin.digest != r.digest && counts(twin) && rank < math.MaxUint32-twinStep {
			rank += twinStep
		}
	}
	return rank
}

// WasAdmittedUnsummed reports that a ruling with no sums has admitted a term, whether or not that has since been overruled.
func (k *Keys) WasAdmittedUnsummed(id packet.Term) bool {
	_, ruled := k.latestRuling(id, func(r ruling) bool { return r.Publish && r.sums == nil && k.stands(r.signature) })
	return ruled
}

// NextSerial is for a ruling that is to replace the one in force.
func (k *Keys) NextSerial(id packet.Term, publish bool) uint32 {
	last, _ := k.RulingOn(id)
	if publish || last.Serial >= math.MaxUint32-dismissalStep {
		return last.Serial + 1
	}
	return (last.Serial/dismissalStep + 1) * dismissalStep
}

// Gaps lists the packets that the ruling on a suspect term asks for but does not admit, since its signer could not get them.
func (k *Keys) Gaps(id packet.Term) stretch.Set {
	if k.standings[id] == sound {
		return nil
	}
	r, _ := k.standingRuling(id)
	return r.gaps
}

// OnceAdmitted is the packets of a term, and its last update, that are admitted now or have been by a member in good standing.
// A Blanket that has been overruled shows nothing of what its signer had.
func (k *Keys) OnceAdmitted(id packet.Term) (packets stretch.Set, updates uint64) {
	inForce, _ := k.standingRuling(id)
	for _, r := range k.rulings {
		if r.Publish && !k.goesByNumber(r, id) && k.covers(r.Ruling, id) && (r.digest == inForce.digest || r.Serial > 0 && !k.Shuns(&r.by)) {
			packets, updates = stretch.Join(append(packets, r.admits(id)...)), max(updates, r.Updates)
		}
	}
	return packets, updates
}

// RulingOn returns the ruling that counts for a term.
func (k *Keys) RulingOn(id packet.Term) (latest message.Ruling, ruled bool) {
	r, ruled := k.standingRuling(id)
	return r.Ruling, ruled
}

func (k *Keys) standingRuling(id packet.Term) (latest ruling, ruled bool) {
	if latest, ruled = k.latestRuling(id, func(r ruling) bool { return k.stands(r.signature) }); k.goesByNumber(latest, id) {
		latest.Packets, latest.Updates, latest.gaps = 0, 0, nil
	}
	return latest, ruled
}

// Dismissed reports that a term's updates are withheld, and that the ruling is to leave them out.
func (k *Keys) Dismissed(id packet.Term) bool {
	r, ruled := k.RulingOn(id)
	return ruled && !r.Publish && k.standings[id] != sound
}

func (k *Keys) latestRuling(id packet.Term, counts func(ruling) bool) (latest ruling, ruled bool) {
	for _, r := range k.rulings {
		if !k.covers(r.Ruling, id) || !counts(r) {
			continue
		}
		if r.Serial = k.rank(r, counts); !ruled || overrules(r, latest) {
			latest, ruled = r, true
		}
	}
	return latest, ruled
}

// stands is true of the word of a member in good standing, and of one that was known when its signer was revoked.
func (k *Keys) stands(r signature) bool {
	omits := func(revocation site.Revocation) bool { return !slices.Contains(revocation.Rulings, r.digest) }
	return !k.revokedNumbers[r.by.ID] && !slices.ContainsFunc(inForce(k.revoked[string(r.by.SignKey)]), omits)
}

// KnownRulings is the Revocation.Rulings that leaves in force what a key has ruled and closed so far, the newest terms' first.
func (k *Keys) KnownRulings(key ed25519.PublicKey) (known []site.Digest) {
	// An unsure revocation may have missed some. Only dismissals are put back, since the others may be its thief's.
	counts := func(r ruling) bool {
		return k.stands(r.signature) || !r.Publish && r.by.SignKey.Equal(key) && !k.Settled(key)
	}
	for _, term := range slices.Backward(k.Suspects()) {
		if r, _ := k.latestRuling(term.Term, counts); r.by.SignKey.Equal(key) && !slices.Contains(known, r.digest) {
			known = append(known, r.digest)
		}
	}
	reliedOn := slices.DeleteFunc(slices.Clone(k.rulings), func(r ruling) bool { return !k.anyRestsOn(slices.Collect(maps.Keys(k.declarations)), r.ground()) })
	for _, r := range slices.Backward(slices.Concat(k.rulings, reliedOn)) { // a term may rest on one that has since been overruled
		if r.Publish && r.by.SignKey.Equal(key) && k.stands(r.signature) && !slices.Contains(known, r.digest) {
			known = append(known, r.digest)
		}
	}
	return append(known, k.knownClosures(key)...)
}

// covers lets a Blanket reach back to the same member's earlier terms, and never to another's.
func (k *Keys) covers(r message.Ruling, id packet.Term) bool {
	if r.Term == id || r.Serial > 0 {
		return r.Term == id
	}
	term, key := k.tree.Find(r.Term), k.PostKey(id)
	return term.IsOrFollows(id) && k.tree.Find(id).Holder == term.Holder && (key.Equal(k.PostKey(r.Term)) || key.Equal(k.me.SharedKey))
}

// overrules settles two rulings that were made apart for the one that publishes less, since that can be
// undone. Among Blankets the one to publish was always the later.
func overrules(a, b ruling) bool {
	switch {
	case a.Serial != b.Serial:
		return a.Serial > b.Serial
	case a.Publish != b.Publish:
		return a.Publish == (a.Serial == 0)
	}
	return cmp.Or(cmp.Compare(a.Packets, b.Packets), cmp.Compare(a.Updates, b.Updates), cmp.Compare(b.gaps.Count(), a.gaps.Count()),
		bytes.Compare(a.digest[:], b.digest[:])) < 0
}

// admitted is a lineage.Tree's Admitted.
func (k *Keys) admitted(id packet.Term) (limit lineage.Shared, suspect bool) {
	if k.standings[id] == sound {
		return everything, false
	}
	if r, _ := k.RulingOn(id); r.Publish {
		limit = lineage.Shared{Packets: r.Packets, Updates: r.Updates}
	}
	if k.Kept(id) { // what came back before the revocation may be stranded again
		limit.Updates = max(limit.Updates, k.CameBack(id))
	}
	return limit, true
}
