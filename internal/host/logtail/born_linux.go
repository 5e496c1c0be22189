//go:build !android

package logtail

import (
	"os"

	"golang.org/x/sys/unix"
)

// bornAt is 0 if the file system does not say.
func bornAt(file *os.File) (unixNanos int64) {
	var info unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return info.Btime.Sec*1e9 + int64(info.Btime.Nsec)
}
