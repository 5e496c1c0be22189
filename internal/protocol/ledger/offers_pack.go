package ledger

import (
	"time"

	"tidecast/internal/base/packet"
)

// Wanted is roughly how many packets the waiting offers would fill; 0 unless this is a post that may number.
func (l *offers) Wanted() int {
	if l.post == nil || l.post.blocked || l.post.waiting == 0 {
		return 0
	}
	return max(1, (l.post.waitingBytes+l.capacity-1)/l.capacity)
}

// packetHolds is how many bytes of updates a full packet has taken of late.
func (l *offers) packetHolds() int { return l.capacity }

// Admit takes waiting offers into at most that many packets, and returns how many it made.
// They are held, for the scheduler to send, once they are signed and synced. pace is admission's
// packets a second, from which the ledger sizes its waiting room and its Retry-After.
func (l *offers) Admit(now time.Duration, packets int, pace float64) int {
	p := l.post
	if p == nil {
		return 0
	}
	p.pace = max(pace, 1)
	if p.blocked || p.lag(now) > maxLag+p.trip {
		return 0
	}
	if p.confirmed == p.head {
		p.movedAt = now
	}
	made := 0
	for packets = min(packets, l.log.Room()-len(p.unsigned)); made < packets && p.waiting > 0; made++ {
		l.pack(now)
	}
	l.flush(now)
	return made
}

// pack makes one packet from the front of the waiting room.
func (l *offers) pack(now time.Duration) {
	p := l.post
	p.last = packet.Start(l.capacity, l.term.Term, p.head.updates, l.next().pieces)
	p.unsigned = append(p.unsigned, nil)
	p.head.packets, p.packedAt = p.head.packets+1, now
	l.fill(now)
}

// topUp lets a lone offer into the last packet, which admission has paid for, while that waits for its batch.
func (l *offers) topUp(now time.Duration) {
	if p := l.post; p.waiting == 1 && len(p.unsigned) > 0 {
		l.fill(now)
		l.flush(now)
	}
}

// fill moves as much of the waiting room as fits into the last packet.
func (l *offers) fill(now time.Duration) {
	p := l.post
	for t := l.next(); t != nil; t = l.next() {
		if t.pieces == 0 {
			t.takenAt = now // with its first piece, or the time that a large update takes to send would be hidden
		}
		rest := t.Record
		rest.Body = t.Body[t.packed:]
		taken, whole := p.last.Add(rest)
		if whole {
			l.took(t, taken)
			l.number(t)
			continue
		}
		if taken > 0 {
			l.took(t, taken)
			t.pieces++
		}
		break
	}
	p.unsigned[len(p.unsigned)-1] = p.last.Bytes()
}

// number gives the next number to an update whose last byte is packed.
func (l *offers) number(t *ticket) {
	p := l.post
	l.unqueue(t)
	p.head.updates++
	t.seq, t.Body = p.head.updates, nil
	l.indexer.Add(t.Publisher, t.Counter, (p.head.packets-1)/packet.BlockSize)
	p.awaited = p.awaited || t.awaited
	p.taken = append(p.taken, t)
}
