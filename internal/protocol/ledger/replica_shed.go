package ledger

import (
	"errors"
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/keep"
)

const (
	// A tablet leaves a tenth of its disk free, or mostReserve if that is less.
	mostReserve = 4_000_000_000
	// shedGap is how often a growing log is measured against its disk, which others may be filling.
	shedGap = 2 * time.Second
)

var errLastCopy = errors.New("there is no room, and this tablet keeps old updates that no other disk in reach is known to have")

type shedding struct {
	plan   *keep.Keeper
	quota  int64
	grown  uint64 // packets taken since the disk was last measured
	shedAt time.Duration
}

// room is how many segments the node may keep.
func (l *replica) room() uint32 {
	if l.me.IsPost() {
		return keep.Unlimited
	}
	bytes := int64(math.MaxInt64)
	if usable, size := l.log.Space(); size > 0 {
		bytes = usable - min(size/10, mostReserve)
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
		l.log.Untrim(0)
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

// shed answers the roll, and trims the log to its room as far as other disks have copies.
func (l *replica) shed(now time.Duration) {
	h, size := &l.history, l.log.SegmentPackets()
	room, held, end := l.reviewRoom(), l.log.Segments(), max(l.log.End(), l.mark.packets, 1)
	self := keep.Self{Epoch: l.Epoch(), Room: room, Head: uint32((end - 1) / size), Held: l.verifiable(l.log.SyncedRuns)}
	if h.shedAt, h.grown = h.plan.Review(now, self, l.keys.Revoked), 0; h.shedAt != control.Never {
		h.shedAt = min(h.shedAt, now+shedGap)
	}

	frontier := l.frontier()
	excess := len(held) - int(room)
	if !l.log.CanTrim(now) {
		excess, h.shedAt = 0, min(h.shedAt, now+shedGap)
	}
	surplus, waiting, stuck := h.plan.Shed(now, held, excess, uint32(min(frontier, l.mark.packets)/size), uint32(l.mark.packets/size))
	for _, segment := range surplus {
		start := uint64(segment) * size
		h.backlog.Shedding(start, start+size)
		l.log.Trim(now, start, start < frontier)
	}
	if waiting {
		h.shedAt = min(h.shedAt, now+shedGap/20)
	}
	if l.log.Refuse(nil); stuck {
		l.log.Refuse(errLastCopy)
	}
	h.fetcher.Review() // the share may have changed
}

func (l *replica) newKeeper() *keep.Keeper {
	return keep.New(l.me.ID, l.log.SegmentPackets(), func(subject uint64, raw []byte) { l.tellOthers(nil, subject, raw, control.Soon) })
}

func (l *replica) heardOfKeeping(now time.Duration, from *neighbour, raw []byte) {
	if l.history.plan.Hear(now, raw, func(subject uint64) { l.tellOthers(from, subject, raw, control.Soon) }) {
		l.history.shedAt = min(l.history.shedAt, now+shedGap/100)
	}
}
