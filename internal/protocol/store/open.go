package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"tidecast/internal/base/vfs"
)

const (
	// defaultSegmentPackets balances the files that Open lists against the slots that it reads.
	defaultSegmentPackets = 16384
	// syncTries is how often Open tries a sync before it gives up on what that would have covered.
	syncTries = 3
)

// Config is what a log needs.
type Config struct {
	FS   vfs.FS
	Disk Runner
	Site [16]byte
	// MaxPacket is the longest packet in bytes. A folder keeps the one it was made with.
	MaxPacket int
	// SegmentPackets is the range of a new log's files: a multiple of 64, or 0 for the default.
	SegmentPackets uint64
	// Mend has a packet with one flipped bit read as it was written. It is for a log that may be the only
	// copy. Any other has such a packet fetched afresh.
	Mend bool
}

// Open reads a folder's log, or starts one. All that it finds is synced. A torn or damaged slot is
// a hole like any other. A full or read-only disk opens, with Err set.
func Open(now time.Duration, config Config) (*Log, error) {
	w, err := openWriter(config)
	if err != nil {
		return nil, err
	}
	l := &Log{
		layout: w.layout, writer: w, disk: config.Disk, trimmed: w.trimmed,
		files:   openFiles{layout: w.layout, folder: config.FS},
		memory:  memory{slotSize: w.slotSize()},
		flushAt: never,
	}
	if err := l.survey(config.FS); err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	l.scrub.begin(now, l.End())
	// A folder that is only being read may keep an older format. The first job that writes raises it, or fails.
	if err := l.writer.writeHeader(w.trimmed); w.needsHeader {
		l.err = cmp.Or(l.err, err)
	}
	if l.err != nil {
		l.failed(now, l.err)
	}
	return l, nil
}

// openWriter reads the folder's header, or plans one.
func openWriter(config Config) (w writer, err error) {
	w = writer{folder: config.FS, headerFile: headerFile(config.FS)}
	var h header
	w.layout, h, err = readHeader(w.headerFile)
	w.trimmed, w.format = h.Trimmed, h.Format
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged):
		// Slots prove their own site and number, so nothing wrong can be read without a header.
		w.layout, err = newLayout(config.Site, config.MaxPacket, cmp.Or(config.SegmentPackets, defaultSegmentPackets))
		w.needsHeader = true
	case err != nil:
	case w.site != config.Site:
		err = fmt.Errorf("%w (%x, not %x): use that site's credentials, or an empty folder", ErrOtherSite, w.site, config.Site)
	case w.maxPacket != config.MaxPacket:
		err = fmt.Errorf("the folder's log is for packets of %d bytes, not %d", w.maxPacket, config.MaxPacket)
	}
	w.mends = config.Mend
	return w, err
}

// survey finds what the segments hold. A killed process may have left writes in the page cache, so
// whatever is read is synced first.
func (l *Log) survey(folder vfs.FS) error {
	segments, err := l.segments(folder)
	if err != nil || len(segments) == 0 {
		return err
	}
	if err := unlessReadOnly(persist(folder.SyncDir)); err != nil {
		return err
	}
	for _, segment := range segments {
		err := withFile(folder, l.name(segment.From), false, func(file vfs.File) error {
			found, err := l.surveySegment(file, segment)
			for _, s := range found {
				l.held.Add(s)
				l.synced.Add(s)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) surveySegment(file vfs.File, segment Span) (Spans, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size == l.sealedSize() {
		return Spans{segment}, nil
	}
	if err := persist(file.Sync); unlessReadOnly(err) != nil {
		return nil, err
	} else if err != nil {
		l.err = err
		l.unproven.Add(segment)
	}
	found := l.intact(file, segment.overlap(Span{0, segment.From + uint64(size/l.bytes(1))}))
	if found.Covers(segment) {
		_ = l.seal(file) // without it, the next start only reads this file again
	}
	return found, nil
}

func persist(sync func() error) (err error) {
	for range syncTries {
		if err = sync(); err == nil {
			break
		}
	}
	return err
}

// unlessReadOnly lets a node start on a disk that has become read-only, and so cannot be synced.
func unlessReadOnly(err error) error {
	if errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}
