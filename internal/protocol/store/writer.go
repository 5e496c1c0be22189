package store

import (
	"bytes"
	"errors"
	"io/fs"

	"tidecast/internal/base/vfs"
)

// batch is the work of one job.
type batch struct {
	trimmed  uint64
	erase    Spans
	unproven Spans // segments to sync as they are
	refusal  error // is the result, if there are packets to write
	packets  Spans
	slots    []byte // those packets' slots, end to end
	complete Spans  // segments that this fills
	awaited  bool   // somebody waited for it as it began

	// Only the loop uses these.
	partial bool // some dirty packets were left out
	waiting []Done
	freeing int64
}

// writer does the log's writing, away from the loop.
type writer struct {
	layout
	folder      vfs.FS
	headerFile  *valueFile
	needsHeader bool
	format      uint32 // as the header has it
	trimmed     uint64 // likewise
	dirUnsynced bool   // a file was made or removed since the last SyncDir that worked
}

func (w *writer) commit(b *batch) error {
	// The floor is saved before the files below it go, or a restart would fetch them again. They go
	// even if that fails, since a new header may need their space.
	if err := errors.Join(w.writeHeader(b.trimmed), w.eraseAll(b.erase)); err != nil {
		return err
	}
	if err := w.syncAll(b.unproven); err != nil {
		return err
	}
	if b.refusal != nil && len(b.packets) > 0 {
		return b.refusal
	}
	rest := b.slots
	for next := b.packets.next(0); !next.empty(); {
		segment := w.segment(next.From)
		err := w.withSegment(segment, func(file vfs.File) error {
			for ; !next.overlap(segment).empty(); next = b.packets.next(min(next.To, segment.To)) {
				size := w.bytes(min(next.To, segment.To) - next.From)
				w.reserve(file, w.offset(next.From), size)
				if _, err := file.WriteAt(rest[:size], w.offset(next.From)); err != nil {
					return err
				}
				rest = rest[size:]
			}
			if err := file.Sync(); err != nil || !b.complete.Covers(segment) {
				return err
			}
			return w.seal(file)
		})
		if err == nil {
			err = w.prepareNext(b, segment)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) syncAll(segments Spans) error {
	for s := segments.next(0); !s.empty(); s = segments.next(w.segment(s.From).To) {
		if err := withFile(w.folder, w.name(s.From), false, vfs.File.Sync); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(segments) == 0 {
		return nil
	}
	return w.folder.SyncDir()
}

func (w *writer) writeHeader(trimmed uint64) error {
	if !w.needsHeader && w.format == Format && trimmed == w.trimmed {
		return nil
	}
	err := w.headerFile.save(w.header(trimmed))
	w.needsHeader, w.format, w.trimmed = err != nil, Format, trimmed
	return err
}

// withSegment opens a segment's file, which it first makes durably if there is none.
func (w *writer) withSegment(segment Span, use func(vfs.File) error) error {
	name := w.name(segment.From)
	useDurably := func(file vfs.File) error {
		if err := w.syncDir(); err != nil {
			return err
		}
		return use(file)
	}
	err := withFile(w.folder, name, false, useDurably)
	if errors.Is(err, fs.ErrNotExist) {
		w.dirUnsynced = true
		return withFile(w.folder, name, true, useDurably)
	}
	return err
}

func (w *writer) syncDir() error {
	if !w.dirUnsynced {
		return nil
	}
	err := w.folder.SyncDir()
	w.dirUnsynced = err != nil
	return err
}

// seal marks a segment whose every slot has been synced. It needs no sync of its own: without it, the
// next start only reads the file.
func (y *layout) seal(file vfs.File) error { return file.Truncate(y.sealedSize()) }

// eraseAll goes by the files, not by what the log holds: a failed job may have left good slots.
func (w *writer) eraseAll(ranges Spans) error {
	if len(ranges) == 0 {
		return nil
	}
	segments, err := w.segments(w.folder)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if ranges.Covers(segment) {
			w.dirUnsynced = true
			err = removeFile(w.folder, w.name(segment.From))
		} else if !ranges.next(segment.From).overlap(segment).empty() {
			err = withFile(w.folder, w.name(segment.From), false, func(file vfs.File) error {
				return w.eraseWithin(file, segment, ranges)
			})
		}
		if err != nil {
			return err
		}
	}
	return w.syncDir()
}

func (w *writer) eraseWithin(file vfs.File, segment Span, ranges Spans) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	if size == w.sealedSize() {
		// The seal goes first, or a power cut could leave it on a segment with holes.
		size--
		if err := errors.Join(file.Truncate(size), file.Sync()); err != nil {
			return err
		}
	}
	for s := ranges.next(segment.From).overlap(segment); !s.empty() && w.offset(s.From) < size; s = ranges.next(s.To).overlap(segment) {
		if w.bytes(s.To-segment.From) >= size {
			err = file.Truncate(w.offset(s.From))
		} else {
			err = w.blank(file, s)
		}
		if err != nil {
			return err
		}
	}
	return file.Sync()
}

// blank zeroes the slots that hold anything. Holes are left alone, so it needs no new space.
func (w *writer) blank(file vfs.File, within Span) error {
	zeros := make([]byte, w.slotSize())
	return w.scan(file, within, func(n uint64, slot []byte) error {
		if bytes.Equal(slot, zeros) {
			return nil
		}
		_, err := file.WriteAt(zeros[:len(bytes.TrimRight(slot, "\x00"))], w.offset(n))
		return err
	})
}
