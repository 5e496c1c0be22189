// Package facts has the signed statements that every node keeps for good: a few for each start of the post,
// and one for each revocation. They spread as a growing set, ahead of any backlog of packets.
package facts

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// Quiet is how long after a start, or the last news, the facts count as complete.
const Quiet = 5 * time.Second

// Set is the facts that one node knows.
type Set struct {
	// Terms and Keys are what they add up to.
	Terms lineage.Tree
	Keys  *authority.Keys

	all   [][]byte
	known map[site.FactName]bool
	sum   [16]byte // of the names, by exclusive or

	// informed says that neighbours have had Quiet since newsAt to bring any that are missing.
	informed bool
	newsAt   time.Duration

	files
}

// Add reports whether raw is a true fact that was not known.
func (s *Set) Add(raw []byte) bool {
	name := site.NameOfFact(raw)
	if s.known[name] || !s.Keys.Apply(raw) {
		return false
	}
	s.known[name] = true
	s.all = append(s.all, bytes.Clone(raw))
	subtle.XORBytes(s.sum[:], s.sum[:], name[:])
	return true
}

// AddAll is Add for the node's own word, and for what its own files have. No quota applies.
func (s *Set) AddAll(facts ...[]byte) {
	s.Keys.Recalling = true
	for _, raw := range facts {
		s.Add(raw)
	}
	s.Keys.Recalling = false
}

// All lists them in the order in which they were added. It is only to be read.
func (s *Set) All() [][]byte { return s.all }

// Sum is the same at two nodes that know the same facts.
func (s *Set) Sum() [16]byte { return s.sum }

// tellingOrder has revocations first, so that no void term is followed meanwhile.
var tellingOrder = [][]message.Kind{
	{
		message.KindRevocation, message.KindInventory, message.KindAppointment, message.KindAdoption, message.KindReliance, message.KindBlanket,
		message.KindRuling, message.KindMuster, message.KindEnrolment, message.KindWelcome, message.KindClosure, message.KindEnvelope, message.KindVoucher,
	},
	{
		message.KindBallot, message.KindOpening, message.KindPlainOpening, message.KindNamesake, message.KindCarriage,
		message.KindRepayment, message.KindMinRate, message.KindRepeatedMinRate,
	},
	{bookPiece},
	{message.KindRosterPiece},
}

// bookPiece stands for the envelopes that hold one. They are long, and a neighbour seldom lacks them.
const bookPiece message.Kind = 0

func kindOf(fact []byte) message.Kind {
	if pieceIn(fact) != nil {
		return bookPiece
	}
	return message.KindOf(fact)
}

func pieceIn(fact []byte) []byte {
	if e, tail, ok := message.Decode[message.Envelope](fact); ok && e.Topic == message.TopicBook && int(e.Size) <= len(tail) {
		return tail[:e.Size]
	}
	return nil
}

// ToTell yields them for a neighbour whose Sum differs, each with its place in All. The latest of a rank
// go first, so that a post with an old disk outbids them all at once.
func (s *Set) ToTell(yield func(place int, fact []byte) bool) {
	for _, kinds := range tellingOrder {
		for i, fact := range slices.Backward(s.all) {
			if slices.Contains(kinds, kindOf(fact)) && !yield(i, fact) {
				return
			}
		}
	}
}

// ExpectMore follows a start, or news.
func (s *Set) ExpectMore(now time.Duration) { s.informed, s.newsAt = false, now }

// NewsAt is the time of the last ExpectMore.
func (s *Set) NewsAt() time.Duration { return s.newsAt }

// NoteQuiet brings Informed up to date, and returns when it is next due, or control.Never.
func (s *Set) NoteQuiet(now time.Duration) (next time.Duration) {
	if s.informed = now >= s.newsAt+Quiet; s.informed {
		return control.Never
	}
	return s.newsAt + Quiet
}

// Informed reports whether a fact that this node lacks is unknown to those in its reach too.
func (s *Set) Informed() bool { return s.informed }
