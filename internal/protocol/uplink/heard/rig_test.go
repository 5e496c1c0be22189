package heard

import (
	"iter"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/try"
	"tidecast/internal/testkit/partytest"
)

// rig is a mesh of boards, each with a reader. Node 0 is the post, while hasPost says so.
type rig struct {
	*partytest.Mesh
	t       testing.TB
	verify  site.Verifier
	boats   []*boat
	hasPost bool
	epoch   uint64
	revoked string
	log     []*try.Try // a packet each, or nil for others' packets
	clock   uint64
	arrived []*try.Try
}

type boat struct {
	*rig
	*Board
	index    int
	read     int    // packets of the log
	gap      uint64 // it lacks the packets before that one
	hasState bool
	unpacked int
	watch    Watch
	screen   map[try.Hash]Change // the last news of each
	bringing map[*try.Try]bool
}

func (b *boat) Leads() bool               { return b.index == 0 && b.rig.hasPost }
func (b *boat) Epoch() uint64             { return b.rig.epoch }
func (b *boat) Shuns(m *site.Member) bool { return m.Name == b.revoked }
func (b *boat) ReadablePackets() uint64   { return uint64(b.read) }

func (b *boat) SharedPackets(mark packet.Origin) uint64 { return mark.Seq }

func (b *boat) Ends(n uint64) iter.Seq2[ledger.Cursor, packet.Piece] {
	return func(yield func(ledger.Cursor, packet.Piece) bool) {
		if t := b.log[n]; t != nil && n >= b.gap {
			var piece packet.Piece
			piece.Publisher = t.Publisher
			yield(ledger.Cursor{Seq: n + 1}, piece)
		}
	}
}

func (b *boat) HeldRun(from uint64) (first, end uint64) { return max(from, b.gap), uint64(b.read) }

func (b *boat) UpdateAt(seq uint64) (ledger.Update, bool) {
	b.unpacked++
	return ledger.Update{Label: b.log[seq-1].Label(), Body: b.log[seq-1].Body}, true
}

func (b *boat) StampOf(subject string) (stamp packet.Stamp) {
	for _, t := range b.log[:b.read] {
		if b.hasState && t != nil && t.Label().Subject == subject && t.Stamp.Compare(stamp) > 0 {
			stamp = t.Stamp
		}
	}
	return stamp
}

func newRig(t testing.TB, seed uint64, size int) *rig {
	r := &rig{Mesh: partytest.New(t, seed, size), t: t, verify: partytest.Verifier(), boats: make([]*boat, size)}
	for i := range size {
		r.start(i)
	}
	return r
}

// newRow links each node to the next.
func newRow(t testing.TB, size int) *rig {
	r := newRig(t, 1, size)
	for i := 1; i < size; i++ {
		r.Link(i-1, i)
	}
	return r
}

func (r *rig) start(i int) {
	n, b := r.Nodes[i], &boat{rig: r, index: i, screen: map[try.Hash]Change{}, bringing: map[*try.Try]bool{}}
	b.Board = New(Config{
		Notary: try.NewNotary(n.Identity, r.verify), Stream: b, Outbox: n, HasPost: func() bool { return r.hasPost },
		Arrived: func(_ time.Duration, t *try.Try) { r.arrived = append(r.arrived, t) },
		Bring: func(_ time.Duration, t *try.Try) func() {
			b.bringing[t] = true
			return func() { delete(b.bringing, t) }
		},
	})
	r.boats[i], n.Party = b, b.Board
}

func (r *rig) sign(by int, head try.Head, size int) *try.Try {
	r.clock++
	head.ID, head.Stamp, head.Heard.Seq = try.ID(r.clock), packet.Stamp{Clock: packet.Clock{Low: r.clock}}, uint64(r.boats[by].read)
	return r.boats[by].config.Notary.Sign(head, make([]byte, size))
}

func (r *rig) send(by int, head try.Head, size int) *try.Try {
	t := r.sign(by, head, size)
	r.boats[by].Spread(r.Now, t)
	return t
}

// publish adds to the log, which every node then reads.
func (r *rig) publish(tries ...*try.Try) {
	r.log = append(r.log, tries...)
	for _, b := range r.boats {
		b.read = len(r.log)
	}
}

// sees is the last that the node's reader has been told of a report.
func (b *boat) sees(t *try.Try) Change {
	for _, change := range b.News(&b.watch) {
		if last := b.screen[change.Hash]; last.Fate == change.Fate && last.Crews == change.Crews || last.Fate != Waiting && change.Fate != Waiting {
			b.t.Fatalf("node %d was told %+v after %+v", b.index, change, last)
		}
		b.screen[change.Hash] = change
	}
	return b.screen[t.Hash]
}

// await returns how long it took until every node's reader was told so.
func (r *rig) await(t *try.Try, fate Fate) time.Duration {
	r.t.Helper()
	from := r.Now
	if !r.Until(3*time.Minute, func() bool {
		return !slices.ContainsFunc(r.boats, func(b *boat) bool { return b.sees(t).Fate != fate })
	}) {
		r.t.Fatalf("not all were told %q", fate)
	}
	return r.Now - from
}

func (r *rig) bytes() (sum int) {
	for _, n := range r.Nodes {
		sum += n.Bytes
	}
	return sum
}
