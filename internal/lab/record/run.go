// Package record holds what a run leaves for the checker: what the publisher sent and got back, what
// readers received, what disks synced and what the radio carried. No node's own word excuses it.
//
// A driver makes one Recorder for each box and tells it what happens. Take returns the rows since the
// last Take: a simulation takes once, at its end; a box of real processes takes every second and
// appends to its folder, so that its death loses little. Load merges such folders.
//
// Times count from the start of the run. Updates are named by the publisher's counter, from 1.
package record

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// Version is that of the records' format.
const Version = 1

// SampleEvery is how often a driver calls Reader.Sample for each running node.
const SampleEvery = 250 * time.Millisecond

// Meta says which run this is, and which part of it one box saw.
type Meta struct {
	Version int    `json:"version"` // set by NewRecorder
	Driver  string `json:"driver"`  // "sim" or "cluster"
	Seed    uint64 `json:"seed"`    // the one used, which may not be the file's
	Policy  string `json:"policy"`
	Nodes   int    `json:"nodes"` // in the whole run
	// Scenario is the text of the scenario file. In memory it may be left out.
	Scenario []byte `json:"-"`
	// StartAt tells apart the runs of real processes. All boxes of a run have the same.
	StartAt time.Time `json:"start_at,omitzero"`
	Box     int       `json:"box"`
	Boxes   int       `json:"boxes"`          // 0 means 1
	Owns    []int     `json:"owns,omitempty"` // this box's nodes; none means all
	// SeesDisks says that the driver reports syncs, so that a missing one breaks a promise.
	SeesDisks bool `json:"sees_disks"`
	// ReadsDisks says that the driver reports Copies, so that a disk must hold whatever they do not account for.
	ReadsDisks bool `json:"reads_disks,omitempty"`
}

// Run is a set of records.
type Run struct {
	Boxes    []Meta // one for each box whose records are here
	Updates  []Update
	Answers  []Answer
	Accepted []Accepted
	Contents []Content
	Spans    []Span
	Notices  []Notice
	Orders   []Order
	Labels   []Label
	Stamps   []Stamp
	States   []State
	Reports  []Report
	Files    []File
	Receipts []Receipt
	Heard    []HeardReport
	Prefixes []Prefix
	Syncs    []Sync
	Copies   []Copy
	Holds    []Hold
	Traffic  []Traffic
	Faults   []Fault
	Beats    []Beat
}

// Hash is how records name an update's bytes.
func Hash(body []byte) uint64 { return xxhash.Sum64(body) }

// Term is one life of a post. A ledger.TermID converts to it.
type Term struct {
	Count uint32
	Nonce uint64
}

// Update is one update of the load, recorded before it is first sent. Repeats are harmless.
// Those that never left the publisher's pile have no row.
type Update struct {
	ID      uint64
	Offered time.Duration // when the load made it; under "max", when it was first sent
	Bytes   int           // as the scenario has it, even where a short stand-in travels
	Hash    uint64        // of the bytes that travel
	Urgent  bool
}

// Verdict is how one offer ended.
type Verdict string

const (
	// Unknown also covers a post that died or timed out with the offer in hand.
	Unknown      Verdict = "unknown"
	Acknowledged Verdict = "accepted"
	Refused      Verdict = "refused"
	// Unanswered offers were still open when the run ended, or were given up on a post that said nothing.
	Unanswered Verdict = "unanswered"
)

// Answer is the end of one offer of an update. An update may be offered many times.
type Answer struct {
	Update   uint64
	Post     int // the node that it was offered to
	Sent, At time.Duration
	Verdict  Verdict
	// The rest is set only when the update is accepted.
	Term  Term
	Seq   uint64
	Taken time.Duration // when the post took it in
}

// Accepted is a row of accepted.csv. The Recorder derives it.
type Accepted struct {
	Seq                uint64
	Offered, Taken, At time.Duration
}

// Content is something that a reader got under a number. Each distinct one is recorded once a box,
// so two readers that disagree leave two rows.
type Content struct {
	Term      Term
	Seq, Hash uint64
	Recovery
	At time.Duration // when it was first delivered
	// More and Digest fold that many following rows into this one; see fold. Load undoes it.
	More, Digest uint64
}

// Recovery is what a reader is told of an update that comes late, again or in doubt.
type Recovery struct {
	Recovered bool
	// OriginTerm and OriginSeq are the place that it first had.
	OriginTerm Term
	OriginSeq  uint64
	// Superseded says that its subject already had a later update.
	Superseded bool
	// Again marks a second copy, which takes its subject back from a retry.
	Again bool
	// Only a stamped update has the first of these, and only a stamped report the rest. Sent tells its tries apart, and is as in a Report.
	Unjudged, MayRepeat, Passed bool
	Sent                        uint64
}

// NoticeKind is why a reader's cursor moved without a delivery.
type NoticeKind string

const (
	// Branched readers were told that their cursor was on a stranded branch.
	Branched NoticeKind = "branched"
	// Reopened readers died with their box, and began again from whatever cursor they had saved.
	Reopened NoticeKind = "reopened"
	// Skipped readers were told of a hole, and went on from where their node said that they could.
	Skipped NoticeKind = "skipped"
	// Placed readers from the latest were told after which number they start.
	Placed NoticeKind = "placed"
	// Joined and Left are the start and the end of a reader from the latest.
	Joined NoticeKind = "joined"
	Left   NoticeKind = "left"
)

