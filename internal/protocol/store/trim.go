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

// trimRest follows a trim that the disk refused.
const trimRest = 30 * time.Second

// trim is a segment on its way off the disk, with what the log is to believe again if the file stays.
type trim struct {
	segment      Span
	synced, lost Spans
	trimmed      uint64
	at, by       time.Duration // when it was asked for, and when its reason lapses
	// The job sets these.
	waited          time.Duration
	lapsed, refused bool
}

func (t trim) stays() bool { return t.lapsed || t.refused }

// floorAfter takes back what the last trims added to a floor, if their files have stayed. It goes back no further, or what did go would be fetched again.
func floorAfter(trims []trim, floor uint64) uint64 {
	for i := len(trims) - 1; i >= 0 && trims[i].stays(); i-- {
		floor = min(floor, trims[i].trimmed)
	}
	return floor
}

// TrimWait is how long the last trim waited for the disk.
func (l *Log) TrimWait() time.Duration { return l.trimWait }

// CanTrim reports whether a segment would go with the next job. Nothing waits longer to be deleted, since the reason for it may lapse.
func (l *Log) CanTrim(now time.Duration) bool { return l.tails == 0 && now >= l.trimAt }

// Trim deletes the segment of packet n to make room, or holds it again if the disk refuses, or does not get to it by a deadline.
// If it goes for good, Trimmed rises past it.
func (l *Log) Trim(now time.Duration, n uint64, forGood bool, by time.Duration) {
	segment := l.segment(n)
	l.trims = append(l.trims, trim{
		segment: segment, synced: l.synced.Clip(segment), lost: l.lost.Clip(segment), trimmed: l.trimmed, at: now, by: by,
	})
	if forGood {
		l.trimmed = max(l.trimmed, segment.To)
	} else {
		l.revision++
	}
	l.drop(segment)
	l.flushAt = now
	l.Wake(now)
}

// forgetTrims makes sure that no refusal brings back packets that have been withdrawn.
func (l *Log) forgetTrims(withdrawn Span) {
	forget := func(trims []trim) {
		for i := range trims {
			trims[i].synced.Remove(withdrawn)
			trims[i].lost.Remove(withdrawn)
		}
	}
	if forget(l.trims); l.running != nil {
		forget(l.running.trims)
	}
}

// untrim holds a segment again.
func (l *Log) untrim(t trim) {
	back := t.synced.Without(l.held)
	l.held, l.synced, l.shed = l.held.With(back), l.synced.With(back), l.shed.Without(back)
	l.lost, l.doubtful = l.lost.With(t.lost), l.doubtful.With(t.lost)
	l.revision++
}

// cancelTrims holds again the segments that no job has begun to delete, since none is to run for some time.
func (l *Log) cancelTrims() {
	for _, t := range l.trims {
		l.untrim(t)
		l.trimmed = min(l.trimmed, t.trimmed)
	}
	l.trims = nil
}

// endTrims follows a job.
func (l *Log) endTrims(now time.Duration, trims []trim) {
	for _, t := range trims {
		if l.trimWait = t.waited; t.stays() {
			l.untrim(t)
			l.cancelTrims()
		}
		if t.refused {
			l.trimAt = now + trimRest
		}
	}
	l.trimmed = floorAfter(trims, l.trimmed)
}

// Trimmed is the packet below which history may be absent on purpose. It outlives a restart.
func (l *Log) Trimmed() uint64 { return l.trimmed }

// Untrim wants back all that was trimmed from the segment of packet n on.
func (l *Log) Untrim(n uint64) {
	l.trimmed = min(l.trimmed, l.segment(n).From)
	l.revision++
}
