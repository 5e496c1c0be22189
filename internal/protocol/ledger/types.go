package ledger

import (
	"io"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

// Disk runs the ledger's slow work. A crash may come before, during or after any job.
type Disk = store.Runner

// Config is what a ledger needs from its node.
type Config struct {
	Identity *site.Identity
	FS       vfs.FS
	Disk     Disk
	Random   io.Reader
	// Verify is ed25519.Verify if nil.
	Verify site.Verifier
	// Capacity is packet.Capacity, also if 0, or less where a simulation carries short stand-in updates.
	Capacity int
	// Quota is how many bytes of history a tablet keeps, or 0 for all. A node with the post's key keeps all.
	Quota int64
	// NoCompression makes a post store updates as they are.
	NoCompression bool
	// WallClock is the time of day, which only stamps updates. If it is nil they have no time.
	WallClock func() time.Time
}

// PublisherID names one sender of updates.
type PublisherID = packet.Publisher

// TermID names one life of a post.
type TermID = packet.Term

// Offer is one update on its way in. A publisher counts its updates from 1, and they are accepted in
// that order, each once however often it is offered. Other content under a counter that is taken is refused. So after an offer that was not accepted, the
// publisher goes on from that counter.
type Offer struct {
	Publisher PublisherID
	Counter   uint64
	// Body must not change until Done.
	Body []byte
	// Streamed says that the publisher goes on without waiting for the answer. The update may then
	// wait a little for company, which spares batteries and flash.
	Streamed bool
	// Urgent puts the update ahead of other publishers' in the waiting room.
	Urgent bool
	// Done is called once on the node's loop, perhaps before Offer returns.
	Done func(now time.Duration, outcome Outcome)
}

// Verdict is how an offer ended.
type Verdict uint8

const (
	// Unknown offers may or may not be delivered, and are safe to retry.
	Unknown Verdict = iota
	// Accepted offers are on three disks.
	Accepted
	// Refused offers are never delivered.
	Refused
)

// Outcome is the answer to an offer.
type Outcome struct {
	Verdict    Verdict
	Cursor     Cursor        // of an accepted update
	Waited     time.Duration // from this offer until the post took it in
	Reason     string        // why it was not accepted
	RetryAfter time.Duration // zero where a retry cannot help
	// Repeat says that an earlier offer brought the update.
	Repeat bool
	// Untaken says that this offer took nothing, and is Unknown only because an earlier one may have.
	Untaken bool
	// Unreadable counts the counters, from this one on, that lie in a hole which no node in reach can mend.
	Unreadable uint64
}

// Cursor names the last update that a reader has seen. The zero Cursor is before the first update.
// One with only Seq set trusts whatever history the node has.
type Cursor struct {
	Site [16]byte
	Term TermID
	Seq  uint64
}

// Update is one delivery. Its Body is the reader's to keep.
type Update struct {
	Cursor    Cursor
	Body      []byte
	Recovered bool // published again from a stranded branch
	// Origin is the cursor under which a recovered update was first accepted. It is zero for any other,
	// and for one in a packet of version 1.
	Origin Cursor
	Urgent bool
	// Time is the post's wall clock when it first sent the update. It is zero where an earlier release logged it.
	Time time.Time
}
