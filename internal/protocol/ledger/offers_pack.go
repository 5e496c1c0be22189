package ledger

import (
	"time"

	"tidecast/internal/base/packet"
)

// A packet takes about a millisecond to compress. So that the post's processor is never the limit, it compresses at most
// mostCompressed a second, and none while it makes more than any radios could carry.
const mostCompressed, fasterThanRadio = 500, 2000

// meter is a rate a second.
type meter struct {
	rate float64
	at   time.Duration
}

// add returns the rate over about the last span.
func (m *meter) add(now, span time.Duration, amount int) (rate float64) {
	m.rate, m.at = m.rate/(1+float64(now-m.at)/float64(span))+float64(amount)/span.Seconds(), now
	return m.rate
}

// Wanted is roughly how many packets the waiting offers would fill; 0 unless this is a post that may number.
func (l *offers) Wanted() int {
	if l.post == nil || l.post.blocked || l.post.waiting == 0 {
		return 0
	}
	return 1 + (l.post.waitingBytes-1)/l.post.packer.Holds()
}

// Admit takes waiting offers into at most that many packets, and returns how many it made.
// They are held, for the scheduler to send, once they are signed and synced. pace is admission's
// packets a second, from which the ledger sizes its waiting room and its Retry-After.
func (l *offers) Admit(now time.Duration, packets int, pace float64) int {
	p := l.post
	if p == nil {
		return 0
	}
	p.pace = max(pace, 1)
	if p.blocked || l.tooFarAhead(now) {
		return 0
	}
	if p.confirmed == p.head {
		p.movedAt = now
	}
	made := 0
	l.fill(now)
	for packets = min(packets, l.log.Room()-len(p.unsigned)); made < packets && p.waiting > 0; made++ {
		l.pack(now)
	}
	p.packetRate.add(now, time.Second, made)
	l.flush(now)
	return made
}

// pack makes one packet from the front of the waiting room.
func (l *offers) pack(now time.Duration) {
	p := l.post
	compressed := 0
	if p.packer.Compressed() {
		compressed = 1
	}
	p.mayCompress = p.compressedRate.add(now, time.Second/10, compressed) < mostCompressed && p.packetRate.rate < fasterThanRadio && !l.noCompression
	p.packer.Start(p.head.packets, p.head.updates)
	p.unsigned = append(p.unsigned, nil)
	p.head.packets, p.packedAt, p.startedAt = p.head.packets+1, now, now
	l.fill(now)
}

// topUp lets offers into the last packet, which admission has paid for, while that waits for its batch.
func (l *offers) topUp(now time.Duration) {
	if l.post.packer.Open() {
		l.fill(now)
		l.flush(now)
	}
}

// fill moves as much of the waiting room as fits into the last packet.
func (l *offers) fill(now time.Duration) {
	p := l.post
	if len(p.unsigned) == 0 {
		return
	}
	n := p.head.packets - 1
	for t := p.next(n); t != nil; t = p.next(n) {
		if t.packed == 0 {
			t.takenAt, t.firstPacket = now, n // with its first piece, or the time that a large update takes to send would be hidden
		}
		used := p.packer.Used()
		taken, whole := p.packer.Add(t.Record, t.packed, p.mayCompress)
		if whole || taken > 0 {
			p.took(t, taken, p.packer.Used()-used)
		}
		if !whole {
			break
		}
		l.number(t)
		p.dense = p.updateRate.add(now, time.Second, 1) >= busyFeed && p.packer.Holds() >= 2*l.capacity
	}
	last := &p.unsigned[len(p.unsigned)-1]
	*last = p.packer.Append((*last)[:0])
}

// number gives the next number to an update whose last byte is packed.
func (l *offers) number(t *ticket) {
	p := l.post
	p.unqueue(t)
	p.head.updates++
	t.seq, t.Body = p.head.updates, nil
	l.indexer.Add(t.Publisher, t.Counter, (p.head.packets-1)/packet.BlockSize)
	p.awaited = p.awaited || t.awaited || t.Urgent
	p.taken = append(p.taken, t)
}
