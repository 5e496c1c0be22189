package ledger

import (
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/courier"
	"tidecast/internal/protocol/ledger/keep"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// A tablet leaves a tenth of its disk free, or mostReserve if that is less.
	mostReserve = 4_000_000_000
	// shedGap is how often a growing log is measured against its disk, which others may be filling.
	shedGap = 2 * time.Second
)

type shedding struct {
	plan   *keep.Plan
	quota  int64
	grown  uint64 // packets taken since the disk was last measured
	shedAt time.Duration
	readAt time.Duration // when the hindmost reader was last seen to read
	// crowded says that what readers need next is taking room from the share, which would be shed as it came.
	crowded bool
}

// room is how many segments the node may keep.
func (l *replica) room() uint32 {
	if l.me.IsPost() {
		return keep.Unlimited
	}
	bytes := int64(math.MaxInt64)
	if disk, ok := l.folder.(vfs.Sized); ok {
		if free, size := disk.Space(); size > 0 {
			bytes = free + l.log.Stats().Bytes + l.log.Freeing() - min(size/10, mostReserve)
		}
	}
	if quota := l.history.quota; quota > 0 {
		bytes = min(bytes, quota)
	}
	return uint32(min(max(bytes/l.log.SegmentBytes(), keep.Recent), keep.Unlimited))
}

// reviewRoom returns room, and wants the trimmed history back if all of it now fits with some to spare.
func (l *replica) reviewRoom() uint32 {
	room := l.room()
	if segments := max(l.log.End(), l.mark.packets)/l.log.SegmentPackets() + 1; uint64(room) > segments+segments/4 && l.log.Trimmed() > 0 {
		l.log.Untrim()
	}
	return room
}

// noteGrowth plans the next look at the disk, which is at once after a good part of a segment.
func (l *replica) noteGrowth(now time.Duration, packets uint64) {
	h := &l.history
	h.shedAt = min(h.shedAt, now+shedGap)
	if h.grown += packets; h.grown >= l.log.SegmentPackets()/8 {
		h.shedAt = now
	}
}

// shed trims the log to its room, and tells the site how much that is once it matters.
func (l *replica) shed(now time.Duration) {
	h, size := &l.history, l.log.SegmentPackets()
	h.shedAt, h.grown = control.Never, 0
	room, held, end := l.reviewRoom(), l.log.Segments(), max(l.log.End(), l.mark.packets, 1)
	head := uint32((end - 1) / size)
	h.plan.Advance(head, l.Revoked)

	// A node that is still catching up would take over shares that it does not hold yet.
	awaited := min(h.courier.Awaited(l.log.Trimmed()), l.frontier())
	matters := len(h.plan.Keepers()) > 0 || 2*uint64(len(held)) > uint64(room)
	if h.plan.Listed() || matters && l.term != nil && awaited+size >= end {
		if own, news := h.plan.Say(room-keep.Recent, l.lackedOfShare()); news {
			l.tellOthers(nil, uint64(own.ID), message.Encode(own, nil), control.Soon)
			h.plan.Advance(head, l.Revoked)
		}
	}
	reader, reading := l.hindmostReader(now)
	needed, limit := min(awaited, l.mark.packets), uint64(courier.None)
	if len(held) >= int(room) {
		// On a full disk, history that came further ahead than this would be shed unread and fetched again.
		if awaited < h.passed {
			limit = awaited - awaited%size + size
		}
		if reading && reader+size < needed {
			needed, limit = reader+size, reader-reader%size+keep.Recent*size
		}
	}
	if limit != courier.None {
		h.shedAt = now + shedGap/10
	}
	h.crowded = needed < min(l.frontier(), l.mark.packets)
	for _, segment := range h.plan.Surplus(held, int(room), uint32(needed/size), uint32(min(awaited, l.mark.packets)/size)) {
		// What lies beyond the mark stays: the post may need this node's receipt for it, and the courier would not bring it back.
		if start := uint64(segment) * size; start+size <= l.mark.packets {
			l.log.Trim(now, start, start < awaited)
		}
	}
	h.courier.Limit(limit)
	h.courier.Wake(now)
}

// hindmostReader is the packet that the reader furthest behind is at, if one has read lately.
func (l *replica) hindmostReader(now time.Duration) (uint64, bool) {
	h, r := &l.history, &l.reading
	if r.hindmostMoved {
		h.readAt, r.hindmostMoved = now, false
	}
	return r.hindmost, now < h.readAt+shedGap && r.hindmost >= l.log.Trimmed()
}

// lackedOfShare counts the packets of the node's share that it does not hold.
func (l *replica) lackedOfShare() uint32 {
	size, lacked := l.log.SegmentPackets(), uint64(0)
	for _, segment := range l.history.plan.Share() {
		lacked += size - l.log.CountWithin(uint64(segment)*size, uint64(segment+1)*size)
	}
	return uint32(min(lacked, math.MaxUint32))
}

func (l *replica) heardKeeper(now time.Duration, from *neighbour, k message.Keeper) {
	if h := &l.history; !l.Revoked(k.ID) && h.plan.Hear(k) {
		l.tellOthers(from, uint64(k.ID), message.Encode(k, nil), control.Soon)
		h.shedAt = min(h.shedAt, now+shedGap/10)
	}
}
