//go:build !portable

package udp

import (
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bell tells the runtime's poller of a socket's arrivals, and can be silenced. If the poller watched the socket itself,
// each datagram that came or left would wake a thread, whether or not anybody waited for it.
type bell struct {
	file   *os.File // an epoll set that has only the socket
	raw    syscall.RawConn
	socket int
	event  unix.EpollEvent
	apply  func(fd uintptr)
}

const ringing = unix.EPOLLIN | unix.EPOLLET

// leavePoller closes a connection, and returns its socket as a file that the poller does not watch.
func leavePoller(conn *net.UDPConn) (*os.File, error) {
	fd := -1
	raw, err := conn.SyscallConn()
	if err == nil {
		var copyErr error
		err = errors.Join(raw.Control(func(own uintptr) { fd, copyErr = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }), copyErr)
	}
	if err = errors.Join(err, conn.Close()); err != nil {
		return nil, err
	}
	// The runtime leaves a blocking file alone. Each call on it says by itself that it will not wait.
	if err := unix.SetNonblock(fd, false); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "socket"), nil
}

func newBell(socket int) (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	b := &bell{socket: socket, event: unix.EpollEvent{Events: ringing}}
	if err := errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, socket, &b.event)); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	b.file = os.NewFile(uintptr(fd), "bell")
	if b.raw, err = b.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, b.file.Close())
	}
	b.apply = func(fd uintptr) { // changing an entry that exists cannot fail
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, fd, unix.EPOLL_CTL_MOD, uintptr(b.socket), uintptr(unsafe.Pointer(&b.event)), 0, 0)
	}
	return b, nil
}

// silence is called by one goroutine at a time. When it ends, the bell rings at once for anything that waits.
func (b *bell) silence(on bool) {
	if b.event.Events = ringing; on {
		b.event.Events = 0
	}
	_ = b.raw.Control(b.apply) // fails only once closed
}

// heed takes a ring from the bell with that descriptor, so that the next arrival makes another.
func heed(bell uintptr) {
	var event unix.EpollEvent
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, bell, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
}
