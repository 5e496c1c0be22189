package store

import "tidecast/internal/base/vfs"

// reserveStep is how much room is set aside at a time ahead of a segment's small writes.
const reserveStep = 1 << 20

// reserve sets aside the next step of a segment's file, if a small write is the first to reach it.
func (y *layout) reserve(file vfs.File, offset, size int64) {
	if next := (offset + reserveStep - 1) / reserveStep * reserveStep; next < offset+size && size < reserveStep/8 {
		vfs.Reserve(file, next, min(reserveStep, y.sealedSize()-next))
	}
}

// prepareNext makes the next segment's file as a stream passes the middle of this one. On a slow
// disk, the folder's sync would otherwise hold up the batch that must already sync two files.
func (w *writer) prepareNext(b *batch, segment Span) error {
	small := b.packets.count(0) < w.segmentPackets/4 // a bulk write is in no hurry, and may be the last
	if b.awaited && small && b.packets.has(segment.From+w.segmentPackets/2) {
		return w.withSegment(w.segment(segment.To), func(file vfs.File) error {
			b.sizes.note(w.segment(segment.To), file)
			return nil
		})
	}
	return nil
}
