//go:build !android

package vfs

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// times is when a file was made and last written. Android is left out, since older versions of it kill a process that makes this call.
func (f *Folder) times(name string) (born, written time.Time, known bool) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, filepath.Join(f.path, name), 0, unix.STATX_BTIME|unix.STATX_MTIME, &stat)
	born, written = time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)), time.Unix(stat.Mtime.Sec, int64(stat.Mtime.Nsec))
	return born, written, err == nil && stat.Mask&unix.STATX_BTIME != 0
}

// Born implements Dated.
func (f *Folder) Born(name string) int64 {
	born, _, known := f.times(name)
	if !known {
		return 0
	}
	return born.UnixNano()
}

// WrittenAtAge implements Timed.
func (f *Folder) WrittenAtAge(name string) (time.Duration, bool) {
	born, written, known := f.times(name)
	if !known {
		return 0, false
	}
	return written.Sub(born), true
}
