package message

import "tidecast/internal/base/packet"

// Both kinds are facts.
const (
	KindMinRate = KindRepayment + 1 + iota
	KindRepeatedMinRate
)

// MinRate is the operator's word, at the post of Term, on which tablets may fall behind. Of two, that of the later Term and then
// the higher Serial stands. It has the same tail and signer as the term's Ballot.
type MinRate struct {
	Term   packet.Term
	Serial uint32
	// Rate is in packets a second. Unless it is Set, each post goes by its own flag.
	Rate float64
	Set  bool
}

// RepeatedMinRate is a word that was given in an earlier term, and keeps its place among the others.
type RepeatedMinRate struct {
	MinRate
	GivenIn packet.Term
}

func (RepeatedMinRate) Kind() Kind { return KindRepeatedMinRate }
func (MinRate) Kind() Kind         { return KindMinRate }
