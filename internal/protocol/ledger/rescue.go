package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/ledger/trail"
)

const (
	// searchGap is the least time between searches.
	searchGap = time.Second
	// pieceGap is how long the post lets pieces gather before it looks at them.
	pieceGap = 10 * time.Millisecond
	// fetchAhead is how far fetching may run ahead of publishing, so that a slow way does not stop the others.
	fetchAhead = 4 * trail.MaxWants
	// fetchSpan is how much of the recent flow of pieces may be awaited, beyond one block.
	fetchSpan = 2 * time.Second
	// gapPatience is how long a stretch that follows a gap waits for it to fill, which keeps each publisher's
	// order. The first rest after a failure is as long.
	gapPatience = 10 * time.Second
	longestRest = time.Hour
	// Against publishers that would take all of the pace, a rescue gets leastShare of it. It gets mostShare
	// while that is what ends it within rescueTime, so that the site is current a minute after a heal.
	leastShare, mostShare = 0.5, 0.9
	rescueTime            = 50 * time.Second
)

// rescues is the post's work of publishing again what stranded branches hold and the log lacks.
type rescues struct {
	all                  []*rescue // the first that can move does
	waiting              int       // recovered updates in the waiting room
	searchAt, reviewedAt time.Duration
	// arrivals lists when pieces came, within the last fetchSpan.
	arrivals []time.Duration
}

// rescue goes through one unbroken stretch of a branch, in order. A gap starts another.
type rescue struct {
	// Stretch starts at a block and ends at a signature. Each update within it is in the log, the waiting
	// room or ready.
	stretch.Stretch
	pieces    map[uint64][]byte // unverified, from the start of the block at To
	assembler packet.Assembler
	ready     []packet.Record

	// settled is the To of the latest settlement, and since the log's length when work went on from there.
	settled, since uint64
	// next is the settlement to make once its Packets are confirmed. Its To is 0 while there is none.
	next message.Settlement

	movedAt, dueAt time.Duration
	// It rests until restUntil, or after a failure only until more than failedAt can be had.
	rest, restUntil time.Duration
	failedAt        uint64
}

// rescue moves every rescue on, as far as it can just now.
func (l *Ledger) rescue(now time.Duration) {
	p, rs := l.post, &l.post.rescues
	if search, needed := l.trail.NextSearch(); needed && now >= rs.searchAt {
		rs.searchAt = now + searchGap
		l.trail.Start(l.signAsPost(search.Term, search, nil))
	} else if needed {
		p.reviewBy(rs.searchAt)
	}
	l.findRescues(now)
	busy := false
	for _, r := range rs.all {
		reach := l.reach(r)
		switch {
		case p.blocked: // time stands still
			r.movedAt, r.restUntil = now, r.restUntil+now-rs.reviewedAt
		case len(r.ready) == 0 && reach <= r.To:
			r.movedAt = now
			l.settle(now, r)
		case len(r.ready) == 0 && now < r.restUntil && (r.failedAt == 0 || reach <= r.failedAt):
			r.movedAt = now
			l.settle(now, r)
			p.reviewBy(r.restUntil)
		case busy:
			r.movedAt = now
		default:
			busy = true
			l.advance(now, r, reach)
			p.reviewBy(now + reviewGap)
		}
	}
	rs.reviewedAt = now
}

