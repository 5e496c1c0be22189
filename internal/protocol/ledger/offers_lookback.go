package ledger

import (
	"bytes"
	"time"

	"tidecast/internal/base/packet"
)

// standing is what the log says of an update, which is its publisher, its counter and its content.
// Where several apply, the highest stands.
type standing uint8

const (
	absent standing = iota
	// outdone: only a recovered update has that publisher and counter, with other content.
	outdone
	// unreadable: the update may lie in a hole.
	unreadable
	// different: this history took other content under that publisher and counter.
	different
	present
	// unindexed: the node cannot tell until it has read more of its log.
	unindexed
)

// findUpdate looks for an update in the log, and returns the number of the one that it has found.
// It is for nodes that may lead.
func (l *offers) findUpdate(now time.Duration, r packet.Record) (seq uint64, s standing) {
	// A stranded update can have come again only since its branch parted from this history.
	since := l.reachIn(l.term, r.Origin.Term, l.log.End())
	return l.searchLog(now, r.Publisher, r.Counter, since, func(n uint64, p packet.Packet, end packet.Piece) standing {
		if l.post != nil && n == l.post.head.packets-1 {
			l.post.packer.Close() // a packet must not grow once it has been expanded
		}
		switch found, _, whole := l.reading.Bodies.Update(l.ownBytes, n, p, end); {
		case !whole:
			return unreadable
		case bytes.Equal(found.Body, r.Body):
			return present
		case found.Recovered:
			return outdone
		}
		return different
	})
}

// findCounter is findUpdate for any content.
func (l *offers) findCounter(now time.Duration, publisher PublisherID, counter uint64) standing {
	_, s := l.searchLog(now, publisher, counter, 0, func(uint64, packet.Packet, packet.Piece) standing { return present })
	return s
}

// judge says what a record with the right publisher and counter, which ends in packet n, amounts to.
type judge func(n uint64, p packet.Packet, end packet.Piece) standing

// searchLog suspects the holes that it has never read only from packet since on.
func (l *offers) searchLog(now time.Duration, publisher PublisherID, counter, since uint64, judge judge) (seq uint64, s standing) {
	written, end := l.log.End(), l.log.End()
	if p := l.post; p != nil {
		written, end = p.released, p.head.packets
	}
	if !l.indexUpTo(now, written) || l.awaitsHoles(written) {
		return 0, unindexed
	}
	x := &l.indexer
	var reached uint64
	var err error
	x.blocks, err = x.Blocks(publisher, counter, x.blocks[:0])
	if gaps := x.covered.Gaps; err == nil && len(gaps) > 0 && gaps[len(gaps)-1].To > since {
		reached, err = x.BrokenAt(publisher)
	}
	if err != nil {
		l.indexFailed(now, err)
		return 0, unindexed
	}
	if s = absent; counter < reached {
		s = unreadable
	}
	for _, block := range x.blocks {
		// Retries come in order, so the search goes round the block from where the last one ended.
		for i := range uint64(packet.BlockSize) {
			n := block*packet.BlockSize + (x.lastFound+i)%packet.BlockSize
			if n >= end {
				continue
			}
			p, ok := l.ownPacket(n)
			if !ok {
				s = max(s, unreadable)
			}
			for number, found := range p.Ends() {
				if found.Counter != counter || found.Publisher != publisher {
					continue
				}
				if verdict := judge(n, p, found); verdict > s {
					seq, s = number, verdict
				}
				if s == present {
					x.lastFound = n
					return seq, s
				}
			}
		}
	}
	return seq, s
}

// ownPacket is parsed, for the packets that wait for their batch too.
func (l *offers) ownPacket(n uint64) (packet.Packet, bool) {
	if raw := l.unsignedPacket(n); raw != nil {
		p, err := packet.Parse(raw)
		return p, err == nil
	}
	return l.parsed(n)
}

// ownBytes is the log as a packet.Source, with the packets that wait for their batch.
func (l *offers) ownBytes(n uint64) []byte {
	if raw := l.unsignedPacket(n); raw != nil {
		return raw
	}
	return l.log.Read(n, nil)
}
