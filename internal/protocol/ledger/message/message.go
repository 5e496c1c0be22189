// Package message is what ledgers tell each other. Each message is
//
//	kind (1) and any added fields | fixed fields, big-endian | tail | signature (64), if its kind has one
//
// A signature covers the site and all that precedes it.
package message

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// Kind is the number in a message's head, so it is under 128.
type Kind uint8

// The kinds. The first three and the last are facts: they hold for good, and every node keeps them all.
const (
	KindBallot Kind = iota + 1
	KindPlainOpening
	KindRevocation
	KindClaim
	KindSettlement
	KindHello
	KindMark
	KindDuty
	KindReceipt
	KindRelayed
	KindCall
	KindAnswer
	KindOpening
)

// Ballot announces that a post wants a term. Its tail is that post's appointment, whose key signs all
// that is the term's. Version 1 had no tail, and signed with the site's shared key.
type Ballot struct {
	Term   packet.Term
	Holder site.ID
}

// Revocation has no fields. Its tail is the site's own signed statement.
type Revocation struct{}

// Hello sums up the sender's facts, so that a new link repeats them only if the two ends differ.
type Hello struct{ Facts [16]byte }

// Mark says that the first Packets of a term's history are on three disks. It has a MarkTail, and the post's key signs it.
type Mark struct {
	Term    packet.Term
	Packets uint64
}

// Duty asks for receipts from the nodes within Reach hops. The highest Serial on a link stands.
type Duty struct {
	Term   packet.Term
	Serial uint32
	Reach  uint8
	Beat   Beat
}

// Beat asks the nodes on duty to show that they are still there. It and their echoes wait for frames that are going anyway, unless it is Hurried.
type Beat struct {
	Count   uint32 // rises each second
	Hurried bool
}

// Receipt says that the sender has synced the first Held packets of a term's history, and a mark for
// the first Marked. It goes straight to the post, so the sealed link vouches for it.
type Receipt struct {
	Term         packet.Term
	Held, Marked uint64
	Echo         uint32 // the Count of the newest Beat that it has heard while its disk worked
	Disk         Disk
}

// Relayed is a receipt that its witness signs, squeezed to fit beside a packet. One more byte,
// after the signature, counts its hops.
type Relayed struct {
	Nonce    uint32 // the low half of the term's
	Echo     uint32
	Witness  site.ID
	Held     uint64 // in the low HeldBits, below the Disk
	Unmarked uint32 // how far the mark trails Held
}

// HeldBits is how much of a Relayed receipt's Held counts packets.
const HeldBits = 48

// Call floods from a post that polls the members from Start on, and leaves a way back to it. Its tail is a
// big-endian number with a bit set for each member whose answer is needed. The post's key signs it.
type Call struct {
	Term  packet.Term
	Round uint32
	Start uint64
	// InTerm says that the term is open already. Otherwise its opening ends the call.
	InTerm bool
	// Promoted says that the operator has chosen the candidate, which has its answers and is fetching or reading its log.
	Promoted bool
	// Bidder is the candidate's disk, if voters are to remember it as one. Its Second then begins the tail.
	Bidder Disk
	// Panel is the newest that the post knows of.
	Panel PanelID
}

// Answer is a synced promise to give terms before Poll no more receipts. Voter signs it, and knows
// of the first Packets of Term's history. Its tail lists those that it can supply.
type Answer struct {
	Poll, Term packet.Term
	Voter      site.ID
	Round      uint32 // of the Call
	Packets    uint64
	// More says that it holds others too: in runs that the list has no room for, or on its shelf.
	More bool
	// Life is the name of its disk. So is Disk, unless the log may have lost what it vouched for: then that is 0.
	Life, Disk Disk
	Traits     Traits
	// Lease is how many LeaseUnits longer a post whose beat it has echoed may count itself current.
	Lease uint8
}

// LeaseUnit lets a byte hold a whole lease.
const LeaseUnit = 20 * time.Millisecond

// Traits say how far a voter's word goes.
type Traits uint8

const (
	// Briefed says that a working post has brought the voter up to date since it started.
	Briefed Traits = 1 << iota
	// Unused says that its disk has never heard a working post.
	Unused
	// Cedes says that it led Term, and has forgotten nothing of that. Its rivals then follow the Caveat, after a byte that counts them.
	Cedes
	// Unsaved says that it was leading Term until this poll, and cannot save its promise.
	Unsaved
	// Upgraded says that its disk has heard no working post since an earlier release had it. It may be a backup that nothing shows to be one.
	Upgraded
	// Rebuilt says that it is an Unused post or spare, whose roster may be older than one with which it has led.
	Rebuilt
	// Warns says that a Caveat comes before the list. Few have one, and a poll may have thousands of answers to carry.
	Warns
)

// Has reports whether any of some traits is among these.
func (ts Traits) Has(trait Traits) bool { return ts&trait != 0 }

// Caveat is what a voter knows and the Call did not show: a newer Panel, or a Bidder that may have named one.
type Caveat struct {
	Panel  PanelID
	Bidder Bidder
}

// Fields is the fixed part of a message.
type Fields interface{ Kind() Kind }

