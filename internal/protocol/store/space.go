package store

import "tidecast/internal/base/vfs"

// fileSizes has the room that some segments' files take, by their first packets. A file with few packets may take as much as a full one.
type fileSizes map[uint64]int64

// note records a file's size, or that it is gone if file is nil.
func (sizes *fileSizes) note(segment Span, file vfs.File) {
	if *sizes == nil {
		*sizes = fileSizes{}
	}
	if (*sizes)[segment.From] = 0; file != nil {
		(*sizes)[segment.From] = vfs.Allocated(file)
	}
}

// space is how much of its disk the log has, and could have.
type space struct {
	sizes fileSizes
	used  int64 // their sum

	usable, whole int64 // as last measured
	measureDue    bool
}

func (s *space) resize(changed fileSizes) {
	for first, size := range changed {
		s.used += size - s.sizes[first]
		if s.sizes[first] = size; size == 0 {
			delete(s.sizes, first)
		}
	}
}

// Space is the bytes that the log's segments take together with those that are free, and the size of the disk. The
// second is 0 if the disk has no limit. While a job is changing the files, the answer is from before that.
func (l *Log) Space() (usable, whole int64) {
	if l.measureDue = true; l.running == nil {
		l.measure()
	}
	return l.usable, l.whole
}

// Allocated is the room that the log's segments take on the disk.
func (l *Log) Allocated() int64 { return l.used }

// Bytes is the room that so many packets take.
func (l *Log) Bytes(packets uint64) int64 { return l.bytes(packets) }

func (l *Log) measure() {
	if disk, ok := l.files.folder.(vfs.Sized); ok && l.measureDue {
		l.usable, l.whole = disk.Space()
		l.usable, l.measureDue = l.usable+l.used, false
	}
}
