package doze

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// loweringWakes reports whether the kernel wakes a reader for the bytes that it has, when their mark is lowered. Linux has since 4.18.
var loweringWakes = sync.OnceValue(func() bool {
	var system unix.Utsname
	var major, minor int
	if unix.Uname(&system) == nil {
		_, _ = fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor) // an odd name counts as old
	}
	return major > 4 || major == 4 && minor >= 18
})
