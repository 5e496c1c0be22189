//go:build !portable

package doze

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Send is the connection's Write, with fewer wake-ups. If more is set the data may wait for the next write, which must follow at once,
// so that the reader wakes once for both. The call is raw where the socket has room, since an ordinary one wakes the runtime's monitor thread.
func Send(connection *net.TCPConn, data []byte, more bool) (sent int, err error) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if more {
		flags |= unix.MSG_MORE
	}
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Write(func(fd uintptr) bool { // whatever goes wrong, the Write below says
			if count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0); errno == 0 {
				sent = int(count)
			}
			return true
		})
	}
	if sent == len(data) {
		return sent, nil
	}
	rest, err := connection.Write(data[sent:])
	return sent + rest, err
}