// findRescues starts a rescue for each claim that no other will come to.
func (l *Ledger) findRescues(now time.Duration) {
	p, rs := l.post, &l.post.rescues
	rs.all = slices.DeleteFunc(rs.all, func(r *rescue) bool { return l.void(r.Branch) || r.To == r.From && l.reach(r) == r.From })
	for _, claim := range l.trail.Claimed() {
		if !l.rescuable(claim) {
			continue
		}
		r := &rescue{Stretch: claim, pieces: map[uint64][]byte{}, since: p.head.packets, movedAt: now, dueAt: now + rescueTime, rest: gapPatience}
		if r.To = packet.BlockStart(claim.From); l.reach(r) < claim.From {
			r.To += packet.BlockSize // a block cannot be verified without its start
		}
		r.From, r.settled = r.To, r.To
		if r.From > l.reachIn(l.term, r.Branch, r.From) {
			r.restUntil = now + gapPatience
		}
		covered := slices.ContainsFunc(rs.all, func(other *rescue) bool {
			return other.Branch == r.Branch && other.From <= r.From && r.From < l.reach(other)
		})
		if r.From < claim.To && !covered {
			rs.all = append(rs.all, r)
		}
	}
	slices.SortStableFunc(rs.all, func(a, b *rescue) int { return cmp.Or(a.Branch.Compare(b.Branch), cmp.Compare(a.From, b.From)) })
}

// reach is the first packet that a rescue lacks and cannot get just now.
func (l *Ledger) reach(r *rescue) uint64 {
	claimed := l.trail.Claimed()
	for n := r.To; ; {
		next := max(claimed.Reach(r.Branch, n), l.reachIn(l.term, r.Branch, l.log.Unsynced(n)))
		if next <= n && r.pieces[n] == nil {
			return n
		}
		n = max(next, n+1)
	}
}

// advance fetches, verifies and queues what it can of the packets before reach.
func (l *Ledger) advance(now time.Duration, r *rescue, reach uint64) {
	l.fetch(now, r, reach)
	for blocks := 0; l.queueReady(now, r, reach) && r.To < reach && blocks < shelfStep/packet.BlockSize; blocks++ {
		end := min(reach, packet.BlockStart(r.To)+packet.BlockSize)
		gathered := r.To
		for gathered < end && r.pieces[gathered] != nil {
			gathered++
		}
		if gathered < end && now-r.movedAt < 2*trail.WantLife {
			return
		}
		if l.takePieces(r, gathered); r.To < end {
			// The rest is damaged, false or not coming. Its holder may only have said so, and others must go on.
			maps.DeleteFunc(r.pieces, func(n uint64, _ []byte) bool { return n >= r.To })
			r.restUntil, r.failedAt, r.rest = now+r.rest, reach, min(2*r.rest, longestRest)
			return
		}
		r.movedAt, r.rest, r.restUntil, r.failedAt = now, gapPatience, 0, 0
	}
	r.movedAt = now
}

// fetch gathers the packets ahead from this node's own logs, and asks for the rest.
func (l *Ledger) fetch(now time.Duration, r *rescue, reach uint64) {
	rs := &l.post.rescues
	rs.arrivals = slices.DeleteFunc(rs.arrivals, func(at time.Duration) bool { return now-at > fetchSpan })
	awaited := l.trail.Awaited(now)
	room := min(packet.BlockSize+len(rs.arrivals), trail.MaxWants) - len(awaited)
	shared := l.reachIn(l.term, r.Branch, reach)
	var wanted []stretch.Stretch
	for n := r.To; n < min(reach, r.To+fetchAhead); n++ {
		if r.pieces[n] != nil || awaited[message.Piece{Branch: r.Branch, Number: n}] {
			continue
		}
		raw := l.shelved(r.Branch, n)
		if raw == nil && n < shared {
			raw = l.log.Read(n, nil)
		}
		if raw != nil {
			r.pieces[n] = raw
		} else if room--; room >= 0 {
			wanted = append(wanted, stretch.Stretch{Branch: r.Branch, From: n, To: n + 1})
		}
	}
	for _, s := range stretch.Join(wanted) {
		l.trail.Fetch(now, s)
	}
}

func (l *Ledger) takePiece(now time.Duration, branch TermID, n uint64, raw []byte) {
	rs := &l.post.rescues
	rs.arrivals = append(rs.arrivals, now)
	for _, r := range rs.all {
		if r.Branch == branch && n-r.To < fetchAhead && r.pieces[n] == nil {
			r.pieces[n] = bytes.Clone(raw)
		}
	}
}

