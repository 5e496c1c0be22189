//go:build !portable

package udp

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Datagrams of one size on one route leave as a train, which the kernel cuts up after it has
// crossed the network stack once.
const (
	longestTrain = 40   // datagrams; the whole must stay under 64 KB
	longestCar   = 1450 // bytes; the kernel will not cut a train into datagrams that need fragments
	// trainlessRoutes bounds the routes remembered as unable to take a train.
	trainlessRoutes = 64
)

// departure is what a queued message was made from.
type departure struct {
	route   Route
	outlet  *outlet // or nil
	car     int     // the size of its first datagram
	options int     // the length of its options, without the train's
}

// flags sends straight to a peer that was found on a card's own wire. Naming the card is not enough, since any
// gateway on that card would be taken.
func (d *departure) flags() uintptr {
	if d.route.Card != 0 && d.route.To.Addr().Is4() {
		return unix.MSG_DONTROUTE
	}
	return 0
}

// batches is the part of a Socket that only Linux has.
type batches struct {
	outlets
	intake
	ipv6, trains bool
	trainless    map[Route]bool
	out          *batch
	departures   [batchSize]departure
	queued, used int // messages and bytes in out
	sendQueued   func(fd uintptr)
}

func (s *Socket) prepare(conn *net.UDPConn) (err error) {
	if s.file, err = leavePoller(conn); err != nil {
		return err
	}
	if s.raw, err = s.file.SyscallConn(); err != nil {
		return err
	}
	s.ipv6 = s.address.Addr().Is6()
	s.longestIn, s.byCard = MaxDatagram, map[int]*outlet{}
	s.out, s.sendQueued, s.trainless = newBatch(16*MaxDatagram), s.send, map[Route]bool{}
	return s.control(func(fd int) (err error) {
		_, err = unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT)
		s.trains = err == nil
		s.bell, err = newBell(fd)
		return err
	})
}

// SendOn is SendTo by a given route.
func (s *Socket) SendOn(route Route, datagram []byte) {
	if len(datagram) > MaxDatagram || !s.ipv6 && !route.To.Addr().Is4() || s.home.bars(route) {
		s.refused(route, unix.ENETUNREACH)
		return
	}
	if s.queued == batchSize || s.used+len(datagram) > len(s.out.data) {
		s.Flush()
	}
	copied := append(s.out.data[s.used:s.used], datagram...)
	s.used += len(datagram)
	if s.joinTrain(route, len(datagram)) {
		s.departures[s.queued-1].outlet.charge(len(datagram))
		return
	}
	steered := s.home.steer(route)
	outlet, err := s.outletFor(steered)
	if err != nil {
		s.used -= len(datagram)
		s.refused(route, err)
		return
	}
	outlet.charge(len(datagram))
	options := s.out.options[s.queued].putRoute(steered)
	s.out.point(s.queued, copied)
	s.out.headers[s.queued].SetControllen(options)
	writeName(&s.out.names[s.queued], route.To, s.ipv6)
	s.departures[s.queued] = departure{route, outlet, len(datagram), options}
	s.queued++
}

// joinTrain stretches the last message over the datagram that follows it in memory, if it may.
// Only a train's last datagram can be shorter than the rest.
func (s *Socket) joinTrain(route Route, size int) bool {
	if !s.trains || s.queued == 0 || size == 0 {
		return false
	}
	last := s.queued - 1
	d, length := &s.departures[last], int(s.out.vectors[last].Len)
	if route != d.route || size > d.car || d.car > longestCar || length%d.car != 0 || length == d.car*longestTrain || s.trainless[route] {
		return false
	}
	s.out.vectors[last].SetLen(length + size)
	s.out.headers[last].SetControllen(putOption(&s.out.options[last], d.options, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(d.car)))
	return true
}

// Flush sends what is queued.
func (s *Socket) Flush() {
	if s.queued > 0 {
		_ = s.raw.Control(s.sendQueued) // fails only once closed
		s.queued, s.used = 0, 0
	}
}

func (s *Socket) send(own uintptr) {
	for next := 0; next < s.queued; {
		fd, outlet, flags, end := own, s.departures[next].outlet, s.departures[next].flags(), next+1
		for end < s.queued && s.departures[end].flags() == flags && s.departures[end].outlet == outlet {
			end++
		}
		if outlet != nil {
			fd = uintptr(outlet.fd)
		}
		sent, errno := s.out.call(unix.SYS_SENDMMSG, fd, flags, next, end)
		if errno != 0 && s.dropLostSource(next, errno) {
			continue
		}
		if errno != 0 {
			sent = 1
			if d := &s.departures[next]; int(s.out.vectors[next].Len) > d.car {
				s.sendCars(fd, next, errno)
			} else {
				s.refused(d.route, errno)
			}
		}
		next += sent
	}
}

// dropLostSource lets the system choose where a refused message leaves from, in case this host no longer has that address.
func (s *Socket) dropLostSource(i int, refusal syscall.Errno) (dropped bool) {
	d := &s.departures[i]
	if refusal != unix.ENETUNREACH && refusal != unix.EINVAL || d.route.Card != 0 || !d.route.Source.IsValid() || s.home.address.IsValid() {
		return false
	}
	d.route.Source, d.options = netip.Addr{}, 0
	if s.out.headers[i].SetControllen(0); int(s.out.vectors[i].Len) > d.car {
		s.out.headers[i].SetControllen(putOption(&s.out.options[i], 0, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(d.car)))
	}
	return true
}

// sendCars sends a refused train's datagrams singly. If the first passes where the train was out of
// the question, the fault lay with the route's card.
func (s *Socket) sendCars(fd uintptr, i int, refusal syscall.Errno) {
	d, train := &s.departures[i], unsafe.Slice(s.out.vectors[i].Base, s.out.vectors[i].Len)
	s.out.headers[i].SetControllen(d.options)
	for start := 0; start < len(train); start += d.car {
		s.out.point(i, train[start:min(start+d.car, len(train))])
		if _, errno := s.out.call(unix.SYS_SENDMMSG, fd, d.flags(), i, i+1); errno != 0 {
			s.refused(d.route, errno)
		} else if start == 0 && refusal != unix.EAGAIN && refusal != unix.ENOBUFS {
			if len(s.trainless) == trainlessRoutes {
				clear(s.trainless)
			}
			s.trainless[d.route] = true
		}
	}
}

func (s *Socket) refused(route Route, cause error) {
	switch {
	case errors.Is(cause, unix.EMSGSIZE):
		return // the search for a path's size expects these
	case errors.Is(cause, unix.EAGAIN):
		cause = unix.ENOBUFS // which is what it means here
	}
	s.unsent++
	s.lastRefusal = &net.OpError{Op: "send to", Addr: net.UDPAddrFromAddrPort(route.To), Err: cause}
}
