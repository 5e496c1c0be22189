package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stopLookGap is how often a wait for a pipe's reader looks for a signal.
	stopLookGap  = 50 * time.Millisecond
	firstLookGap = 20 * time.Microsecond
	longWait     = 10 * time.Second
)

// identifyPipe has the boot in the name, and a named pipe's time of birth, since a later one may get the same inode.
func identifyPipe(pipe *os.File) (name string, keepsAll bool) {
	var info unix.Statx_t
	var system unix.Statfs_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	err = errors.Join(err, unix.Statx(int(pipe.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &info), unix.Fstatfs(int(pipe.Fd()), &system))
	return fmt.Sprintf("%s.%x.%x.%x", bytes.TrimSpace(boot), info.Ino, info.Btime.Sec, info.Btime.Nsec), err == nil && system.Type == unix.PIPEFS_MAGIC
}

// makeRoom waits for what an earlier run has left, and sizes the pipe for one write. A write that fits never waits half way, where a kill could cut it.
// And in a pipe of one page, the kernel says when that has been read.
func (p *watchedPipe) makeRoom(length int) (fits bool, _ error) {
	if err := p.awaitRead(p.stop); err != nil {
		return true, err
	} else if p.isSocket {
		return length <= atomicWrite, nil
	}
	_, _ = unix.FcntlInt(p.file.Fd(), unix.F_SETPIPE_SZ, length) // the next call tells
	size, err := unix.FcntlInt(p.file.Fd(), unix.F_GETPIPE_SZ, 0)
	return size >= length, err
}

// awaitRead returns once the reader has emptied the pipe, or with context.Canceled at a stop.
func (p *watchedPipe) awaitRead(stop <-chan struct{}) error {
	defer time.AfterFunc(longWait, p.tellOfWait).Stop()
	for gap := time.Duration(0); ; {
		events, unread := p.poll(stopLookGap), p.unread()
		switch {
		case unread == 0 && (!p.isSocket || p.poll(0)&unix.POLLERR == 0): // a socket's reader that goes throws away what is left
			return nil
		case events&unix.POLLERR != 0:
			return &os.PathError{Op: "write", Path: p.file.Name(), Err: unix.EPIPE}
		case events != 0: // a larger pipe has room while it holds the write
			time.Sleep(gap)
			gap = min(2*gap+firstLookGap, stopLookGap)
		}
		select {
		case <-stop:
			return context.Canceled
		default:
		}
	}
}

func (p *watchedPipe) poll(wait time.Duration) (events int16) {
	polled := []unix.PollFd{{Fd: int32(p.file.Fd()), Events: unix.POLLOUT}}
	for _, err := unix.Poll(polled, int(wait.Milliseconds())); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(polled, 0)
	}
	return polled[0].Revents
}

func (p *watchedPipe) unread() int {
	request := uint(unix.TIOCINQ)
	if p.isSocket {
		request = unix.TIOCOUTQ
	}
	count, _ := unix.IoctlGetInt(int(p.file.Fd()), request) // it cannot fail on either
	return count
}

// takeTurn keeps other subscribers out of the pipe until endTurn, so that none finds another's write there.
func (p *watchedPipe) takeTurn() error {
	pipe := p.file.Fd()
	lock := func(how int) error { return unix.FcntlFlock(pipe, how, &unix.Flock_t{Type: unix.F_WRLCK}) }
	if !errors.Is(lock(unix.F_SETLK), unix.EAGAIN) {
		return nil
	}
	taken := make(chan error, 1)
	go func() { taken <- lock(unix.F_SETLKW) }()
	select {
	case err := <-taken:
		return err
	case <-p.stop:
		return context.Canceled
	}
}

func (p *watchedPipe) endTurn() {
	_ = unix.FcntlFlock(p.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) // the process's end also does
}

// takeBack leaves the pipe as it was, unless that holds just this write.
func (p *watchedPipe) takeBack(text []byte) bool {
	if p.isSocket || p.unread() != len(text) {
		return false
	}
	other, err := unix.Open(fmt.Sprint("/proc/self/fd/", p.file.Fd()), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(other) }()
	left := make([]byte, len(text))
	count, _ := unix.Read(other, left) // it fails if the reader has just taken all
	if left = left[:max(count, 0)]; bytes.Equal(left, text) {
		return true
	}
	_, _ = p.file.Write(left) // the reader has just begun, or these are another program's
	return false
}
