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

// inbox is the memory that a datagram is read into.
type inbox struct {
	buffer [udp.MaxDatagram]byte
	stamp  struct {
		unix.Cmsghdr
		at unix.Timeval
	}
	vector unix.Iovec
	header unix.Msghdr
}

// read returns a socket's next datagram, or nil, and how long it had waited.
func (in *inbox) read(s socket) ([]byte, time.Duration) {
	in.vector.Base, in.header.Iov, in.header.Iovlen = &in.buffer[0], &in.vector, 1
	in.vector.SetLen(len(in.buffer))
	in.stamp.Type, in.header.Control = 0, (*byte)(unsafe.Pointer(&in.stamp))
	in.header.SetControllen(int(unsafe.Sizeof(in.stamp)))
	size, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s), uintptr(unsafe.Pointer(&in.header)), 0)
	switch {
	case errno != 0:
		return nil, 0
	case in.stamp.Type != unix.SCM_TIMESTAMP:
		return in.buffer[:size], 0
	}
	return in.buffer[:size], min(max(time.Since(time.Unix(in.stamp.at.Unix())), 0), longestWait)
}
