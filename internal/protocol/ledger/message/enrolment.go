package message

import (
	"crypto/sha256"

	"tidecast/internal/base/site"
)

// These are facts.
const (
	KindEnrolment = KindCarriage + 1 + iota
	KindRosterPiece
	KindWelcome
)

// Enrolment has no fields. Its tail is a member's certificate, which is the site's own word that it has given out that number
// and all before it. It stands in for the census that a Muster lacks.
type Enrolment struct{}

// RosterPiece is a part of a signed roster that has no census. Its tail is Size bytes of that, and then its signer's appointment, if any.
// Next is the hash of the following piece, or zero at the end, so that a thief who has the signer's key can slip none in.
type RosterPiece struct {
	First bool
	Size  uint16
	Next  [sha256.Size]byte
}

// Welcome says that its signer has saved that there are members up to Highest, or that such a word is Waived
// by a promotion or an upgrade. Its tail is its signer's certificate.
type Welcome struct {
	Highest site.ID
	Waived  bool
}

func (Welcome) Kind() Kind     { return KindWelcome }
func (Enrolment) Kind() Kind   { return KindEnrolment }
func (RosterPiece) Kind() Kind { return KindRosterPiece }
