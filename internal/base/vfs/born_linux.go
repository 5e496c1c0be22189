//go:build !android

package vfs

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// times asks for a file's times. Android is left out, since older versions of it kill a process that makes this call.
func (f *Folder) times(name string) (stat unix.Statx_t, known bool) {
	err := unix.Statx(unix.AT_FDCWD, filepath.Join(f.path, name), 0, unix.STATX_BTIME|unix.STATX_MTIME|unix.STATX_CTIME, &stat)
	return stat, err == nil && stat.Mask&unix.STATX_BTIME != 0
}

func timeOf(stamp unix.StatxTimestamp) time.Time { return time.Unix(stamp.Sec, int64(stamp.Nsec)) }

// Born implements Dated.
func (f *Folder) Born(name string) int64 {
	stat, known := f.times(name)
	if !known {
		return f.generation(name)
	}
	return timeOf(stat.Btime).UnixNano()
}

// Ages implements Timed.
func (f *Folder) Ages(name string) (Ages, bool) {
	stat, known := f.times(name)
	born := timeOf(stat.Btime)
	return Ages{Written: timeOf(stat.Mtime).Sub(born), Changed: timeOf(stat.Ctime).Sub(born)}, known
}
