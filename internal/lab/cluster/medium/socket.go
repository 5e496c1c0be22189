package medium

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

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

// stationsPerSender is about what one thread can send to in half a tick. Each datagram also pays for
// waking its node.
const stationsPerSender = 96

// senders share a large box's writes among threads. A station always uses the same one, so its
// datagrams stay in order.
type senders struct {
	gathered []*batch
	queues   []chan *batch // none on a small box, whose air writes for itself
	done     sync.WaitGroup
}

// batch is one tick's writes for one sender. A write of nothing closes the socket.
type batch struct {
	sockets []socket
	ends    []int
	data    []byte
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func newSenders(stations int) *senders {
	s := &senders{gathered: make([]*batch, 1+stations/stationsPerSender)}
	if len(s.gathered) > 1 {
		for range s.gathered {
			queue := make(chan *batch, 4) // a full queue stalls the air, which then reports that it is late
			s.queues = append(s.queues, queue)
			s.done.Go(func() {
				for b := range queue {
					b.write()
				}
			})
		}
	}
	return s
}

func (s *senders) add(station int, to socket, datagram []byte) {
	b := &s.gathered[station%len(s.gathered)]
	if *b == nil {
		*b = batches.Get().(*batch)
	}
	(*b).data = append((*b).data, datagram...)
	(*b).sockets, (*b).ends = append((*b).sockets, to), append((*b).ends, len((*b).data))
}

func (s *senders) flush() {
	for i, b := range s.gathered {
		switch s.gathered[i] = nil; {
		case b == nil:
		case s.queues == nil:
			b.write()
		default:
			s.queues[i] <- b
		}
	}
}

func (s *senders) close() {
	s.flush()
	for _, queue := range s.queues {
		close(queue)
	}
	s.done.Wait()
}

func (b *batch) write() {
	start := 0
	for i, end := range b.ends {
		if end == start {
			_ = unix.Close(int(b.sockets[i]))
		} else {
			write(b.sockets[i], b.data[start:end]) // it fails only if the node has just died
		}
		start = end
	}
	b.sockets, b.ends, b.data = b.sockets[:0], b.ends[:0], b.data[:0]
	batches.Put(b)
}
