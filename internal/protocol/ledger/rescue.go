package ledger

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// rescues is the post's work of publishing again what stranded branches accepted. It calls for a
// branch one block at a time, checks the signatures, and queues each update that the log lacks.
type rescues struct {
	open    []*rescue // the first has the current call
	waiting int       // recovered updates in the waiting room
	round   uint32
	callAt  time.Duration
	callGap time.Duration
}

func (rs *rescues) active() bool { return len(rs.open) > 0 }

// rescue is the progress on one branch.
type rescue struct {
	stretch
	done      uint64 // packets before this are settled
	next      uint64 // packets before this have been queued
	block     [packet.BlockSize][]byte
	assembler packet.Assembler
	// safeAt is how many updates must be accepted for everything before next to be; 0 until that is known.
	safeAt uint64
}

// wanted is the part of the block at next that lies in the stretch.
func (r *rescue) wanted() [][]byte {
	return r.block[:min(packet.BlockSize, r.to-min(r.to, packet.BlockStart(r.next)))]
}

func (r *rescue) gathered() bool {
	return !slices.ContainsFunc(r.wanted(), func(raw []byte) bool { return raw == nil })
}

// rescue moves every rescue on, as far as it can just now.
func (l *Ledger) rescue(now time.Duration) {
	p, rs := l.post, &l.post.rescues
	l.findRescues()
	// The next block travels while the last is admitted, unless the waiting room is half full.
	if !rs.active() || rs.waiting > 0 && p.waitingBytes >= p.room()*l.capacity/2 {
		return
	}
	for _, r := range rs.open {
		if rs.waiting > 0 {
			break
		}
		if r.safeAt == 0 {
			r.safeAt = p.head.updates
		}
		// Part of a branch is settled once the rest has stopped coming, so that its holders can let it go.
		stopped := r.next >= r.to || rs.callGap == mostCallGap
		if stopped && r.next > r.done && p.confirmed.updates >= r.safeAt {
			r.done = r.next
			l.learn(now, nil, l.signAsPost(l.term.Term, message.Settlement{Branch: r.branch, From: r.from, To: r.next}, nil))
		}
	}
	if now < rs.callAt || p.blocked {
		return
	}
	l.queueBlock(now, rs.open[0]) // whatever an unfinished round brought
	rs.open = append(rs.open[1:], rs.open[0])
	rs.callGap = min(max(2*rs.callGap, leastCallGap), mostCallGap)
	rs.callAt = now + rs.callGap
	l.callBranch(now, rs.open[0])
}

// findRescues keeps a rescue open for each stranded stretch.
func (l *Ledger) findRescues() {
	rs, stranded := &l.post.rescues, l.stranded()
	rs.open = slices.DeleteFunc(rs.open, func(r *rescue) bool {
		return !slices.ContainsFunc(stranded, func(s stretch) bool { return s.branch == r.branch && s.from == r.from })
	})
	for _, s := range stranded {
		at := slices.IndexFunc(rs.open, func(r *rescue) bool { return r.branch == s.branch })
		if at < 0 {
			// After a settled part, go back only as far as an update that straddles its end can have begun.
			done := l.facts.settled.reach(s.branch, s.from)
			next := max(s.from, done-min(done, uint64(packet.MaxUpdate/l.capacity+1)))
			r := &rescue{stretch: stretch{s.branch, s.from, 0}, done: done, next: packet.BlockStart(next)}
			at, rs.open = len(rs.open), append(rs.open, r)
		}
		if r := rs.open[at]; r.to != s.to {
			r.to, rs.callAt, rs.callGap = s.to, 0, 0
		}
	}
}

// callBranch gathers the block at r.next from this node's own logs, and calls for the rest.
func (l *Ledger) callBranch(now time.Duration, r *rescue) {
	if r.next >= r.to {
		return
	}
	start, own := packet.BlockStart(r.next), l.findBranch(r.branch)
	shared := l.reachIn(l.term, r.branch, r.to)
	skip := newSkips(packet.BlockSize)
	for n := start; n < min(start+packet.BlockSize, r.to); n++ {
		slot := &r.block[n-start]
		if *slot == nil && n < shared {
			*slot = l.log.Read(n, nil)
		}
		if *slot == nil && own != nil {
			*slot = own.log.Read(n, nil)
		}
		if *slot == nil {
			skip.want(n - start)
		}
	}
	if r.gathered() {
		l.queueBlock(now, r)
		return
	}
	rs := &l.post.rescues
	rs.round++
	l.sendCall(now, message.Call{Term: l.term.Term, Round: maxPollRounds + rs.round, Branch: r.branch, Start: start}, skip)
}

// maxPollRounds puts a term's calls for branches after those of its poll.
const maxPollRounds = 1 << 31

func (l *Ledger) takePiece(now time.Duration, piece message.Piece, raw []byte) {
	for _, r := range l.post.rescues.open {
		wanted := r.wanted()
		if i := piece.Number - packet.BlockStart(r.next); r.branch == piece.Branch && i < uint64(len(wanted)) && wanted[i] == nil && len(raw) > 0 {
			if wanted[i] = bytes.Clone(raw); r.gathered() {
				l.queueBlock(now, r)
			}
		}
	}
}

// queueBlock verifies as much of r's block as has come in order, and queues its updates.
func (l *Ledger) queueBlock(now time.Duration, r *rescue) {
	start, count := packet.BlockStart(r.next), uint64(0)
	for i := 0; i < packet.BlockSize && r.block[i] != nil; i++ {
		if packet.IsSigned(r.block[i]) {
			count = uint64(i) + 1
		}
	}
	if start+count <= r.next {
		if r.next < r.to && r.gathered() {
			clear(r.block[:]) // the post signed the last, so this one is false
		}
		return
	}
	digest := packet.NewDigest(l.me.Site)
	digest.Rewind(start)
	for _, raw := range r.block[:count-1] {
		digest.Add(raw)
	}
	last, _ := packet.Parse(r.block[count-1])
	if last.Term != l.facts.terms.Find(r.branch).AtPacket(start+count-1).ID() || !digest.Verify(r.block[count-1], l.postKey(last.Term), l.notary.Verify) {
		clear(r.block[:])
		return
	}
	shared := l.reachIn(l.term, r.branch, r.to)
	for ; r.next < start+count; r.next++ {
		p, _ := packet.Parse(r.block[r.next-start])
		for seq, record := range r.assembler.Updates(p) {
			if !record.Recovered {
				record.Origin = packet.Origin{Term: p.Term, Seq: seq}
			}
			if r.next >= max(shared, r.done) {
				if !l.offerRecovered(now, record) {
					// Start again from where this update can have begun. What is queued is not queued twice.
					r.next, r.assembler = packet.BlockStart(r.next-min(r.next, uint64(packet.MaxUpdate/l.capacity+1))), packet.Assembler{}
					clear(r.block[:])
					return
				}
			}
		}
	}
	if count == packet.BlockSize {
		clear(r.block[:])
	}
	r.safeAt, l.post.rescues.callAt, l.post.rescues.callGap = 0, now, 0
	l.post.reviewBy(now)
}

// originOf is Update.Origin.
func (l *Ledger) originOf(record packet.Record) Cursor {
	if record.Origin.Seq == 0 {
		return Cursor{}
	}
	return Cursor{l.me.Site, record.Origin.Term, record.Origin.Seq}
}
