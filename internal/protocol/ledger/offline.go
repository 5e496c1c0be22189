package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// These calls carry the stream between disks with no link. What they take in is checked as a
// neighbour's word would be.

// Proofs returns the signed statements that another node needs to trust these packets: the facts, and
// last the mark.
func (l *Ledger) Proofs() [][]byte {
	return append(slices.Clone(l.facts.all), slices.Clone(l.state.Mark))
}

// Adopt takes one of another node's Proofs, and ignores a false one. Let the disk finish between calls.
func (l *Ledger) Adopt(now time.Duration, proof []byte) {
	switch {
	case len(proof) > control.MaxMessage:
	case message.KindOf(proof) == message.KindMark:
		l.heardMark(now, &neighbour{}, proof)
	default:
		l.learn(now, nil, proof)
	}
}

// MarkedBlock returns the block that begins at start, as far as it is held in order, marked and signed.
func (l *Ledger) MarkedBlock(start uint64) (block [][]byte) {
	signed := 0
	for n := start; n < min(start+packet.BlockSize, l.mark.packets); n++ {
		raw := l.log.Read(n, nil)
		if raw == nil {
			break
		}
		if block = append(block, raw); packet.IsSigned(raw) {
			signed = len(block)
		}
	}
	return block[:signed]
}

// Seed takes another node's MarkedBlock. It returns how many of those packets are now held, and how
// many of them are new.
func (l *Ledger) Seed(now time.Duration, start uint64, block [][]byte) (held, added int) {
	end := min(start+uint64(len(block)), l.mark.packets)
	countHeld := func() (count int) {
		for n := start; n < end; n++ {
			if n < l.log.Trimmed() || l.log.Has(n) {
				count++
			}
		}
		return count
	}
	before := countHeld()
	if start < end && start >= l.log.Trimmed() {
		l.takeBlock(now, start, block[:end-start])
	}
	held = countHeld()
	l.deliver(now)
	if start%l.log.SegmentPackets() == 0 {
		l.shed(now)
	}
	return held, held - before
}

// Flush saves all that the node holds and knows. done hears first of the log and then of the rest.
func (l *Ledger) Flush(now time.Duration, done store.Done) {
	l.log.Sync(now, done)
	l.saveFacts()
	l.saveState(done)
}
