package ledger

import (
	"time"

	"tidecast/internal/base/packet"
)

// batchGap is the least time between batches while the stream is crowded and a block is not full.
// Without it a fast disk has the post sign and sync every packet, and its witnesses keep step.
const batchGap = 15 * time.Millisecond

// crowdMemory is how long the stream counts as crowded after a batch has had to follow an unconfirmed one.
const crowdMemory = time.Second

// position is a length of the log, in both of its units.
type position struct{ packets, updates uint64 }

// press turns offers into packets. A packet is numbered, then signed, then synced and released to the
// scheduler, then covered by the high-water record, and only then may it be marked.
type press struct {
	head      position // of all that is numbered
	unsigned  [][]byte // the packets before head that wait for the disk to be free
	digest    *packet.Digest
	released  uint64
	highWater uint64 // as durable

	syncing, saving bool
	crowdedUntil    time.Duration
	flushedAt       time.Duration
	restUntil       time.Duration // after a failure
}

// Wanted is roughly how many packets the waiting offers would fill; 0 unless this is a post that may number.
func (l *Ledger) Wanted() int {
	if l.post == nil || l.post.blocked || len(l.post.waiting) == 0 {
		return 0
	}
	return max(1, (l.post.waitingBytes+l.capacity-1)/l.capacity)
}

// Admit takes waiting offers into at most that many packets, and returns how many it made.
// They are held, for the scheduler to send, once they are signed and synced. pace is admission's
// packets a second, from which the ledger sizes its waiting room and its Retry-After.
func (l *Ledger) Admit(now time.Duration, packets int, pace float64) int {
	p := l.post
	if p == nil {
		return 0
	}
	p.pace = max(pace, 1)
	if p.blocked || p.lag(now) > maxLag {
		return 0
	}
	if p.confirmed == p.head {
		p.movedAt = now
	}
	made := 0
	for packets = min(packets, l.log.Room()-len(p.unsigned)); made < packets && len(p.waiting) > 0; made++ {
		l.pack(now)
	}
	l.flush(now)
	return made
}

// pack makes one packet from the front of the waiting room.
func (l *Ledger) pack(now time.Duration) {
	p := l.post
	b := packet.Start(l.capacity, l.term.Term, p.head.updates, p.waiting[0].pieces)
	for len(p.waiting) > 0 {
		t := p.waiting[0]
		if t.pieces == 0 {
			t.takenAt = now // with its first piece, or the time that a large update takes to send would be hidden
		}
		taken, whole := b.Add(t.Record)
		if whole {
			l.number()
			continue
		}
		if taken > 0 {
			p.waitingBytes -= l.weight(t)
			t.Body, t.pieces = t.Body[taken:], t.pieces+1
			p.waitingBytes += l.weight(t)
		}
		break
	}
	p.unsigned = append(p.unsigned, b.Bytes())
	p.head.packets, p.packedAt = p.head.packets+1, now
}

// number gives the next number to the first waiting update.
func (l *Ledger) number() {
	p := l.post
	t := p.waiting[0]
	p.waiting[0], p.waiting = nil, p.waiting[1:]
	l.unqueue(t)
	p.head.updates++
	t.seq, t.Body = p.head.updates, nil
	p.index.Add(t.seq, t.Record)
	p.taken = append(p.taken, t)
}

// flush signs and syncs the packets made since the last sync, as one batch.
func (l *Ledger) flush(now time.Duration) {
	p := l.post
	if now < p.restUntil {
		return
	}
	l.raiseHighWater()
	if p.syncing || p.released == p.head.packets {
		return
	}
	if p.confirmed.packets < p.released {
		p.crowdedUntil = now + crowdMemory
	}
	if due := p.flushedAt + batchGap; now < due && now < p.crowdedUntil && len(p.unsigned) < packet.BlockSize {
		p.reviewBy(due)
		return
	}
	p.flushedAt = now
	for i, raw := range p.unsigned {
		n := p.digest.Next()
		if i == len(p.unsigned)-1 || packet.EndsBlock(n) {
			raw = p.digest.Sign(raw, l.postSecret(l.term.Term))
			made, _ := packet.Parse(raw)
			p.ends = append(p.ends, batchEnd{position{n + 1, made.Through()}, now})
		} else {
			p.digest.Add(raw)
		}
		l.log.Put(now, n, raw)
	}
	clear(p.unsigned)
	p.unsigned, p.syncing = p.unsigned[:0], true
	end, checkpoint := p.head.packets, l.dueCheckpoint(p.index, p.head.packets)
	l.log.Sync(now, func(now time.Duration, err error) {
		if p.syncing = false; l.post != p {
			return
		}
		if err != nil || l.log.Unsynced(p.released) < end {
			p.restUntil = now + diskRetry
			p.reviewBy(now)
			return
		}
		p.released = end
		if checkpoint != nil {
			l.checkpoint.value.Set(checkpoint, nil)
		}
		l.flush(now)
	})
}

// raiseHighWater records the log's length apart from the log, so that a later start can tell a
// damaged end from a torn one. The packets travel meanwhile.
func (l *Ledger) raiseHighWater() {
	p := l.post
	if p.saving || p.highWater == p.released {
		return
	}
	p.saving = true
	end := p.released
	l.state.HighWater = end
	if len(l.neighbours) > 0 {
		l.state.Neighbours = l.neighbourIDs()
	}
	l.saveState(func(now time.Duration, err error) {
		if p.saving = false; l.post != p {
			return
		}
		if err != nil {
			p.restUntil = now + diskRetry
			p.reviewBy(now)
			return
		}
		p.highWater = end
		l.flush(now)
		l.tally(now)
	})
}
