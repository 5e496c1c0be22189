//go:build !portable

package alarm

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timerfd that the runtime's poller watches. Set is called by one goroutine at a time.
type Alarm struct {
	file    *os.File
	raw     syscall.RawConn
	setting unix.ItimerSpec
	apply   func(fd uintptr)
}

// New returns an alarm that is not set.
func New() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm")}
	if a.raw, err = a.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	a.apply = func(fd uintptr) {
		// Raw, so as not to wake the runtime's monitor thread. A valid setting cannot fail.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&a.setting)), 0, 0, 0)
	}
	return a, nil
}

// Set replaces the time until the alarm rings.
func (a *Alarm) Set(wait time.Duration) {
	a.setting.Value = unix.NsecToTimespec(int64(max(wait, 1))) // zero would disarm it
	_ = a.raw.Control(a.apply)                                 // fails only once closed
}

// Serve calls ring at once and then at each expiry, until Close.
func (a *Alarm) Serve(ring func()) {
	// The poller reports each expiry as an edge, so the count of them need never be read.
	_ = a.raw.Read(func(uintptr) bool { ring(); return false })
}

// Close ends Serve. It must not be called from ring, nor while holding what ring waits for.
func (a *Alarm) Close() error { return a.file.Close() }