func (Ballot) Kind() Kind     { return KindBallot }
func (Revocation) Kind() Kind { return KindRevocation }
func (Hello) Kind() Kind      { return KindHello }
func (Mark) Kind() Kind       { return KindMark }
func (Duty) Kind() Kind       { return KindDuty }
func (Receipt) Kind() Kind    { return KindReceipt }
func (Relayed) Kind() Kind    { return KindRelayed }
func (Call) Kind() Kind       { return KindCall }
func (Answer) Kind() Kind     { return KindAnswer }

// KindOf is raw's kind, or 0 if it is empty.
func KindOf(raw []byte) Kind { return Kind(wire.KindOf(raw)) }

// extended is what With returns.
type extended struct {
	Fields
	added wire.Added
}

// With gives a message added fields.
func With(fields Fields, added wire.Added) Fields { return extended{fields, added} }

// AddedTo reads a message's added fields.
func AddedTo(raw []byte) wire.Added {
	r := wire.NewReader(raw)
	_, added := r.Head()
	return added
}

// isStatement reports a fact that is only a statement of the site's. No signature would cover an added field, so anybody could make endless new facts of one.
func (k Kind) isStatement() bool {
	return k == KindRevocation || k == KindInventory || k == KindAppointment || k == KindEnrolment
}

func (k Kind) signatureSize() int {
	switch k {
	case KindPlainOpening, KindPanel, KindSeat, KindCanvass, KindConsent, KindBriefing, KindRosterPiece, KindWelcome, KindMinRate, KindRepeatedMinRate:
		return ed25519.SignatureSize
	case KindBallot, KindOpening, KindBlanket, KindRuling, KindAdoption, KindMuster, KindClosure, KindReliance, KindNamesake, KindCarriage, KindRepayment, KindSettlement, KindMark, KindRelayed, KindCall, KindAnswer, KindRemains, KindEnvelope, KindVoucher:
		return ed25519.SignatureSize
	}
	return 0
}

// Encode returns a message with no signature.
func Encode(fields Fields, tail []byte) []byte {
	if e, ok := fields.(extended); ok {
		return wire.Extend(Encode(e.Fields, tail), e.added)
	}
	raw, err := binary.Append([]byte{byte(fields.Kind())}, binary.BigEndian, fields)
	if err != nil {
		panic(err) // every Fields has a fixed size
	}
	if fields.Kind() == KindMark && len(tail) == markTailSize {
		raw = append(raw[:1+packetsAt], raw[1+packetsAt+packetsSpare:]...)
		raw[1+packetsAt] |= shortPackets
	}
	return append(raw, tail...)
}

// Decode reads a message of T's kind. It does not check the signature. tail shares raw.
func Decode[T Fields](raw []byte) (fields T, tail []byte, ok bool) {
	kind := fields.Kind()
	end := len(raw) - kind.signatureSize()
	if KindOf(raw) != kind || end < 1 || kind.isStatement() && raw[0] != byte(kind) {
		return fields, nil, false
	}
	_, body := wire.Open(raw[:end])
	if mark, isMark := any(&fields).(*Mark); isMark && len(body) >= markSize { // they are too many to read by reflection
		order := binary.BigEndian
		*mark = Mark{packet.Term{Count: order.Uint32(body), Nonce: order.Uint64(body[4:])}, order.Uint64(body[packetsAt:])}
		if len(body) == markSize-packetsSpare+markTailSize && body[packetsAt]&shortPackets != 0 {
			mark.Packets = mark.Packets >> (8 * packetsSpare) & mostPackets
			return fields, body[len(body)-markTailSize:], true
		}
		return fields, body[markSize:], true
	}
	decoded := new(T)
	size, err := binary.Decode(body, binary.BigEndian, decoded)
	return *decoded, body[size:], err == nil
}

var markSize = binary.Size(Mark{})

// Notary signs and checks messages for one site.
type Notary struct {
	Site   [16]byte
	Verify site.Verifier
	// Added goes into all that it signs.
	Added wire.Added
}

// NewNotary returns a notary that checks with verify, or if that is nil with ed25519.Verify. Nothing
// passes under a missing key.
func NewNotary(name [16]byte, verify site.Verifier) Notary {
	if verify == nil {
		verify = ed25519.Verify
	}
	return Notary{Site: name, Verify: func(key ed25519.PublicKey, message, signature []byte) bool {
		return len(key) == ed25519.PublicKeySize && verify(key, message, signature)
	}}
}

func (n Notary) statement(unsigned []byte) []byte {
	const context = "tidecast ledger 1"
	s := make([]byte, 0, len(context)+len(n.Site)+len(unsigned))
	return append(append(append(s, context...), n.Site[:]...), unsigned...)
}

// Sign returns a signed message.
func (n Notary) Sign(secret ed25519.PrivateKey, fields Fields, tail []byte) []byte {
	raw := Encode(With(fields, n.Added), tail)
	return append(raw, ed25519.Sign(secret, n.statement(raw))...)
}

// Check reports whether key signed raw.
func (n Notary) Check(key ed25519.PublicKey, raw []byte) bool {
	end := len(raw) - ed25519.SignatureSize
	return end > 0 && n.Verify(key, n.statement(raw[:end]), raw[end:])
}
