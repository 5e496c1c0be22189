// Package heard spreads short reports that cannot get to the post, so that crews who lose it still hear each other.
//
//	shelf.go   what a node holds in memory: the newest of each subject, and when it is full the nearest
//	calls.go   a call for help stays until its end
//	spread.go  it sends each new one to its neighbours, and offers them all by hash (message.go)
//	crews.go   who holds an urgent one, for its author to count
//	settle.go  one leaves when the stream or the post's answer shows it
//	watch.go   what readers are told
//
// While the post takes reports in time, nothing is sent.
package heard

import (
	"iter"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
	"tidecast/internal/protocol/uplink/signers"
	"tidecast/internal/protocol/uplink/try"
)

// Config is what a node gives its Board. The callbacks may call Spread and Settled.
type Config struct {
	Notary *try.Notary
	Stream Stream
	Outbox control.BulkOutbox
	// HasPost reports that the node has a way to a post that can accept.
	HasPost func() bool
	// Arrived hands the post a report that has spread as far as it.
	Arrived func(now time.Duration, t *try.Try)
	// Bring sends a report to the post until stop is called. Once the post says that it is published, the node calls Settled.
	Bring func(now time.Duration, t *try.Try) (stop func())
}

// Stream is the node's ledger.
type Stream interface {
	Leads() bool
	Epoch() uint64
	Shuns(member *site.Member) bool
	ReadablePackets() uint64
	SharedPackets(mark packet.Origin) uint64
	Ends(n uint64) iter.Seq2[ledger.Cursor, packet.Piece]
	HeldRun(from uint64) (first, end uint64)
	UpdateAt(seq uint64) (u ledger.Update, known bool)
	// StampOf is that of a subject's value, or zero. A tablet has the state only while somebody reads it.
	StampOf(subject string) packet.Stamp
}

// Board is one node's heard reports. It is a control.Party.
type Board struct {
	config  Config
	signers signers.Links
	links   [control.MaxPorts]*link

	urgent, routine shelf
	bySlot          map[slot]*entry
	byHash          map[hash]*entry
	byPublisher     map[packet.Publisher]*entry
	hints           map[hint]int // of the slots
	// gone has the newest report that each slot has lost, so that no older one comes back.
	gone recent[slot, departure]
	// stories has the same of each subject's calls.
	stories recent[topic, story]
	// declined has when each report was found to be of no use, so that it is not fetched at every offer.
	declined recent[hash, time.Duration]
	// changes counts what readers can see, and touched has the reports of the latest.
	changes uint64
	touched []*entry

	epoch uint64
	// unread has the packets of the stream, up to end, that are yet to be looked through. So will be those from lookFrom.
	// With no post to ask, so will be those in older, which may have an urgent report that is held here.
	unread, older store.Spans
	end, lookFrom uint64
	values        recent[uint64, value] // by number
	hasPost       bool                  // at the last look
	postSince     time.Duration         // when that last changed

	lookAt, backAt, offerAt time.Duration
}

// New returns an empty board.
func New(config Config) *Board {
	b := &Board{config: config}
	b.signers = signers.Links{Notary: config.Notary, Outbox: config.Outbox, Take: b.heardPart}
	b.urgent = shelf{room: mostUrgent, reviewGap: urgentReviewGap}
	b.routine = shelf{room: mostRoutine, reviewGap: routineReviewGap, batch: routineBatch}
	return b
}

// Spread takes a report that waits on this node's disk, its own or a neighbour's. It spreads unless it is soon Settled.
func (b *Board) Spread(now time.Duration, t *try.Try) {
	e := &entry{Try: t, hops: 1, saved: true}
	if b.isOwn(t) {
		e.hops = 0
	}
	if held := b.byHash[hashOf(t)]; held != nil {
		held.saved, held.hops = true, min(held.hops, e.hops)
	} else {
		b.admit(now, e)
	}
}

// Unsaved says that a report which was given to Spread no longer waits on this node's disk.
func (b *Board) Unsaved(t *try.Try) {
	if e := b.byHash[hashOf(t)]; e != nil {
		e.saved = false
	}
}

// Settled says that the post has published a report.
func (b *Board) Settled(report packet.Publisher) {
	if e := b.byPublisher[report]; e != nil {
		b.remove(e, Published)
	}
}

// Crews is how many other nodes say that they hold an urgent report of this node's, up to MostCrews.
func (b *Board) Crews(id try.ID) int {
	if e := b.byPublisher[b.config.Notary.Self.Publisher(true, id)]; e != nil {
		return len(e.crews)
	}
	return 0
}

func (b *Board) isOwn(t *try.Try) bool { return t.Author.Key() == b.config.Notary.Self.Key() }

// Joined implements control.Party.
func (b *Board) Joined(now time.Duration, port control.Port, _ site.Member) {
	b.links[port] = &link{port: port}
	if len(b.byHash) == 0 {
		return
	}
	b.followPost(now)
	for _, e := range b.entries() {
		e.owed.set(port, !b.isOpen(now, e)) // the rest are offered
		e.crewsOwed.set(port, e.Urgent)
	}
	b.offerAll(now, b.links[port])
	b.hurry(now)
}

// Left implements control.Party.
func (b *Board) Left(_ time.Duration, port control.Port) {
	b.links[port] = nil
	b.signers.Reset(port)
}

// Heard implements control.Party.
func (b *Board) Heard(now time.Duration, port control.Port, raw []byte) {
	if len(raw) == 0 || b.links[port] == nil {
		return
	}
	if raw[0] < signers.FirstKind {
		b.signers.Heard(now, port, raw)
		return
	}
	switch m := new(message); {
	case !m.read(raw[1:]):
	case raw[0] == kindOffer:
		b.heardOffer(now, port, m)
	case raw[0] == kindWant:
		b.heardWant(now, port, m)
	case raw[0] == kindCrews:
		b.heardCrews(now, port, m)
	}
}

// Deadline implements control.Party.
func (b *Board) Deadline() time.Duration {
	if len(b.byHash) == 0 {
		return control.Never
	}
	return min(b.lookAt, b.offerAt, b.urgent.sendAt, b.urgent.reviewAt, b.routine.sendAt, b.routine.reviewAt)
}

// Wake implements control.Party.
func (b *Board) Wake(now time.Duration) {
	b.followPost(now)
	if now >= b.lookAt {
		b.look(now)
	}
	for _, s := range b.shelves() {
		if now >= s.reviewAt {
			b.review(now, s)
		}
		if now >= s.sendAt {
			b.send(now, s)
		}
	}
	if now >= b.offerAt {
		b.offerAt = now + offerGap
		for l := range b.heldLinks {
			b.offerAll(now, l)
		}
	}
}

func (b *Board) heldLinks(yield func(*link) bool) {
	for _, l := range b.links {
		if l != nil && !yield(l) {
			return
		}
	}
}
