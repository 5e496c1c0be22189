package authority

import (
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// A revocation is open if it leaves its key terms that nobody has named: an earlier release's leaves a range of counts, and an
// unsure one leaves all. Nodes cannot name them each for itself, since they would disagree. So the post does, in a closure.

type closure struct {
	signature
	known []packet.Term
}

func (k *Keys) addClosure(heard message.Closure, tail, raw []byte) bool {
	if len(tail) < site.AppointmentSize {
		return false
	}
	appointment, listed := tail[:site.AppointmentSize], tail[site.AppointmentSize:]
	known := make([]packet.Term, min(len(listed)/binary.Size(packet.Term{}), site.MaxKnownTerms))
	by, ok := k.appointee(appointment, raw)
	if size, err := binary.Decode(listed, binary.BigEndian, known); !ok || err != nil || size != len(listed) {
		return false
	}
	key := string(heard.Key[:])
	k.closures[key] = append(k.closures[key], closure{by, known})
	k.tree.Revision++
	k.review()
	return true
}

// closuresOf lists the closures in force for a key, each as the revocation that it amounts to.
func (k *Keys) closuresOf(key string) (closed []site.Revocation) {
	if !k.isOpen(key) {
		return nil
	}
	for _, c := range k.closures[key] {
		if !k.stands(c.signature) {
			continue
		}
		known := slices.Clone(c.known)
		for _, r := range k.revoked[key] {
			known = append(known, r.Known...) // the post may have signed before it heard of those
		}
		closed = append(closed, site.Revocation{Known: known})
	}
	return closed
}

func (k *Keys) isOpen(key string) bool {
	return k.revoked[key] != nil && !k.Settled(ed25519.PublicKey(key))
}

// SignClosures returns a fact for each open revocation that has no closure, if this node holds the newest ballot. Revocations
// travel ahead of the terms that they leave standing. So unless the node is abreast of those, it closes only one that lists them.
// An unsure one cannot show a post that it has been replaced, so that waits until witnesses have confirmed this one.
func (k *Keys) SignClosures(abreast, confirmed bool) (facts [][]byte) {
	if k.Appointment == nil || k.Promise == nil || !k.NewestIsOwn() || k.Shuns(&k.me.Member) {
		return nil
	}
	mustWait := func(r site.Revocation) bool {
		return r.LastCount != nil && !abreast || leavesAll(r) && !confirmed || leavesLaterThan(r, k.Ballot.Term)
	}
	for _, key := range slices.Sorted(maps.Keys(k.revoked)) {
		if k.isOpen(key) && k.closuresOf(key) == nil && !slices.ContainsFunc(k.revoked[key], mustWait) {
			tail, _ := binary.Append(slices.Clone(k.Appointment), binary.BigEndian, k.KnownTerms(ed25519.PublicKey(key))) // a Term has a fixed size
			facts = append(facts, k.Sign(message.Closure{Key: [ed25519.PublicKeySize]byte([]byte(key))}, tail))
		}
	}
	return facts
}

// leavesAll reports that a revocation is unsure. An earlier release said so with the highest count.
func leavesAll(r site.Revocation) bool {
	return r.Unsure || r.LastCount != nil && *r.LastCount == math.MaxUint32
}

// leavesLaterThan shows a post that the revoked key has replaced it, so that it knows too little to judge.
func leavesLaterThan(r site.Revocation, own packet.Term) bool {
	if r.LastCount != nil {
		return !leavesAll(r) && *r.LastCount >= own.Count
	}
	return slices.ContainsFunc(r.Known, func(id packet.Term) bool { return id.After(own) })
}

// knownClosures lists the closures in force that a key has signed.
func (k *Keys) knownClosures(signer ed25519.PublicKey) (known []site.Digest) {
	for _, key := range slices.Sorted(maps.Keys(k.closures)) {
		for _, c := range k.closures[key] {
			if c.by.SignKey.Equal(signer) && k.stands(c.signature) {
				known = append(known, c.digest)
			}
		}
	}
	return known
}
