package rescue

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/rescue/claims"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

const (
	capacity = 64
	tick     = 10 * time.Millisecond
)

var (
	oldTerm, newTerm = packet.Term{Count: 1, Nonce: 11}, packet.Term{Count: 2, Nonce: 22}
	secret           = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signature        = bytes.Repeat([]byte{7}, ed25519.SignatureSize)
)

// history is the packets of a term's history, each of them signed.
type history struct {
	term    packet.Term
	packets [][]byte
	updates []packet.Record
	packer  *packet.Packer // one for all, so that the packets have a post's skips
}

// update has a body that fills that many packets.
func update(counter uint64, packets int) packet.Record {
	record := packet.Record{Publisher: packet.Publisher{1}, Counter: counter, Body: make([]byte, packets*capacity)}
	_, _ = rand.NewChaCha8([32]byte{byte(counter), byte(counter >> 8)}).Read(record.Body)
	return record
}

// branchOf is count updates of one size, in the old term.
func branchOf(count uint64, packets int) *history {
	h := &history{term: oldTerm}
	for counter := range count {
		h.add(update(counter+1, packets))
	}
	return h
}

func (h *history) add(record packet.Record) {
	if h.packer == nil {
		h.packer = packet.NewPacker(capacity, h.term)
	}
	packer := h.packer
	for packed, whole := 0, false; !whole; {
		n := uint64(len(h.packets))
		packer.Start(n, uint64(len(h.updates)))
		var taken int
		taken, whole = packer.Add(record, packed, false)
		packed += taken
		h.packets = append(h.packets, digestOf(packet.BlockStart(n), h.packets[packet.BlockStart(n):]).Sign(packer.Append(nil), secret))
	}
	h.updates = append(h.updates, record)
}

func digestOf(start uint64, block [][]byte) *packet.Digest {
	digest := packet.NewDigest([16]byte{})
	digest.Rewind(start)
	for _, raw := range block {
		digest.Add(raw)
	}
	return digest
}

func verified(_ packet.Term, start uint64, packets [][]byte) [][]byte {
	digest := digestOf(start, nil)
	digest.Seek(start)
	for _, raw := range packets {
		if !digest.Verify(raw, secret.Public().(ed25519.PublicKey), ed25519.Verify) {
			return nil
		}
	}
	return packets
}

// node is a shelf on a disk of its own, in a term that shares nothing with the branch. As a post it has a
// rescuer too, and accepts each update at once.
type node struct {
	searched uint64
	*Shelf
	t       *testing.T
	now     time.Duration
	disk    *vfs.Sim
	jobs    []func()
	log     *store.Log
	stream  history
	marked  uint64
	rescuer *Rescuer
	// fate, if set, can turn a recovered update away.
	fate        func(packet.Record) Fate
	absence     fetch.Absence // of all that the post wants
	serial      uint32
	crowded     bool
	pace, share float64
}

func (n *node) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// newHolder has the whole of a branch in its log when it hears of the new term.
func newHolder(t *testing.T, branch *history) *node {
	n := &node{t: t, disk: vfs.NewSim(1), stream: history{term: newTerm}}
	n.open()
	for i, raw := range branch.packets {
		n.log.Put(n.now, uint64(i), raw)
	}
	n.run(3 * time.Second)
	n.enter()
	return n
}

func newPost(t *testing.T) *node {
	n := newHolder(t, &history{})
	n.rescuer = NewRescuer(n.Shelf, n, n)
	n.Claims.Joined(1)
	return n
}

func (n *node) open() {
	terms := &lineage.Tree{}
	terms.Add(message.Opening{Term: oldTerm})
	terms.Add(message.Opening{Term: newTerm})
	openLog := func(now time.Duration, folder vfs.FS) (*store.Log, error) {
		return store.Open(now, store.Config{FS: folder, Disk: n, MaxPacket: capacity + packet.MaxOverhead})
	}
	var err error
	n.log, err = openLog(n.now, n.disk)
	n.must(err)
	n.Shelf, err = Open(n.now, Node{
		Log: n.log, Terms: terms, FS: n.disk, Disk: n, Outbox: n, OpenLog: openLog, OpenFailingLog: openLog, Verified: verified, Fetcher: n,
		Proven:          func(_ packet.Term, _ uint64, loose *fetch.Block) { clear(loose[:]) },
		Crowded:         func() bool { return n.crowded },
		News:            new([]News),
		Allowance:       n.allowance,
		Dismissed:       func(packet.Term) bool { return false },
		CameBackEarlier: func(stretch.Stretch) bool { return false },
		Marked:          func() uint64 { return n.marked },
		SignedByPost:    func(_ packet.Term, raw []byte) bool { return bytes.HasSuffix(raw, signature) },
		Rescuer:         func() *Rescuer { return n.rescuer },
	})
	n.must(err)
}

func (n *node) allowance(int64) int64 {
	if n.crowded {
		return 0
	}
	return math.MaxInt64
}

