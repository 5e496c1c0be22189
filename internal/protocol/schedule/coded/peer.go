package coded

import (
	"time"

	"tidecast/internal/protocol/schedule/mix"
)

// queue is the virtual queue of one link and one block in the peer's window.
type queue struct {
	theirs, credit uint8 // as last reported
	flying         uint8 // symbols sent that the report does not cover
	mine           uint8
	novel          int16  // dimensions gained elsewhere and not yet covered by a symbol on this link
	fresh          uint64 // those of them that are plain packets
	// quota is the rank that the symbols sent so far stand for, and paced the same less repairs.
	quota, paced float32
	started      bool
	repairing    bool
	closing      bool          // a narrow link has brought the last of its quota, so this one may send its own last
	movedAt      time.Duration // when a paced symbol last left, or the peer last gained
}

// useful reports that the peer may still lack something that this node holds of the block.
func (q *queue) useful() bool {
	theirs := q.theirs + q.flying
	return theirs < mix.Size && q.mine > 0 && (q.mine > theirs || q.novel > 0)
}

// window is a peer's lane.
type window struct {
	start, base, width uint64
	reported           uint64 // blocks from base whose ranks were in the last report
	queues             [windowBlocks]queue
}

func (w *window) queue(index uint64) *queue { return &w.queues[index%windowBlocks] }

// peerState is what a neighbour last reported, and this node's queues towards it.
type peerState struct {
	windows [2]window
	inflow  float64 // what all its links could bring it
	eager   bool    // it wants data on this link
	sole    bool    // and on no other
	roomy   bool    // its link to this node has room for the whole stream
	starved bool    // no neighbour gives it the block that it needs next
	idle    bool    // nothing was found to send, and nothing has changed since
}

// queue finds a block's queue, or nil if the peer is not taking that block.
func (p *peerState) queue(index uint64) *queue {
	for i := range p.windows {
		if w := &p.windows[i]; index-w.base < w.width {
			return w.queue(index)
		}
	}
	return nil
}

// rank is what the peer is known to hold of a block.
func (p *peerState) rank(index uint64) uint8 {
	for i := range p.windows {
		switch w := &p.windows[i]; {
		case index-w.base < w.width:
			return w.queue(index).theirs
		case index >= w.start && index < w.base:
			return mix.Size
		}
	}
	return 0
}

// heardBack notes that the peer sent what this node had, so that one dimension need not go the other way.
func (p *peerState) heardBack(index uint64, which int) {
	q := p.queue(index)
	if q == nil {
		return
	}
	if which != mix.NotPlain {
		if q.fresh>>which&1 == 0 {
			return
		}
		q.fresh &^= 1 << which
	}
	q.novel = max(q.novel-1, 0)
}

// adopt queues the packets from one number up to another, where they are new to a queue.
func (p *peerState) adopt(from, to uint64) {
	p.idle = false
	for i := range p.windows {
		w := &p.windows[i]
		for index := max(w.base, from/mix.Size); index < w.base+w.width && index*mix.Size < to; index++ {
			q, held := w.queue(index), uint8(min(to-index*mix.Size, mix.Size))
			if held <= q.mine {
				continue
			}
			if p.eager {
				q.fresh |= firstBits(held) &^ firstBits(q.mine)
			}
			q.novel, q.mine = q.novel+int16(held-q.mine), held
		}
	}
}

// resume queues, as plain packets, what a peer that has just invited this link most likely lacks: the
// newest. Mixtures would fill the same gap, but could not be read until the end of the block.
func (p *peerState) resume() {
	w := &p.windows[0]
	if w.width == 0 || w.queue(w.base+2).mine > 0 {
		return // it is far enough behind to need all its links at once
	}
	for index := w.base; index < w.base+2; index++ {
		q := w.queue(index)
		q.fresh = firstBits(q.mine) &^ firstBits(q.theirs)
	}
}

func firstBits(count uint8) uint64 { return 1<<count - 1 }
