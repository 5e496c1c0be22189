package clock

import (
	"os"
	"strings"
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

func ThisMoment() Moment {
	var all unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &all)
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it no moment has an age
	return Moment{strings.TrimSpace(string(boot)), time.Duration(all.Nano())}
}
