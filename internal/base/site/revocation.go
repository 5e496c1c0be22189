package site

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"

	"tidecast/internal/base/packet"
)

const (
	// MaxKnownTerms and MaxKnownRulings are how many of each a revocation can name.
	MaxKnownTerms, MaxKnownRulings = 32, 64
	// MaxRevocation is the length of the longest revocation.
	MaxRevocation = AppointmentSize + headSize + MaxName + cutoffSize + MaxKnownRulings*digestSize + MaxKnownTerms*termSize

	// The head has flags, the lengths of Name and Rulings, and Numbers. It makes a revocation longer than any earlier release's.
	headSize   = 1 + 2 + 2 + 4
	digestSize = 8
	termSize   = 4 + 8
	cutoffSize = termSize + 8

	// The flags. A Cutoff follows the name.
	isUnsure, hasCutoff = 1, 2

	// Nobody is the ID in the revocation of a SharedKey.
	Nobody ID = math.MaxUint32
)

// Digest names a signed message.
type Digest [digestSize]byte

// Cutoff is the first packets of a term's history.
type Cutoff struct {
	Term    packet.Term `json:"term"`
	Packets uint64      `json:"packets"`
}

// Revocation ends a key for good. Revocations are independent of each other, and may spread in any order.
type Revocation struct {
	// ID and Name are for showing, since two members can have been given one number or name.
	ID   ID
	Name string            // empty from earlier releases
	Key  ed25519.PublicKey // nil from version 1, which gave only the ID

	// Known has the terms under Key that stand, each with its ancestors. No clock can tell what a post
	// signed before its revocation, and the history that it made must stay whole.
	Known []packet.Term
	// Rulings has the digests of the rulings under Key that go on counting.
	Rulings []Digest
	// Cutoff is as much as the revoking node had of the stream. With one, Rulings also has the key's adoptions and
	// reliances, and no other can undo those packets. It is nil from earlier releases.
	Cutoff *Cutoff
	// Unsure says that the site may be following a term under Key that the revoking node had not heard of.
	Unsure bool
	// Numbers is how many the site had given out. Sign sets it.
	Numbers ID

	// LastCount is set in place of those by earlier releases, which left every term up to that count standing.
	LastCount *uint32
}

// Sign returns a revocation as CheckRevocation reads it.
func (a *Authority) Sign(r Revocation) []byte {
	var flags byte
	var cutoff []byte
	if r.Unsure {
		flags |= isUnsure
	}
	if r.Cutoff != nil {
		flags |= hasCutoff
		cutoff, _ = binary.Append(nil, binary.BigEndian, r.Cutoff) // it has a fixed size
	}
	body := binary.BigEndian.AppendUint16(append(appendNamed(r.ID, r.Key), flags), uint16(len(r.Name)))
	body = binary.BigEndian.AppendUint16(body, uint16(len(r.Rulings)))
	body = append(binary.BigEndian.AppendUint32(body, uint32(a.Numbers())), r.Name...)
	body = append(body, cutoff...)
	for _, digest := range r.Rulings {
		body = append(body, digest[:]...)
	}
	for _, term := range r.Known {
		body = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(body, term.Count), term.Nonce)
	}
	return revocationKind.sign(a.siteSecret, body)
}

// CheckRevocation returns what this site has revoked.
func (i *Identity) CheckRevocation(statement []byte, verify Verifier) (r Revocation, err error) {
	if old, ok := i.convertRevocation(statement, verify); ok {
		return old, nil
	}
	body, err := revocationKind.open(i.SiteKey, verify, statement)
	if err != nil {
		return r, err
	}
	if len(statement) < AppointmentSize+headSize || len(statement) > MaxRevocation {
		return r, errMalformed
	}
	r.ID, r.Key, body = cutNamed(body)
	nameEnd := headSize + int(binary.BigEndian.Uint16(body[1:]))
	cutoffEnd := nameEnd
	if body[0]&hasCutoff != 0 {
		cutoffEnd += cutoffSize
	}
	rulingsEnd := cutoffEnd + int(binary.BigEndian.Uint16(body[3:]))*digestSize
	if len(body) < rulingsEnd || (len(body)-rulingsEnd)%termSize != 0 {
		return Revocation{}, errMalformed
	}
	r.Unsure, r.Numbers, r.Name = body[0]&isUnsure != 0, ID(binary.BigEndian.Uint32(body[5:])), string(body[headSize:nameEnd])
	if cutoffEnd > nameEnd {
		r.Cutoff = new(Cutoff)
		_, _ = binary.Decode(body[nameEnd:], binary.BigEndian, r.Cutoff) // the body is long enough
	}
	for digest := range slices.Chunk(body[cutoffEnd:rulingsEnd], digestSize) {
		r.Rulings = append(r.Rulings, Digest(digest))
	}
	for terms := body[rulingsEnd:]; len(terms) > 0; terms = terms[termSize:] {
		r.Known = append(r.Known, packet.Term{Count: binary.BigEndian.Uint32(terms), Nonce: binary.BigEndian.Uint64(terms[4:])})
	}
	return r, nil
}
