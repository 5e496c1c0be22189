// Package fold makes a node's table of subjects from its history: from the newest pages, and then from the packets after those.
// Nothing is stored, and nothing is done until somebody asks. docs/design/state.md explains it.
//
//	gather.go  takes pages, the newest first
//	cover.go   remembers up to which packet each range of subjects is known
//	read.go    reads on from there
//	doubt.go   judges the recovered updates that their post did not
//	holes.go   remembers what it has had to do without, and notices when that is mended
//	debt.go    remembers how far back the last sweep of pages began
//	watch.go   tells a reader what has changed
package fold

import (
	"errors"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/table"
)

// turnWork ends a turn, so that it cannot hold up the node's loop. It is in bytes, and a packet counts as a full one.
const turnWork = 256 * packet.Capacity

// History is a node's packets.
type History interface {
	// Term may be nil. Marked is how many of its history's packets are accepted.
	Term() *lineage.Term
	Marked() uint64
	// Fork is how many of them another term's history has too.
	Fork(packet.Term) uint64
	// Leads reports that the node is the post.
	Leads() bool
	// Packet is a packet.Source. It may fail for a while on one that the node Has.
	Packet(n uint64) []byte
	Has(n uint64) bool
	// NextHeld is the first packet from n on that it Has.
	NextHeld(n uint64) (next uint64, held bool)
	Bodies() *packet.Reader
	// Seek has packet n alone fetched, and reports whether a search has found it nowhere. Await has it fetched with
	// all that follow it, and reports whether it is lost. Both must be repeated several times a second.
	Seek(n uint64) (absent bool)
	Await(n uint64) (lost bool)
	// GoLive says that what is new is wanted before any long backlog.
	GoLive()
	// Rates is the packets a second that Await can bring, and that the post is making.
	Rates() (intake, stream float64)
}

// Keeper belongs to the node's loop.
type Keeper struct {
	history History
	work    int         // what is left of this turn's
	isOver  func() bool // or nil
	reader  *Watch      // whose turn it is, or nil
	// stranded says that this turn has stopped for a packet that no node in reach has.
	stranded bool
	// Mends counts the times that the table may have become better than the log's newest pages.
	Mends int
	// See bodiesFor.
	bodies   *packet.Reader
	bodiesAt uint64
	attempt
}

// attempt is all that is dropped when the history changes under it.
type attempt struct {
	Table *table.Table
	// At counts the packets that every subject's entry takes account of.
	At uint64

	term *lineage.Term
	used uint64 // one more than the last packet that it has looked at
	// last is the packet before readTo.
	readTo uint64
	last   struct {
		through uint64
		time    time.Time
	}
	begunAt uint64 // the mark then
	holes   holes
	whole   bool
	isBusy  bool // its last turn left work that is ready
	// pagedUpdates is how many updates pages have moved At past, if they have said.
	pagedUpdates uint64
	// heldUntil is the mark until which a reader that takes only an exact table is still thought to wait, and the pages are new enough for it.
	heldUntil uint64

	cover  cover
	search search
	doubts doubts
	trail  trail
}

// New returns a keeper that has yet to read anything.
func New(history History) *Keeper {
	k := &Keeper{history: history}
	k.startAfresh()
	return k
}

func (k *Keeper) startAfresh() {
	k.attempt = attempt{Table: table.New(), term: k.history.Term(), begunAt: k.history.Marked(), cover: cover{{}}, doubts: doubts{Table: table.New()}}
}

// Advance does one turn's work, and reports whether more is ready. isOver, which may be nil, can end the turn sooner.
func (k *Keeper) Advance(isOver func() bool) (paused bool) {
	h := k.history
	mended := k.isMended() || h.Leads() && len(k.allHoles().paged) > 0 // a post looks for itself
	if mended {
		k.Mends++
	}
	if mended || lineage.Share(k.term, h.Term()).Packets < k.used {
		k.startAfresh()
	}
	if k.term, k.work, k.isOver, k.stranded = h.Term(), turnWork, isOver, false; k.term == nil {
		return false
	}
	if k.gather(); k.search.ended {
		k.readOn()
		k.settleDoubts()
	}
	k.whole = k.whole || k.cover.oldestPage() > 0
	k.isBusy = k.work <= 0
	return k.isBusy
}

// Exact reports that the table is the fold of the first At packets.
func (k *Keeper) Exact() bool { return k.isLevel() && k.doubts.Len() == 0 }

// IsAtMark reports that it waits for nothing but more packets to be accepted.
func (k *Keeper) IsAtMark() bool { return k.Exact() && k.At >= k.history.Marked() }

// Began is the time of the history's first packet, if that can be read.
func (k *Keeper) Began() (_ time.Time, isKnown bool) {
	first, err := packet.Parse(k.history.Packet(0))
	return first.Time(), err == nil
}

// Updates is how many every subject's entry takes account of, at least.
func (k *Keeper) Updates() uint64 { return max(k.last.through, k.pagedUpdates) }

// HasFolded reports that every entry takes account of all of so many packets.
func (k *Keeper) HasFolded(packets uint64) bool {
	return k.isLevel() && k.At >= packets && !k.Partial()
}

func (k *Keeper) isLevel() bool {
	return k.search.ended && k.readTo == k.At && k.cover.latest() <= k.At
}

func (k *Keeper) spend(work int) {
	if k.work -= work; k.isOver != nil && k.isOver() {
		k.work = 0
	}
}

// packet is the keeper's only way to its history, so it sees nothing beyond the mark.
func (k *Keeper) packet(n uint64) []byte {
	if n >= k.history.Marked() {
		return nil
	}
	k.used = max(k.used, n+1)
	return k.history.Packet(n)
}

func (k *Keeper) parsed(n uint64) (packet.Packet, bool) {
	p, err := packet.Parse(k.packet(n))
	if err == nil {
		k.spend(packet.Capacity)
	}
	return p, err == nil
}

// Check names an invariant that does not hold.
func (k *Keeper) Check() error {
	if k.At > k.used {
		return errors.New("a table takes account only of packets that were marked")
	}
	return nil
}
