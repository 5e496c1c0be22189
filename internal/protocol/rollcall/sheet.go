package rollcall

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/big"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// sheetMembers is how many members' numbers one sheet covers.
const sheetMembers = 3072

// sheet is a post's signed word that some members have acknowledged an order. Any later post believes it, unless its term was a thief's.
//
//	kindSheet | sheetHeading | a bit for each member | signature
type sheet struct {
	sheetHeading
	members *big.Int
	raw     []byte
}

type sheetHeading struct {
	sheetID
	// Keys is the sum of the members' keySum, since two copies of the site's key can give out one number.
	Keys uint32
}

// sheetID is the same for a sheet's versions, each of which has all the members of the one before.
type sheetID struct {
	Order ledger.Name
	Term  packet.Term
	Part  uint8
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
	raw, _ := binary.Append([]byte{kindSheet}, binary.BigEndian, s.sheetHeading) // it has a fixed size
	raw = append(raw, s.members.Bytes()...)
	s.raw = c.sign(secret, sheetDomain, raw)
	return s
}

// readSheet copies one, and does not check its signature.
func readSheet(raw []byte) (s sheet, sound bool) {
	start, end := 1+binary.Size(s.sheetHeading), len(raw)-ed25519.SignatureSize
	if end < start || end-start > sheetMembers/8 {
		return s, false
	}
	_, _ = binary.Decode(raw[1:], binary.BigEndian, &s.sheetHeading) // it fits
	s.members, s.raw = new(big.Int).SetBytes(raw[start:end]), bytes.Clone(raw)
	return s, true
}

func (c *Config) openSheet(raw []byte) (s sheet, sound bool) {
	s, sound = readSheet(raw)
	return s, sound && c.signedBy(c.Stream.HonestKey(s.Term), sheetDomain, raw)
}

// tag names one version.
func (s *sheet) tag() tag { return tag(s.raw[len(s.raw)-ed25519.SignatureSize:]) }
