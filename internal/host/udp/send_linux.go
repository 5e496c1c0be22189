//go:build !portable

package udp

import (
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Datagrams of one size to one address leave as a train, which the kernel cuts up after it has
// crossed the network stack once.
const (
	longestTrain = 40   // datagrams; the whole must stay under 64 KB
	longestCar   = 1450 // bytes; the kernel will not cut a train into datagrams that need fragments
)

// trainOption is the control message that gives a train's datagram size.
type trainOption struct {
	unix.Cmsghdr
	size uint16
}

// batches is the sending side of a Socket.
type batches struct {
	raw          syscall.RawConn
	ipv6, trains bool
	out          *batch
	options      [batchSize]trainOption
	queued, used int // messages and bytes in out
	lastTo       netip.AddrPort
	sendQueued   func(fd uintptr)
}

func (s *Socket) prepare() (err error) {
	if s.raw, err = s.conn.SyscallConn(); err != nil {
		return err
	}
	s.ipv6 = s.conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Is6()
	s.out, s.sendQueued = newBatch(16*MaxDatagram), s.send
	for i := range s.options {
		s.options[i].Level, s.options[i].Type = unix.SOL_UDP, unix.UDP_SEGMENT
		s.options[i].SetLen(unix.CmsgLen(2))
		s.out.headers[i].Control = (*byte)(unsafe.Pointer(&s.options[i]))
	}
	return s.raw.Control(func(fd uintptr) {
		_, err := unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT)
		s.trains = err == nil
	})
}

// SendTo implements Sender.
func (s *Socket) SendTo(to netip.AddrPort, datagram []byte) {
	if len(datagram) > MaxDatagram || !s.ipv6 && !to.Addr().Is4() {
		return
	}
	if s.queued == batchSize || s.used+len(datagram) > len(s.out.data) {
		s.Flush()
	}
	copied := append(s.out.data[s.used:s.used], datagram...)
	s.used += len(datagram)
	if s.joinTrain(to, len(datagram)) {
		return
	}
	s.out.point(s.queued, copied)
	s.out.headers[s.queued].SetControllen(0)
	writeName(&s.out.names[s.queued], to, s.ipv6)
	s.options[s.queued].size, s.lastTo = uint16(len(datagram)), to
	s.queued++
}

// joinTrain stretches the last message over the datagram that follows it in memory, if it may.
// Only a train's last datagram can be shorter than the rest.
func (s *Socket) joinTrain(to netip.AddrPort, size int) bool {
	if !s.trains || s.queued == 0 || to != s.lastTo || size == 0 {
		return false
	}
	last := s.queued - 1
	car, length := int(s.options[last].size), int(s.out.vectors[last].Len)
	if size > car || car > longestCar || length%car != 0 || length == car*longestTrain {
		return false
	}
	s.out.vectors[last].SetLen(length + size)
	s.out.headers[last].SetControllen(unix.CmsgSpace(2))
	return true
}

// Flush sends what SendTo has queued.
func (s *Socket) Flush() {
	if s.queued > 0 {
		_ = s.raw.Control(s.sendQueued) // fails only once closed
		s.queued, s.used = 0, 0
	}
}

func (s *Socket) send(fd uintptr) {
	for next := 0; next < s.queued; {
		sent, errno := s.out.call(unix.SYS_SENDMMSG, fd, next, s.queued)
		if errno != 0 {
			sent = 1 // that message is lost, like any other may be
			if s.out.headers[next].Controllen > 0 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE) {
				s.trains = false // the card or the path cannot take them
			}
		}
		next += sent
	}
}
