//go:build !android

package vfs

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Born implements Dated. Android is left out, since older versions of it kill a process that makes this call.
func (f *Folder) Born(name string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, filepath.Join(f.path, name), 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()
}
