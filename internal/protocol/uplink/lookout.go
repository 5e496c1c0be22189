package uplink

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// lookPackets is how many packets are looked through in one step.
const lookPackets = 64

// senderHint is how many bytes of a sender's key begin its reports' publishers, so that it can find its own without unpacking everybody's.
const senderHint = 2

// publisherOf is the publisher whose only update a report is, so none depends on another's place in the log.
// It follows from the sender's key, by another hash than a named publisher's, so nobody else can use it.
func publisherOf(key ed25519.PublicKey, n name) ledger.PublisherID {
	sum := sha512.Sum512(encode(n, key))
	copy(sum[:senderHint], key)
	return ledger.PublisherID(sum[:])
}

// lookout finds a node's reports in the accepted stream, which is their acknowledgement. It reads only while some are on their way.
type lookout struct {
	awaited     map[ledger.PublisherID]*kept
	next, epoch uint64 // the packet to look at, and of which history
}

func (c *custody) await(r *kept) {
	if len(c.awaited) == 0 {
		c.lookout = lookout{map[ledger.PublisherID]*kept{}, c.Stream.MarkedPackets(), c.Stream.Epoch()}
	}
	key := c.Identity.SignKey
	if r.pieces != nil {
		key = r.pieces[0].sender.SignKey
	}
	r.publisher = publisherOf(key, name{r.lane, r.ID})
	c.awaited[r.publisher] = r
}

func (c *custody) hasNews() bool {
	return len(c.awaited) > 0 && (c.next < c.Stream.ReadablePackets() || c.epoch != c.Stream.Epoch())
}

func (c *custody) watchStream(now time.Duration) {
	if len(c.awaited) > 0 && c.epoch != c.Stream.Epoch() { // what the last post held is gone
		c.next, c.epoch, c.due = c.Stream.MarkedPackets(), c.Stream.Epoch(), now
		for _, r := range c.awaited {
			r.startAgain()
		}
	}
	for end := c.next + lookPackets; c.next < end && c.hasNews(); c.next++ {
		for at, record := range c.Stream.Ends(c.next) {
			if r := c.awaited[record.Publisher]; r != nil {
				if !r.isKeptRoutine() { // the next has yet to ask
					c.queueOf(r.lane).quietUntil = now + min(r.patience, firstPatience)
				}
				c.acceptSeen(now, r, at)
			}
		}
	}
}

// acceptSeen leaves a report to ask the post, if the node cannot read whether it has kept its subject.
func (c *custody) acceptSeen(now time.Duration, r *kept, at ledger.Cursor) {
	if r.Subject == "" {
		c.accept(now, r, at, true)
	} else if u, known := c.Stream.UpdateAt(at.Seq); known {
		c.acceptAs(now, r, at, detailOf(u, known))
	}
}

// detailOf says that a published report has no subject, or else which try under its key it is. It is empty if that is not known.
func detailOf(u ledger.Update, known bool) []byte {
	switch {
	case !known:
		return nil
	case u.Label.Subject == "":
		return []byte(noSubject)
	}
	return tryOf(u.Label.Rank)
}

// tryOf is the part of a rank that is never raised.
func tryOf(rank packet.Rank) []byte { return encode([]uint32{rank.Run, rank.Number}) }

// acceptAs notes whether the stream may have an earlier try in place of this one. The rank of this one then says nothing of the report's age.
func (c *custody) acceptAs(now time.Duration, r *kept, at ledger.Cursor, detail []byte) {
	r.isRetry = r.mayBeAnotherTry(detail)
	c.accept(now, r, at, string(detail) == noSubject)
}

// mayBeAnotherTry goes by the key, where the detail names no try.
func (r *kept) mayBeAnotherTry(detail []byte) bool {
	label, _, _ := packet.CutPrefix(r.data) // this node wrote it, and a neighbour's has none
	switch {
	case label.Subject == "" || label.Rank.IsCopy():
		return false
	case len(detail) == 0 || string(detail) == noSubject:
		return r.since&usedKey != 0
	}
	return !bytes.Equal(detail, tryOf(label.Rank))
}

// loggedDetail is detailOf what the node's own log has at that place.
func (c *custody) loggedDetail(at ledger.Cursor) []byte {
	u, known := c.Stream.UpdateAt(at.Seq)
	return detailOf(u, known && u.Cursor == at)
}
