package medium

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidecast/internal/host/udp"
)

// These calls are raw, so they keep their processor. An ordinary one sets the runtime's monitor thread
// polling, which doubles what a small box costs, and the runtime's own timers can be a millisecond late.

// wait sleeps for that long, or less if a signal comes. It reports whether one of the sockets has something.
func wait(sockets []unix.PollFd, longest time.Duration) bool {
	timeout := unix.NsecToTimespec(int64(longest))
	ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(sockets))), uintptr(len(sockets)),
		uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return ready > 0 && errno == 0
}

func write(s socket, datagram []byte) {
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(s), uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)))
}

// askForStamps has the kernel stamp a socket's arrivals. If it will not, they seem not to have waited.
func askForStamps(s socket) { _ = unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) }

// longestWait bounds the error from a wall clock that is set while a datagram waits.
const longestWait = time.Second

// inbox is the memory that datagrams are read into.
type inbox struct {
	buffers [inboxSize][udp.MaxDatagram]byte
	stamps  [inboxSize]struct {
		unix.Cmsghdr
		at unix.Timeval
	}
	vectors [inboxSize]unix.Iovec
	headers [inboxSize]struct { // the kernel's mmsghdr
		unix.Msghdr
		size uint32
	}
}

// read hands over some of a socket's datagrams, each with how long it had waited. It reports whether there may be more.
func (in *inbox) read(s socket, handle func(datagram []byte, waited time.Duration)) bool {
	for i := range in.headers {
		header, stamp := &in.headers[i], &in.stamps[i]
		in.vectors[i].Base, header.Iov, header.Iovlen = &in.buffers[i][0], &in.vectors[i], 1
		in.vectors[i].SetLen(udp.MaxDatagram)
		stamp.Type, header.Control = 0, (*byte)(unsafe.Pointer(stamp))
		header.SetControllen(int(unsafe.Sizeof(*stamp)))
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s), uintptr(unsafe.Pointer(&in.headers[0])), inboxSize, 0, 0, 0)
	if errno != 0 {
		return false
	}
	for i := range count {
		var waited time.Duration
		if stamp := &in.stamps[i]; stamp.Type == unix.SCM_TIMESTAMP {
			waited = min(max(time.Since(time.Unix(stamp.at.Unix())), 0), longestWait)
		}
		handle(in.buffers[i][:in.headers[i].size], waited)
	}
	return count == inboxSize
}
