// Package voucher keeps a stolen key from rewriting the history that it once made. A signature of a revoked key proves
// nothing, so a post in good standing signs sums of the packets that it has taken over, and other nodes check what they get by those.
//
//	sums.go   the tree of sums
//	check.go  judges packets that arrive
//	lists.go  fetches and serves the tree's lists, which any holder works out from its log
//	shelf.go  saves those that a node could not
//	sign.go   has the post vouch for all that it holds
package voucher

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/store"
)

// Node is what a Book needs of its node.
type Node interface {
	Term() *lineage.Term
	// Leads reports that the node is the post, and Bidding that it is that or a candidate.
	Leads() bool
	Bidding() bool
	// HearsPost reports that another node is the post or about to be, and is not silent.
	HearsPost(now time.Duration) bool
	Learn(now time.Duration, fact []byte)
	// Recheck has the packets that the scheduler has brought sifted again.
	Recheck(now time.Duration)
}

// Log is a store.Log.
type Log interface {
	Read(n uint64, into []byte) []byte
	Runs(yield func(from, to uint64) bool)
	CountWithin(from, to uint64) uint64
}

// Fetcher is a fetch.Fetcher, which brings what Wants yields to Take.
type Fetcher interface {
	Review()
	Absent(term packet.Term, n uint64) (absence fetch.Absence, from, to uint64)
	HandOverAgain(term packet.Term, start uint64)
}

// Book is one node's part in vouching.
type Book struct {
	node    Node
	keys    *authority.Keys
	log     Log
	fetcher Fetcher

	// The rest is of this history, in which revoked keys made the suspect packets.
	term     packet.Term
	suspect  store.Spans
	vouchers []*authority.Voucher
	// lists has those that have been fetched and checked, or worked out from the log.
	lists map[store.Span]list
	shelf shelf

	doubts []*doubt
	ahead  []listID // see readAhead
	jobs   []*job
	// beside has the post's packets that share a part with a hole. It last grew at besideAt.
	beside   store.Spans
	besideAt time.Duration
	// held counts the suspect packets that the log had at the post's last look.
	held uint64

	doubtsAt, workAt, planAt time.Duration
}

// New is in no term until Review.
func New(node Node, keys *authority.Keys, log Log, fetcher Fetcher, folder vfs.FS, disk store.Runner) *Book {
	return &Book{
		node: node, keys: keys, log: log, fetcher: fetcher, lists: map[store.Span]list{}, shelf: shelf{folder: folder, disk: disk},
		doubtsAt: control.Never, workAt: control.Never, planAt: control.Never,
	}
}

// Review follows new facts, a new term, and the node's becoming the post.
func (b *Book) Review(now time.Duration) {
	term := b.node.Term()
	if term.ID() != b.term {
		b.term, b.doubts, b.ahead, b.jobs = term.ID(), nil, nil, nil
		clear(b.lists)
	}
	b.suspect, b.vouchers = b.keys.SignedByRevoked(term), b.keys.Vouchers(term)
	b.vouchers = slices.DeleteFunc(b.vouchers, func(v *authority.Voucher) bool { return uint64(len(v.Sums)) != countParts(v.Span) })
	b.unshelve()
	if b.siftAgain(now); len(b.suspect) > 0 && b.node.Leads() && b.planAt == control.Never {
		b.planAt = now
	}
}

// Deadline is when Wake is next due, or control.Never.
func (b *Book) Deadline() time.Duration { return min(b.doubtsAt, b.workAt, b.planAt) }

// Wake does what is due.
func (b *Book) Wake(now time.Duration) {
	if b.planAt <= now {
		b.plan(now, math.MaxUint64)
	}
	if b.workAt <= now {
		b.work(now)
	}
	if b.doubtsAt <= now {
		b.reviewDoubts(now)
	}
}

func (b *Book) holds(s store.Span) bool { return b.log.CountWithin(s.From, s.To) == s.To-s.From }