// Notice says that a reader goes on after another number than its last.
type Notice struct {
	At     time.Duration
	Node   int
	Kind   NoticeKind
	After  uint64
	Latest bool // as in a Span
}

// Prefix is a row of prefixes.csv.
type Prefix struct {
	At   time.Duration
	Node int
	Seq  uint64
}

// Sync says that a node's disk would from now on keep updates First to Last (by ID) through a power
// cut. A driver may leave out syncs of updates that were already acknowledged.
type Sync struct {
	At          time.Duration
	Node        int
	First, Last uint64
}

// Fate is what became of a disk's copy of some updates.
type Fate string

const (
	// Held copies can be read at the end. Broken ones are there too, but need a packet that is not.
	Held   Fate = "held"
	Broken Fate = "broken"
	// Destroyed copies were at some time taken by a fault, and Shed ones deleted while another disk had them.
	Destroyed Fate = "destroyed"
	Shed      Fate = "shed"
)

// Copy is the fate on one disk of the updates that a term numbered First to Last.
type Copy struct {
	Node        int
	Term        Term
	First, Last uint64
	Fate        Fate
}

// Hold says that frames can now pass between A and B, or no longer can, for whatever reason.
// Both ends' boxes may record it.
type Hold struct {
	At   time.Duration
	A, B int
	Up   bool
}

// Traffic is a row of links.csv: the frames carried in the second that ends At, lost ones included.
type Traffic struct {
	At               time.Duration
	From, To, Frames int
}

// FaultKind is something that happened which the scenario did not order.
type FaultKind string

const (
	// Wiped nodes came back without their disk, as on a replaced machine.
	Wiped FaultKind = "wiped"
	// Unheard says that this box stopped hearing the box whose index is in Node. Pairs between the two
	// are out of reach until Heard, or until this box's next life.
	Unheard FaultKind = "unheard"
	Heard   FaultKind = "heard"
	// Rotted disks had a bit of some packet flipped.
	Rotted FaultKind = "rotted"
	// Shortened disks lost some of the log's last file, or of the record of how long the log is.
	Shortened FaultKind = "shortened"
	// Unwritable disks are full, failing or read-only, until Writable.
	Unwritable FaultKind = "unwritable"
	Writable   FaultKind = "writable"
	// Dead disks can be neither read nor written, until Revived.
	Dead    FaultKind = "disk dead"
	Revived FaultKind = "disk revived"
	// Unreadable says that reads of a disk fail, until Readable. It excuses nothing but the marks on reports in doubt, and on a tail that a post could not read as it started.
	Unreadable FaultKind = "unreadable"
	Readable   FaultKind = "readable"
	// Frozen readers take nothing from their node, until Thawed.
	Frozen FaultKind = "reader frozen"
	Thawed FaultKind = "reader thawed"
	// Sick nodes are short of processor time or have a slow card, until Well.
	Sick FaultKind = "sick"
	Well FaultKind = "well"
	// Jammed says that the node's frames are lost or spoilt in a way that the scenario does not tell, until as many Unjammed.
	Jammed   FaultKind = "jammed"
	Unjammed FaultKind = "unjammed"
	// Usurped says that whoever took the node promoted it, and that the site revokes it.
	Usurped FaultKind = "usurped"
	// Revoked says that some node has been given the revocation of this one.
	Revoked FaultKind = "revoked"
	// Forced says that the node opened a term without its panel. This is the node's own word, so it excuses nothing
	// by itself: a simulated run needs it for a branch, besides a cause that can be seen from outside.
	Forced FaultKind = "forced"
	// ToldOfGap says that the node told a reader that the updates which it waits for will not come.
	ToldOfGap FaultKind = "told of a gap"
	// ToldToSkip says that the post told a publisher that an update was published into what is now a hole. The note may have its ID.
	ToldToSkip FaultKind = "told to skip"
	// Followed says that the publisher turned to this node, which said that it accepts.
	Followed FaultKind = "followed"
	// Failed nodes panicked, exited, would not start or gave a reader an error. The run fails.
	Failed FaultKind = "failed"
)

// Fault is one such happening. A box's death needs none: it shows as a gap in its beats.
type Fault struct {
	At   time.Duration
	Box  int // the Recorder fills it in
	Node int
	Kind FaultKind
	Note string
}

// Beat says that a box was alive. Real boxes record one at their start and then each second; a
// simulation needs only the final one.
type Beat struct {
	At  time.Duration
	Box int
	// Late is how far the box's own air ran behind its schedule since the last beat (its p99, say).
	Late time.Duration
	// Overloaded is the box's own finding that it did not keep the emulated rates.
	Overloaded bool
	Lost       uint64 // datagrams that the real network or the kernel dropped since the last beat
	// BoxCores and NodeCores are the CPU used since the last beat by the box itself and by all its nodes.
	BoxCores, NodeCores float64
	// BoxBytes is the box's own resident memory, and NodeBytes its largest node's.
	BoxBytes, NodeBytes uint64
	PeerBoxes           int
	// DataFrames arrived since the last beat, and Wasted of them taught nothing. Only simulations know.
	DataFrames, Wasted uint64
	Final              bool // the run drained, or passed its deadline
}
