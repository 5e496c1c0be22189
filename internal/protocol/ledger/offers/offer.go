// Package offers takes each publisher's updates in order and once, decides whose go next, and answers them.
//
//	order.go  an offer is checked for a repeat, and for its publisher's order
//	echoes.go and for an event that another side of a split has published
//	tries.go  a stamped report, for its other tries instead
//	ready.go  it is turned away while its answer depends on what the post has yet to read
//	address.go it gets its addressees, from the roster (roster.go) or from the order that it ends (orders.go)
//	room.go   it waits for its publisher's turn
//	bulk.go   or, if it is a part of a file, for spare room
//	desk.go   it is packed, and waits for its receipts
//
// settle.go has what the post publishes by itself about crews' subjects.
package offers

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
)

// Offer is one update on its way in. A publisher counts its updates from 1, and they are accepted in
// that order, each once however often it is offered. Other content under a counter that is taken is refused. So after an offer that was not accepted, the
// publisher goes on from that counter.
type Offer struct {
	Publisher packet.Publisher
	Counter   uint64
	// Line, if set, is the publisher in whose queue it waits, and so keeps its order.
	Line packet.Publisher
	// Follows, if set, is the publisher of a report that this one names as the one before it.
	Follows packet.Publisher
	// Body must not change until Done.
	Body []byte
	// Label goes with the body to every reader. The caller has checked that its publisher may say that.
	Label packet.Label
	// MayLoseLabel has the update go without it, if the table has no room for its subject. Its Outcome then has a Reason.
	MayLoseLabel bool
	// Streamed says that the publisher goes on without waiting for the answer. The update may then
	// wait a little for company, which spares batteries and flash.
	Streamed bool
	// Urgent puts the update ahead of other publishers' in the waiting room.
	Urgent bool
	// Bulk marks a part of a file, which is not empty. It takes only the room that all other updates leave. Its publisher
	// is named by its content, so a second copy does no harm, and is taken wherever the post cannot get a first.
	Bulk bool
	// New says that no post can have taken the update before, so that it need not wait for a hole to be read.
	New bool
	// Shared says that others may offer it under the same name, whatever New says. It waits for no hole that cannot be mended, and is marked instead.
	Shared bool
	// Alike says that all updates under this publisher and counter mean the same, so one with other bytes is a repeat too.
	Alike bool
	// Resumes says that the publisher has had the update before this one accepted. Without that word, an offer is taken only
	// after the one before it.
	Resumes bool
	// Skips, with Resumes, says that the publisher may have given that update up instead. The post then does not wait for it.
	Skips bool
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
	Cursor     lineage.Cursor // of an accepted update
	Waited     time.Duration  // from this offer until the post took it in
	Reason     string         // why it was not accepted, or has lost its label
	RetryAfter time.Duration  // zero where a retry cannot help
	// Repeat says that an earlier offer brought the update.
	Repeat bool
	// Untaken says that this offer took nothing, and is Unknown only because an earlier one may have.
	Untaken bool
	// Unreadable counts the counters, from this one on, that were taken where no node in reach can read them.
	Unreadable uint64
	// Last is the number of the other update that has this counter, if its publisher has none after it.
	Last uint64

	declined bool // it would be Refused, but that a stranded branch may hold an earlier offer
}

// Busy reports that the post would not take the offer in just now, and has nothing else against it.
func (o Outcome) Busy() bool { return o.RetryAfter > 0 && (o.Verdict == Refused || o.declined) }
