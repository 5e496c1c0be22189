package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

func asleep() time.Duration {
	var awake, all unix.Timespec
	// Neither can fail on a kernel that Go supports.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &all)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake)
	return time.Duration(all.Nano() - awake.Nano())
}
