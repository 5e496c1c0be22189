package logtail

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"tidecast/internal/base/vfs"
)

// stillWritten is how many of the newest files a logger or its rotation is likely to touch.
const stillWritten = 4

var errLeft = errors.New("the file has left its folder")

// handle reaches one file, whatever it is renamed. While it holds it, that can be read though it is deleted, and no new file can get
// its inode. A log may have more files than a program may open, so one that is not held is opened for each use.
type handle struct {
	held *os.File
	path string      // where it was last seen
	info fs.FileInfo // as of the last sample
	id   FileID
}

func openHandle(path string) (handle, error) {
	file, err := os.Open(path)
	if err != nil {
		return handle{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return handle{}, errors.Join(err, file.Close())
	}
	return handle{held: file, path: path, info: info, id: FileID{inodeOf(info), vfs.BornAt(file)}}, nil
}

// release leaves the handle usable.
func (h *handle) release() {
	if h.held != nil {
		_ = h.held.Close() // it was only read
		h.held = nil
	}
}

// hold also finds a file that rotation has renamed since the last listing.
func (h *handle) hold() error {
	if h.held != nil {
		return nil
	} else if err := h.holdAt(h.path); !errors.Is(err, errLeft) {
		return err
	}
	folder := filepath.Dir(h.path)
	names, _ := os.ReadDir(folder) // the listing tells of a failure
	for _, name := range names {
		if info, err := name.Info(); err == nil && os.SameFile(info, h.info) {
			return h.holdAt(filepath.Join(folder, name.Name()))
		}
	}
	return errLeft
}

// holdAt takes no new file that has got the inode. With no time of birth, any change may be that.
func (h *handle) holdAt(path string) error {
	found, err := openHandle(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return errLeft
	case err != nil:
		return err
	case found.id != h.id || !os.SameFile(found.info, h.info) || h.id.Born == 0 && !isUnchanged(found.info, h.info):
		found.release()
		return errLeft
	}
	h.held, h.path = found.held, path
	return nil
}

// use holds the file for as long as do takes.
func (h *handle) use(do func() error) error {
	if h.held == nil {
		if err := h.hold(); err != nil {
			return err
		}
		defer h.release()
	}
	return do()
}

// isListedAs notes where the file now is, if it is that entry.
func (h *handle) isListedAs(e entry) bool {
	if !os.SameFile(h.info, e.info) {
		return false
	}
	h.path = e.path
	return h.use(func() error { return nil }) == nil
}

func (h *handle) stat() (info fs.FileInfo, err error) {
	err = h.use(func() error { info, err = h.held.Stat(); return err })
	return info, err
}

// ReadAt gives the bytes as they are stored.
func (h *handle) ReadAt(into []byte, offset int64) (n int, err error) {
	err = h.use(func() error { n, err = h.held.ReadAt(into, offset); return err })
	return n, err
}

// mostHeld leaves half of the files that the program may open to the rest of it.
func mostHeld() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for a wrong argument
	return int(min(limit.Cur/2, math.MaxInt32))
}

// spareRoom is how many more files the log may hold.
func (l *Log) spareRoom() int {
	room := l.mostHeld
	for _, f := range l.files {
		if f.source != nil && f.source.held != nil {
			room--
		}
	}
	return room
}

// shareRoom holds the files that have most to lose by being deleted: the newest, and then those with unsettled lines, from the oldest on.
// One that is missing already stays held, since it could not be opened again.
func (l *Log) shareRoom() {
	if len(l.files) <= l.mostHeld && !slices.ContainsFunc(l.files, func(f *file) bool { return f.source != nil && f.source.held == nil }) {
		return
	}
	var needed, unsettled, settled []*source
	for i, f := range l.files {
		switch {
		case f.source == nil:
		case f.Live || f.Gone && f.source.held != nil || i >= len(l.files)-stillWritten:
			needed = append(needed, f.source)
		case !f.Copy && f.hasLinesAfter(f.settled.Load()):
			unsettled = append(unsettled, f.source)
		default:
			settled = append(settled, f.source)
		}
	}
	slices.Reverse(settled)
	all := slices.Concat(needed, unsettled, settled)
	room := min(max(l.mostHeld, len(needed)), len(all))
	for _, s := range all[room:] {
		s.release()
	}
	for _, s := range all[:room] {
		_ = s.hold() // its next use tells of a failure
	}
}
