package store

import "time"

// SegmentPackets is the range of a file, which is the unit of trimming.
func (l *Log) SegmentPackets() uint64 { return l.segmentPackets }

// SegmentBytes is the size of a full file.
func (l *Log) SegmentBytes() int64 { return l.sealedSize() }

// Segments numbers the files that hold any packet, from 0 for the start of the stream.
func (l *Log) Segments() (held []uint32) {
	for n, ok := l.NextHeld(0); ok; n, ok = l.NextHeld(l.segment(n).To) {
		held = append(held, uint32(n/l.segmentPackets))
	}
	return held
}

// SyncedRuns yields each stretch of packets that is on the disk, in order.
func (l *Log) SyncedRuns(yield func(from, to uint64) bool) { l.synced.each(yield) }

// Trim deletes the segment of packet n to make room. If it goes for good, Trimmed rises past it.
func (l *Log) Trim(now time.Duration, n uint64, forGood bool) {
	segment := l.segment(n)
	l.freeing += l.bytes(l.synced.Within(segment))
	if forGood {
		l.trimmed = max(l.trimmed, segment.To)
	} else {
		l.revision++
	}
	l.drop(segment)
	l.erase.Add(segment)
	l.flushBy(now, now)
}

// Trimmed is the packet below which history may be absent on purpose. It outlives a restart.
func (l *Log) Trimmed() uint64 { return l.trimmed }

// Untrim wants back all that was trimmed from the segment of packet n on.
func (l *Log) Untrim(n uint64) {
	l.trimmed = min(l.trimmed, l.segment(n).From)
	l.revision++
}

// Freeing is the bytes of trimmed segments that the disk may still count as used.
func (l *Log) Freeing() int64 {
	if l.running != nil {
		return l.freeing + l.running.freeing
	}
	return l.freeing
}
