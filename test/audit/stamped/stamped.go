// Package stamped has sockets that say when each datagram was sent, however late the audit is to read it.
//
// A radio takes each frame as it comes. A relay that dated frames as it read them would, after a stall, find a
// burst that nobody had sent, drop its end, and leave unused the air of that time.
package stamped

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// Socket is one end of a relay. One goroutine at a time may read it.
type Socket struct {
	*net.UDPConn
	buffer  [2048]byte
	control [64]byte
	last    time.Time
}

// Listen opens a socket on a loopback address, where a datagram arrives as it is sent.
func Listen(host netip.Addr) (*Socket, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 0)))
	if err != nil {
		return nil, err
	}
	var refused error
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			refused = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMP, 1)
		})
	}
	if err = errors.Join(err, refused, conn.SetReadBuffer(1<<20)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &Socket{UDPConn: conn}, nil
}

// Next waits for a datagram, which the following call overwrites. None is dated before the one that it follows.
func (s *Socket) Next() (datagram []byte, sent time.Time, err error) {
	n, controlled, _, _, err := s.ReadMsgUDPAddrPort(s.buffer[:], s.control[:])
	if err != nil {
		return nil, sent, err
	}
	var stamp struct {
		syscall.Cmsghdr
		At syscall.Timeval
	}
	if _, err = binary.Decode(s.control[:controlled], binary.NativeEndian, &stamp); err != nil {
		return nil, sent, err
	}
	now := time.Now() // the stamp is the wall clock's, and the result is to be monotonic
	if sent = now.Add(-max(now.Sub(time.Unix(stamp.At.Unix())), 0)); sent.After(s.last) {
		s.last = sent
	}
	return s.buffer[:n], s.last, nil
}
