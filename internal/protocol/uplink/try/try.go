// Package try is the format of a report on its way to the post. A try is one attempt at a report. Its author signs it
// once and nothing changes it, so anybody may keep it, pass it on or bring it again.
//
// A try is a list of protobuf fields: the author's certificate, its head, which is another such list, the author's signature
// and the body. The signature covers the head's bytes as they are, so a node passes on fields that it does not know.
package try

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"time"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

const (
	// MaxUrgent is the longest body of an urgent report.
	MaxUrgent = 32 << 10
	// MaxShort is the longest body of a short report, which is enough for any call for help in words.
	MaxShort = 3 << 10
	// MaxSize is the longest try, with its certificate. Only one that an earlier release has cut comes near it.
	MaxSize = mostOldPieces*(longestOldPiece+2) + MaxProof
	// MaxProof bounds all but the body.
	MaxProof = 2048
)

// ID names a report among its author's, for good. It is random, or the hash of a caller's key and the content. It is never zero.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Hash names the bytes of one try, and its author.
type Hash [16]byte

// Head is what an author says of a report. Tries of one report have the same ID, subject, urgency and body.
type Head struct {
	ID     ID
	Urgent bool
	// Stamp is zero if an earlier release made the report. Rank then orders it.
	Stamp packet.Stamp
	Rank  packet.Rank
	// Subject is as the author gave it. Readers see it in the author's own part of the state.
	Subject string
	// Sent is by the author's wall clock, and orders nothing.
	Sent time.Time
	// After, unless zero, is the author's report of the same urgency that should be published first.
	After ID
	// AfterRun made the try of it that the author had.
	AfterRun uint32
	// Heard is the term and the count of packets in the last mark that the author had heard.
	Heard packet.Origin
	// First says that the report has no earlier try, so no packet before Heard can hold it.
	First bool
	// Bare says that its key holds no stamp, so that a forgotten retry would get a new one.
	Bare bool
	// MayUndo says that its author has cause to think that it would end a call, or replace a value, which followed its first try.
	MayUndo bool
	// MayPass says that the author could not read all its files, which may have a report that should come first.
	MayPass bool
	// Resends is the name of the report that this one sends again with a new stamp.
	Resends packet.Name
}

// Try is a signed head and body. Only a Notary makes one, and nothing in it may be changed.
type Try struct {
	Head
	Author *Author
	Body   []byte
	Hash   Hash
	// Publisher is the same for all tries of a report. The report is its only update.
	Publisher packet.Publisher
	// Call is what the body does to a call for help.
	Call distress.Kind

	head, signature []byte
	oldPieces       []byte // see upgrade.go
}

// Author is a member whose certificate has been checked.
type Author struct {
	site.Member
	Certificate []byte
}

// Key tells authors apart, since two members can have been given one number.
type Key [ed25519.PublicKeySize]byte

// Key is the author's.
func (a *Author) Key() Key { return Key(a.SignKey) }

// Publisher is that of the author's report with this ID. It follows from the author's key, by another hash than a named
// publisher's, so nobody else can use it. It begins as that key does.
func (a *Author) Publisher(urgent bool, id ID) packet.Publisher {
	raw, _ := binary.Append(nil, binary.BigEndian, struct {
		Author site.ID
		Urgent bool
		ID     ID
	}{a.ID, urgent, id})
	sum := sha512.Sum512(append(raw, a.SignKey...))
	copy(sum[:hintSize], a.SignKey)
	return packet.Publisher(sum[:])
}

const hintSize = 2

// MayHaveMade is true of all the author's publishers, and of few others.
func (a *Author) MayHaveMade(p packet.Publisher) bool {
	return [hintSize]byte(p[:]) == [hintSize]byte(a.SignKey)
}

// Name is the one that the report has in the stream.
func (t *Try) Name() packet.Name { return packet.NameOfReport(t.Author.Name, t.Publisher, t.Resends) }

// IsShort reports that the try may pass long ones, and spread.
func (t *Try) IsShort() bool { return len(t.Body) <= MaxShort }

// Lane is the kind of a report. Each of an author's lanes waits for no other, but that Pictures follow Calls.
type Lane uint8

// The lanes, the most pressing first.
const (
	Calls    Lane = iota // urgent and short
	Pictures             // urgent and long
	Values               // routine, with a subject and a stamp, which is their only order
	Notes                // any other
	Lanes
)

// Lane is the try's.
func (t *Try) Lane() Lane { return t.LaneOf(len(t.Body)) }

// LaneOf is the lane of a try with a body of that size.
func (h *Head) LaneOf(size int) Lane {
	switch {
	case h.Urgent && size <= MaxShort:
		return Calls
	case h.Urgent:
		return Pictures
	case h.Subject != "" && !h.Stamp.IsZero():
		return Values
	}
	return Notes
}

// MayBeOlder is true of a try that may be a forgotten retry under a new stamp.
func (h *Head) MayBeOlder() bool { return h.Bare && !h.First }

// IsCoveredBy reports that a history which has the report with that stamp has no use for this try.
func (h *Head) IsCoveredBy(logged packet.Stamp) bool {
	return h.Subject == "" || logged.Compare(h.Stamp) <= 0
}

// Follows reports that t is a later report than old, of the same author and run, on the same subject.
func (t *Try) Follows(old *Try) bool {
	return t.Subject != "" && t.Subject == old.Subject && t.Author.Key() == old.Author.Key() &&
		!old.Stamp.IsZero() && t.Stamp.Run == old.Stamp.Run && t.Stamp.Compare(old.Stamp) > 0
}

// Outdates reports that whoever holds t need not hold old. A bare try is kept, since it may prove that a retry is older than it seems.
// A beacon's routine repeat gives way only to the next, or to its end.
func (t *Try) Outdates(old *Try) bool {
	return t.Follows(old) && !old.Urgent && !old.Bare && !t.Bare && (old.Call == distress.None || t.Call != distress.None)
}

// Label is what readers are told of the report, but for what the post adds.
func (t *Try) Label() packet.Label {
	label := packet.Label{Sender: t.Author.Name, Stamp: t.Stamp, Rank: t.Rank, Name: t.Resends}
	label.Subject, _ = PlaceSubject(t.Author.Name, t.Subject, len(t.Body)) // the notary has checked it
	const lastYear = 9999                                                  // that JSON can tell of
	if year := t.Sent.UTC().Year(); year > 0 && year <= lastYear {
		label.Sent = t.Sent
	}
	return label
}