// takePieces verifies the block at r.To as far as the last signature before end, and makes its updates ready.
func (l *Ledger) takePieces(r *rescue, end uint64) {
	start := packet.BlockStart(r.To)
	var block [][]byte
	for n := start; n < end; n++ {
		block = append(block, r.pieces[n])
	}
	end = start + uint64(len(l.verified(r.Branch, start, block)))
	for shared := l.reachIn(l.term, r.Branch, end); r.To < end; r.To++ {
		p, _ := packet.Parse(r.pieces[r.To])
		for seq, record := range r.assembler.Updates(p) {
			if !record.Recovered {
				record.Origin = packet.Origin{Term: p.Term, Seq: seq}
			}
			if r.To >= shared {
				r.ready = append(r.ready, record)
			}
		}
	}
	for n := start; n < packet.BlockStart(r.To); n++ {
		delete(r.pieces, n)
	}
}

// verified returns as much of a block of a branch's history as its last signature vouches for.
func (l *Ledger) verified(branch TermID, start uint64, block [][]byte) [][]byte {
	for len(block) > 0 && !packet.IsSigned(block[len(block)-1]) {
		block = block[:len(block)-1]
	}
	if len(block) == 0 {
		return nil
	}
	last := len(block) - 1
	digest := packet.NewDigest(l.me.Site)
	digest.Rewind(start)
	for _, raw := range block[:last] {
		digest.Add(raw)
	}
	maker := l.facts.terms.Find(branch).AtPacket(start + uint64(last)).ID()
	if p, _ := packet.Parse(block[last]); p.Term != maker || !digest.Verify(block[last], l.postKey(maker), l.notary.Verify) {
		return nil
	}
	return block
}

// queueReady reports whether all of a rescue's ready updates have gone to the waiting room. Where publishers
// keep that full, its share of the room is its share of the pace.
func (l *Ledger) queueReady(now time.Duration, r *rescue, reach uint64) bool {
	p := l.post
	room, share := p.room(), leastShare
	if needed := float64(reach-r.To) / p.pace / (r.dueAt - now).Seconds(); needed > leastShare && needed <= 1 {
		share = mostShare
	}
	own := int(share * float64(room))
	for ; len(r.ready) > 0; r.ready = r.ready[1:] {
		crowded := p.waitingBytes >= own*l.capacity && p.rescues.waiting >= own || p.waitingBytes >= (room+own)*l.capacity
		if crowded && p.rescues.waiting > 0 || !l.offerRecovered(now, r.ready[0]) {
			return false
		}
	}
	return true
}

// settle tells the holders of a stretch that has stopped growing, once all its updates are accepted.
func (l *Ledger) settle(now time.Duration, r *rescue) {
	p := l.post
	if r.settled == r.To {
		r.since = p.head.packets
		return
	}
	if p.reviewBy(now + reviewGap); r.next.To != r.To && p.rescues.waiting == 0 {
		r.next = message.Settlement{Stretch: r.Stretch, Term: l.term.Term, Since: r.since, Packets: p.head.packets}
	}
	if r.next.To == r.To && p.confirmed.packets >= r.next.Packets {
		r.settled = r.To
		l.trail.Settle(l.signAsPost(l.term.Term, r.next, nil))
		l.shelf.tendBy(now)
	}
}

// stranded counts the branches that the post is publishing again, or that another node is keeping for it.
func (l *Ledger) stranded() int {
	branches := map[TermID]bool{}
	if l.post == nil {
		for _, s := range (trailHost{l}).Stranded() {
			if !l.trail.IsSettled(s) {
				branches[s.Branch] = true
			}
		}
		return len(branches)
	}
	for _, r := range l.post.rescues.all {
		if r.settled < r.To || l.reach(r) > max(r.To, r.failedAt) {
			branches[r.Branch] = true
		}
	}
	return len(branches)
}

// originOf is Update.Origin.
func (l *Ledger) originOf(record packet.Record) Cursor {
	if record.Origin.Seq == 0 {
		return Cursor{}
	}
	return Cursor{l.me.Site, record.Origin.Term, record.Origin.Seq}
}
