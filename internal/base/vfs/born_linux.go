//go:build !android

package vfs

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// times asks for a file's times. Android is left out, since older versions of it kill a process that makes this call.
func times(at int, path string, flags int) (stat unix.Statx_t, known bool) {
	err := unix.Statx(at, path, flags, unix.STATX_BTIME|unix.STATX_MTIME|unix.STATX_CTIME, &stat)
	return stat, err == nil && stat.Mask&unix.STATX_BTIME != 0
}

func (f *Folder) times(name string) (unix.Statx_t, bool) {
	return times(unix.AT_FDCWD, filepath.Join(f.path, name), 0)
}

// BornAt is when an open file was made, in nanoseconds. It is 0 where the disk does not say.
func BornAt(file *os.File) int64 {
	if stat, known := times(int(file.Fd()), "", unix.AT_EMPTY_PATH); known {
		return timeOf(stat.Btime).UnixNano()
	}
	return 0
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
