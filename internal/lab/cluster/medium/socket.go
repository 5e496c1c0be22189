package medium

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// inboxSize is the most datagrams that one call reads.
const inboxSize = 8

// socket is a UDP socket that the runtime's poller does not watch, so that an arrival wakes no thread.
type socket int

func bind(address netip.AddrPort) (socket, netip.AddrPort, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return 0, address, err
	}
	_, _ = conn.SetReadBuffer(4<<20), conn.SetWriteBuffer(4<<20) // less only shortens the stall that loses nothing
	fd := -1
	raw, err := conn.SyscallConn()
	if err == nil {
		// Closing conn takes it off the poller, and the copy stays open.
		err = raw.Control(func(original uintptr) { fd, _ = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	}
	if fd < 0 {
		err = errors.Join(err, syscall.EMFILE)
	}
	askForStamps(socket(fd))
	return socket(fd), conn.LocalAddr().(*net.UDPAddr).AddrPort(), errors.Join(err, conn.Close())
}

func sockaddr(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}
