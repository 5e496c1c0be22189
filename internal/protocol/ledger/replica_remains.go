package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/backlog"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// A block's remains travel as a whole block. The post's message.Remains is in the place of the first packet that it
// lacks, and a filler in that of any other.

const filler = 0

func (l *replica) isRemains(term TermID) bool {
	return l.term != nil && term == backlog.RemainsOf(l.term.Term)
}

// maySignAgain reports that the key of the node's term made all of a block. Any other could be a thief's, rewriting history.
func (l *replica) maySignAgain(start uint64) bool {
	for n := start; n < start+packet.BlockSize; n++ {
		if !l.keys.PostKey(l.term.AtPacket(n).ID()).Equal(l.keys.PostKey(l.term.Term)) {
			return false
		}
	}
	return true
}

// hasRemains reports that this node is the post, and has some but not all of what is accepted of a block.
func (l *replica) hasRemains(start uint64) bool {
	end := max(start, min(start+packet.BlockSize, l.mark.packets))
	held := l.log.CountWithin(start, end)
	return l.role() == leader && 0 < held && held < end-start
}

// heldRemains lists those blocks.
func (l *replica) heldRemains() stretch.Set {
	var all []stretch.Stretch
	for from, to := range l.log.Runs {
		for _, start := range []uint64{packet.BlockStart(from), packet.BlockStart(to - 1)} {
			if l.hasRemains(start) {
				all = append(all, stretch.Stretch{Branch: backlog.RemainsOf(l.term.Term), From: start, To: start + packet.BlockSize})
			}
		}
	}
	return stretch.Join(all)
}

// readRemains appends what travels in the place of packet n, or returns nil.
func (l *replica) readRemains(n uint64, into []byte) []byte {
	start := packet.BlockStart(n)
	if !l.hasRemains(start) {
		return nil
	}
	if n < l.mark.packets {
		if raw := l.log.Read(n, into); raw != nil {
			return raw
		}
	}
	if n > l.mark.packets || l.log.CountWithin(start, n) < n-start {
		return append(into, filler)
	}
	var block fetch.Block
	for n := start; n < min(start+packet.BlockSize, l.mark.packets); n++ {
		block[n-start] = l.log.Read(n, nil)
	}
	return append(into, l.keys.SignAsPost(l.term.Term, l.describeRemains(start, &block), nil)...)
}

func (l *replica) describeRemains(start uint64, block *fetch.Block) message.Remains {
	remains, hash := message.Remains{Term: l.term.Term, Start: start}, sha256.New()
	for i, raw := range block {
		if raw != nil {
			remains.Packets |= 1 << i
			hash.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(raw))), raw...))
		}
	}
	remains.Sum = [sha256.Size]byte(hash.Sum(nil))
	return remains
}

// takeRemains has them fetched again if they are not as signed, which may only mean that the post's block has changed meanwhile.
func (l *replica) takeRemains(start uint64, block *fetch.Block) fetch.Verdict {
	if slices.ContainsFunc(block[:], func(raw []byte) bool { return raw == nil }) {
		return fetch.Incomplete
	}
	for _, raw := range block {
		signed, _, ok := message.Decode[message.Remains](raw)
		if !ok || signed.Start != start {
			continue
		}
		var kept fetch.Block
		for i := range kept {
			if signed.Packets>>i&1 != 0 {
				kept[i] = block[i]
			}
		}
		if signed == l.describeRemains(start, &kept) && l.keys.SignedByPost(signed.Term, raw) {
			return l.keepRemains(start, &kept)
		}
	}
	return fetch.Forged
}

// keepRemains takes the post's word for its own packets. Those of another key must be proved by that key's signatures.
func (l *replica) keepRemains(start uint64, kept *fetch.Block) fetch.Verdict {
	if carrier := backlog.RemainsOf(l.term.Term); !l.maySignAgain(start) {
		if kept, _ = l.verifyEach(l.term.Term, carrier, start, kept); l.history.seeker.Awaits(carrier, start) {
			return fetch.Incomplete
		}
	}
	l.history.backlog.TakeRemains(start, kept[:])
	return fetch.Taken
}
