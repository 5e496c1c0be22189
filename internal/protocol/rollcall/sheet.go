package rollcall

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/big"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/wire"
)

// sheetMembers is how many members' numbers one sheet covers.
const sheetMembers = 3024

var longestSheet = 1 + wire.AddedRoom + binary.Size(sheetHeading{}) + sheetMembers/8 + ed25519.SignatureSize

// sheet is a post's signed list of the members that have received an order, or acknowledged it. Any later post believes it,
// unless its term was a thief's. A member may also sign one for itself alone, which is called its word.
//
//	kindSheet | sheetHeading | a bit for each member, or in a word that bit's number (2) and a certificate, or times | signature
type sheet struct {
	sheetHeading
	members                 *big.Int
	certificate, times, raw []byte
}

type sheetHeading struct {
	sheetID
	// Keys is the sum of the members' keySum, since two copies of the site's key can give out one number.
	Keys uint32
	// Place is where its post had the order, if that had called it.
	Place packet.Origin
}

// sheetID is the same for the versions of a post's sheet, each of which has all the members of the one before.
type sheetID struct {
	Order ledger.Name
	Term  packet.Term
	Part  uint8
	Kind  sheetKind
}

type sheetKind uint8

const (
	whoAcknowledged sheetKind = iota
	whoReceived
	ownWord
	whenAcknowledged // it lists no members: see times.go
	sheetKinds
)

func (s *sheet) state() State {
	if s.Kind == whoReceived {
		return Received
	}
	return Acknowledged
}

func (s *sheet) isVersionOf(other *sheet) bool {
	if s.Kind == ownWord {
		return other.Kind == ownWord && s.Order == other.Order && s.Keys == other.Keys
	}
	return s.sheetID == other.sheetID
}

func (s *sheet) outdates(version *sheet) bool {
	return s.members.Cmp(version.members) > 0 || len(s.times) > len(version.times) || s.Term.After(version.Term)
}

func (h sheetHeading) encode() []byte {
	raw, _ := binary.Append([]byte{kindSheet}, binary.BigEndian, h) // it has a fixed size
	return raw
}

func keySum(m *site.Member) uint32 { return binary.BigEndian.Uint32(m.LinkKey[:]) }

// add reports whether the member is new to it.
func (s *sheet) add(m *site.Member) bool {
	bit := int(m.ID % sheetMembers)
	if s.members.Bit(bit) == 1 {
		return false
	}
	s.members, s.Keys = new(big.Int).SetBit(s.members, bit, 1), s.Keys+keySum(m)
	return true
}

// ids yields the members' numbers.
func (s *sheet) ids(yield func(site.ID) bool) {
	for bit := range s.members.BitLen() {
		if s.members.Bit(bit) == 1 && !yield(site.ID(s.Part)*sheetMembers+site.ID(bit)) {
			return
		}
	}
}

func (c *Config) signSheet(secret ed25519.PrivateKey, s sheet) sheet {
	s.raw = c.sign(secret, sheetDomain, slices.Concat(s.encode(), s.members.Bytes(), s.times))
	return s
}

// readSheet copies one, and does not check its signature.
func readSheet(raw []byte) (s sheet, sound bool) {
	s.raw = bytes.Clone(raw)
	body := signedBody(s.raw)
	size, err := binary.Decode(body, binary.BigEndian, &s.sheetHeading)
	if body = body[size:]; err != nil || len(body) > sheetMembers/8 || len(raw) > longestSheet {
		return sheet{}, false
	}
	if s.Kind == whenAcknowledged {
		s.members, s.times = new(big.Int), body
		return s, true
	} else if s.Kind != ownWord {
		s.members = new(big.Int).SetBytes(body)
		return s, s.Kind < sheetKinds
	}
	var bit uint16
	size, err = binary.Decode(body, binary.BigEndian, &bit)
	s.members, s.certificate = new(big.Int).SetBit(new(big.Int), int(bit%sheetMembers), 1), body[size:]
	return s, err == nil
}

func (c *Config) openSheet(raw []byte) (s sheet, sound bool) {
	if s, sound = readSheet(raw); sound && s.Kind == ownWord {
		_, sound = c.authorOf(s)
		return s, sound
	}
	return s, sound && c.signedBy(c.Stream.HonestKey(s.Term), sheetDomain, raw)
}

func (c *Config) isHonest(term packet.Term) bool {
	return !term.IsZero() && c.Stream.HonestKey(term) != nil
}

// tag names one version.
func (s *sheet) tag() tag { return tag(s.raw[len(s.raw)-ed25519.SignatureSize:]) }
