package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/courier"
)

// courierLog is the ledger as its courier sees it.
type courierLog struct{ *replica }

func (l courierLog) Held(from uint64) (first, end uint64) { return l.log.Run(from) }

func (l courierLog) Read(n uint64, into []byte) []byte { return l.Packet(n, into) }

func (l courierLog) Wanted(from uint64) uint64 {
	if n := l.lackedOfOld(from); n != courier.None {
		return n
	}
	if n := l.log.Missing(from); n < l.history.passed {
		return n
	}
	return courier.None
}

func (l courierLog) Take(now time.Duration, start uint64, block *courier.Block) bool {
	genuine := l.takeBlock(now, start, block)
	l.progressed(now)
	return genuine
}

// lackedOfOld is the first packet, from there up to Trimmed, that is missing from a segment which the
// node keeps: one that it holds any of, or one of its share.
func (l *replica) lackedOfOld(from uint64) uint64 {
	size, share := l.log.SegmentPackets(), l.history.plan.Share()
	if l.history.crowded {
		share = nil
	}
	for from < l.log.Trimmed() {
		first, end := l.log.Run(from)
		if first == from && end > first {
			from = end
			continue
		}
		if first == end {
			first = l.log.Trimmed()
		}
		// The gap is from from up to first.
		at, _ := slices.BinarySearch(share, uint32(from/size))
		before, beforeEnd := l.log.Run(from - from%size)
		lacked := first - first%size
		if before < beforeEnd && before < from {
			lacked = from
		} else if at < len(share) {
			lacked = min(lacked, uint64(share[at])*size)
		}
		if lacked = max(lacked, from); lacked < min(first, l.log.Trimmed()) {
			return lacked
		}
		from = first
	}
	return courier.None
}

// lacking counts the packets behind the live run that the node wants and does not hold.
func (l *replica) lacking() (packets uint64) {
	wanted, size := courierLog{l}.Wanted, l.log.SegmentPackets()
	for n := wanted(0); n != courier.None; {
		end := min(n-n%size+size, max(l.history.passed, l.log.Trimmed()))
		if held, ok := l.log.NextHeld(n); ok {
			end = min(end, held)
		}
		packets, n = packets+end-n, wanted(end)
	}
	return packets
}

// takeBlock puts in the log as much of a block as the newest signature vouches for. The packets may be
// nil where the log has them. It reports false for a forgery.
func (l *replica) takeBlock(now time.Duration, start uint64, packets *courier.Block) bool {
	var block [][]byte
	for i, raw := range packets {
		if own := l.log.Read(start+uint64(i), nil); own != nil {
			raw = own
		} else if raw == nil {
			break
		}
		block = append(block, raw)
	}
	good := l.verified(l.term.Term, start, block)
	for i, raw := range good {
		l.log.Put(now, start+uint64(i), raw)
	}
	l.noteGrowth(now, uint64(len(good)))
	rest := block[len(good):]
	if slices.ContainsFunc(rest, packet.IsSigned) || len(rest) > 0 && len(block) == packet.BlockSize {
		l.intake.forged++
		return false
	}
	return true
}
