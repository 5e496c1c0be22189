package site

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"

	"tidecast/internal/base/packet"
)

const (
	// MaxKnownTerms and MaxKnownRulings are how many of each one statement can name. More rulings take more statements.
	MaxKnownTerms, MaxKnownRulings = 32, 64
	// MaxRevocation is the length of the longest revocation.
	MaxRevocation = AppointmentSize + headSize + MaxName + cutoffSize + totalSize + MaxKnownRulings*digestSize + MaxKnownTerms*termSize

	// The head has flags, the lengths of Name and Rulings, and Numbers. It makes a revocation longer than any earlier release's.
	headSize   = 1 + 2 + 2 + 4
	digestSize = 8
	termSize   = 4 + 8
	cutoffSize = termSize + 8
	totalSize  = 4

	// The flags. A Cutoff follows the name, and then a Total.
	isUnsure, hasCutoff, isFinal, hasTotal = 1, 2, 4, 8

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
	// Final says that Key's terms end at the Cutoff: no later packet of theirs is delivered or built on. Rulings then also says
	// which of them had been recovered from. It counts for nothing if Unsure.
	Final bool
	// Total is how many Rulings there are in all, if they are spread over several statements.
	Total uint32
	// Unsure says that the site may be following a term under Key that the revoking node had not heard of.
	Unsure bool
	// Numbers is how many the site had given out. Sign sets it.
	Numbers ID

	// LastCount is set in place of those by earlier releases, which left every term up to that count standing.
	LastCount *uint32
}

// SignAll returns the statements that make up a revocation with any number of Rulings. It counts once a node has them all.
func (a *Authority) SignAll(r Revocation) (statements [][]byte) {
	if len(r.Rulings) <= MaxKnownRulings {
		return [][]byte{a.Sign(r)}
	}
	all := slices.Compact(slices.SortedFunc(slices.Values(r.Rulings), func(a, b Digest) int { return bytes.Compare(a[:], b[:]) }))
	r.Total = uint32(len(all))
	for r.Rulings = range slices.Chunk(all, MaxKnownRulings) {
		statements = append(statements, a.Sign(r))
	}
	return statements
}

// Sign returns one statement as CheckRevocation reads it.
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
	if r.Final {
		flags |= isFinal
	}
	if r.Total > 0 {
		flags |= hasTotal
		cutoff = binary.BigEndian.AppendUint32(cutoff, r.Total)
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
	totalEnd := cutoffEnd
	if body[0]&hasTotal != 0 {
		totalEnd += totalSize
	}
	rulingsEnd := totalEnd + int(binary.BigEndian.Uint16(body[3:]))*digestSize
	if len(body) < rulingsEnd || (len(body)-rulingsEnd)%termSize != 0 {
		return Revocation{}, errMalformed
	}
	r.Unsure, r.Numbers, r.Name = body[0]&isUnsure != 0, ID(binary.BigEndian.Uint32(body[5:])), string(body[headSize:nameEnd])
	if cutoffEnd > nameEnd {
		r.Cutoff, r.Final = new(Cutoff), body[0]&isFinal != 0 && !r.Unsure
		_, _ = binary.Decode(body[nameEnd:], binary.BigEndian, r.Cutoff) // the body is long enough
	}
	if totalEnd > cutoffEnd {
		r.Total = binary.BigEndian.Uint32(body[cutoffEnd:])
	}
	for digest := range slices.Chunk(body[totalEnd:rulingsEnd], digestSize) {
		r.Rulings = append(r.Rulings, Digest(digest))
	}
	for terms := body[rulingsEnd:]; len(terms) > 0; terms = terms[termSize:] {
		r.Known = append(r.Known, packet.Term{Count: binary.BigEndian.Uint32(terms), Nonce: binary.BigEndian.Uint64(terms[4:])})
	}
	return r, nil
}