// enter strands whatever the log has of the old term.
func (n *node) enter() {
	n.Strand(n.now, oldTerm, 0)
	n.Enter(n.now, n.node.Terms.Find(newTerm))
}

func (n *node) Run(work func() error, done store.Done) {
	n.jobs = append(n.jobs, func() { done(n.now, work()) })
}

func (*node) Tell(control.Port, uint64, []byte, control.Urgency) {}

func (*node) Waiting(control.Port) int { return 0 }

// run gives the disk one job in each tick.
func (n *node) run(span time.Duration) {
	for end := n.now + span; n.now < end; n.now += tick {
		if len(n.jobs) > 0 {
			job := n.jobs[0]
			n.jobs = n.jobs[1:]
			job()
		}
		n.log.Wake(n.now)
		if n.Wake(n.now); n.rescuer != nil {
			n.rescuer.Review(n.now)
		}
	}
}

// accept adds updates to the node's own history.
func (n *node) accept(records ...packet.Record) {
	for _, record := range records {
		n.stream.add(record)
	}
	for ; n.marked < uint64(len(n.stream.packets)); n.marked++ {
		n.log.Put(n.now, n.marked, n.stream.packets[n.marked])
	}
}

func (n *node) Load() Load {
	return Load{Pace: cmp.Or(n.pace, 1000), Room: 100, Head: n.marked, Confirmed: n.marked, Searched: n.searched}
}

func (n *node) MayRenumber(stretch.Stretch) bool { return true }

func (n *node) Knows(_ time.Duration, _ packet.Publisher, counter uint64, _ []byte) bool {
	return slices.Contains(n.counters(), counter)
}

func (n *node) Recover(_ time.Duration, record packet.Record, _ packet.Origin, _ Heard, share float64) Fate {
	n.searched, n.share = n.searched+1, share
	if n.fate != nil && n.fate(record) != Taken {
		return n.fate(record)
	}
	if !slices.Contains(n.counters(), record.Counter) {
		record.Recovered = true
		n.accept(record)
	}
	return Taken
}

func (*node) Restate(time.Duration) bool { return true }

func (*node) Review() {}

func (*node) Retry() {}

func (n *node) Absent(_ packet.Term, at uint64) (fetch.Absence, uint64, uint64) {
	return n.absence, at, at
}

func (*node) Sign(fields message.Fields, tail []byte) []byte {
	return message.Encode(fields, append(tail, signature...))
}

func (n *node) counters() (counters []uint64) {
	for _, record := range n.stream.updates {
		counters = append(counters, record.Counter)
	}
	return counters
}

func part(from, to uint64) stretch.Stretch {
	return stretch.Stretch{Branch: oldTerm, From: from, To: to}
}

// hearSettled is the post's word that the node's history has all of a stretch.
func (n *node) hearSettled(run stretch.Stretch) {
	next := message.Settlement{Round: n.Claims.Latest.Round, Packets: uint64(len(n.stream.packets))}
	next.Count++
	n.settle(n.now, n.Sign(next, stretch.Set{run}.Encode(claims.Room)))
}

// supply is a neighbour that claims some of a branch, and sends what is wanted of that, the last block first.
// It returns how many packets it sent.
func (n *node) supply(branch *history, held ...stretch.Stretch) (sent int) {
	n.claim(held)
	var wanted stretch.Set
	for want := range n.rescuer.Wants {
		wanted = wanted.With(want.Stretch)
	}
	wanted = wanted.Within(held)
	for start := packet.BlockStart(uint64(len(branch.packets))) + packet.BlockSize; start > 0; start -= packet.BlockSize {
		var block fetch.Block
		for i := range block {
			if at := start - packet.BlockSize + uint64(i); wanted.Covers(part(at, at+1)) {
				block[i], sent = branch.packets[at], sent+1
			}
		}
		n.rescuer.Take(n.now, oldTerm, start-packet.BlockSize, &block)
		n.run(tick)
	}
	return sent
}

func (n *node) expectHeld(want ...stretch.Stretch) {
	n.t.Helper()
	if got := n.Held(); !slices.Equal(got, want) {
		n.t.Fatalf("the shelf has %v, not %v", got, want)
	}
}

// expectPublished takes the first and last counters of each run of updates, in the stream's order.
func (n *node) expectPublished(runs ...uint64) {
	n.t.Helper()
	var want []uint64
	for run := range slices.Chunk(runs, 2) {
		for counter := run[0]; counter <= run[1]; counter++ {
			want = append(want, counter)
		}
	}
	if got := n.counters(); !slices.Equal(got, want) {
		n.t.Fatalf("the stream has updates %v, not the runs %v", got, runs)
	}
}

func (n *node) TimeOfDay() time.Time { return time.Time{} }

func (n *node) claim(held stretch.Set) {
	for range 2 { // the first claim may start a round
		n.serial++
		n.Heard(n.now, 1, message.Encode(message.Claim{Serial: n.serial, Round: n.Claims.Latest.Round}, held.Encode(claims.Room)))
		n.run(tick)
	}
}
