package ledger

import (
	"bytes"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/store"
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

// index returns the indexer of a node that may become the post.
func (l *offers) index() *repeat.Indexer {
	if l.indexer == nil {
		l.indexer = repeat.NewIndexer(repeat.Node{Folder: l.folder, Disk: l.disk, Log: l.log, Packet: l.ownPacket, Unreleased: l.unreleased})
	}
	l.indexer.Enter(l.term, &l.facts.terms)
	return l.indexer
}

func (l *offers) unreleased() (packets store.Span, leads bool) {
	if l.post == nil {
		return packets, false
	}
	return store.Span{From: l.post.released, To: l.post.head.packets}, true
}

// noteReleased lets the batch's own round have the disk before the index does.
func (l *offers) noteReleased(now time.Duration, from, to uint64) {
	l.index().Released(now, now+roundPatience, from, to)
}

// followLog indexes what a spare has gained, so that its term need not wait for that, and what a post has mended.
func (l *offers) followLog(now time.Duration) {
	if l.me.IsPost() && l.term != nil && !l.closed {
		l.index().CatchUp(now, min(l.mark.packets, l.log.End()))
	}
}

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
	x, mending := l.index(), func() bool { return l.history.backlog.Refilling(0) || l.frontier() < written }
	if !x.ReadUpTo(now, written) || x.AwaitsHoles(mending) {
		return 0, unindexed
	}
	blocks, inHole, ok := x.Search(now, publisher, counter, since, make([]uint64, 0, 4))
	if !ok {
		return 0, unindexed
	}
	if s = absent; inHole {
		s = unreadable
	}
	for _, block := range blocks {
		// Retries come in order, so the search goes round the block from where the last one ended.
		for i := range uint64(packet.BlockSize) {
			n := block*packet.BlockSize + (l.lastFound+i)%packet.BlockSize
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
					l.lastFound = n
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
