//go:build !portable

package udp

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/radio"
)

// The calls below never block, and are made raw: an ordinary system call wakes the runtime's monitor
// thread, which costs a mostly idle node more than the datagram does.

const batchSize, mostArrivals = 32, 128

// header is the kernel's mmsghdr.
type header struct {
	unix.Msghdr
	size uint32
}

// batch is the memory that one recvmmsg or sendmmsg works on.
type batch struct {
	headers [batchSize]header
	vectors [batchSize]unix.Iovec
	names   [batchSize]unix.RawSockaddrInet6
	options [batchSize]options
	data    []byte
}

func newBatch(bytes int) *batch {
	b := &batch{data: make([]byte, bytes)}
	for i := range b.headers {
		b.headers[i].Name = (*byte)(unsafe.Pointer(&b.names[i]))
		b.headers[i].Iov, b.headers[i].Iovlen = &b.vectors[i], 1
		b.headers[i].Control = &b.options[i].bytes[0]
	}
	return b
}

func (b *batch) point(i int, data []byte) {
	b.vectors[i].Base = unsafe.SliceData(data)
	b.vectors[i].SetLen(len(data))
	b.headers[i].Namelen = unix.SizeofSockaddrInet6
}

func (b *batch) call(trap, fd, flags uintptr, from, to int) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b.headers[from])), uintptr(to-from), unix.MSG_DONTWAIT|flags, 0, 0)
	return int(count), errno
}

// intake is the receiving half of a Socket.
type intake struct {
	file      *os.File
	bell      *bell
	longestIn int // bytes of one message that is received

	reading  sync.Mutex // is held until what was read has been handed over, which keeps the order
	in       *batch
	arrivals []Arrival
	emptyAt  time.Time // what is read since came later
}

// Serve hands over arrivals, valid only during the call, until the socket is closed.
func (s *Socket) Serve(handle func([]Arrival)) {
	answer := func(bell uintptr) (more bool) {
		heed(bell)
		s.reading.Lock()
		defer s.reading.Unlock()
		return s.readBatch(handle)
	}
	for s.bell.raw.Read(answer) == nil {
		runtime.Gosched()
	}
}

// Nap implements radio.Napper.
func (s *Socket) Nap(on bool) { s.bell.silence(on) }

// collect is for a node's loop, during a nap. If Serve is still reading, that is about to bring what has gathered.
func (s *Socket) collect(now time.Duration, node radio.Listener, hear hearer) (more bool) {
	if !s.reading.TryLock() {
		return false
	}
	defer s.reading.Unlock()
	return s.readBatch(func(arrivals []Arrival) { hear.all(now, arrivals, node) })
}

// Collect implements radio.Napper.
func (d *driver) Collect(now time.Duration, node radio.Listener) bool {
	return d.collect(now, node, d.hear)
}

// Collect implements radio.Napper.
func (d *modemDriver) Collect(now time.Duration, node radio.Listener) bool {
	return d.collect(now, node, d.hear)
}

// readBatch reports false if it has emptied the socket.
func (s *Socket) readBatch(handle func([]Arrival)) (more bool) {
	now := time.Now()
	if s.in == nil {
		s.in, s.emptyAt = newBatch(batchSize*s.longestIn), now
		for i := range batchSize {
			s.in.point(i, s.in.data[i*s.longestIn:][:s.longestIn])
			s.in.headers[i].SetControllen(optionsSize)
		}
	}
	var wall unix.Timeval
	_ = unix.Gettimeofday(&wall) // the clock of the kernel's stamps; without it no datagram seems to have waited
	// The file outlives the bell, and the loop collects nothing once it is closed.
	count, errno := s.in.call(unix.SYS_RECVMMSG, uintptr(s.bell.socket), 0, 0, batchSize)
	if errno != 0 {
		return errno != unix.EAGAIN
	}
	for i := range count {
		// A node answers between batches, so many long trains are not handed over as one.
		if s.arrivals = s.in.unpack(i, s.arrivals, time.Unix(wall.Unix()), now.Sub(s.emptyAt)); i == count-1 || len(s.arrivals) >= mostArrivals {
			handle(s.arrivals)
			s.arrivals = s.arrivals[:0]
		}
	}
	if count < batchSize {
		s.emptyAt = now
	}
	return count == batchSize
}

// Close ends Serve. It must not be called from Serve's handler, nor while holding what that waits for.
func (s *Socket) Close() (err error) {
	if s.bell != nil {
		err = s.bell.file.Close() // waits for Serve's handler
	}
	return errors.Join(err, s.file.Close())
}

// unpack appends the datagrams of a message that was received, and readies its place for the next.
// It cannot have waited over longest, whatever a wall clock that has been set says.
func (b *batch) unpack(i int, arrivals []Arrival, now time.Time, longest time.Duration) []Arrival {
	header := &b.headers[i]
	at, card, car, stamp := b.options[i].read(int(header.Controllen))
	waited := max(now.Sub(stamp), 0)
	if stamp.IsZero() || waited > longest {
		waited = 0
	}
	from, rest := readName(&b.names[i]), unsafe.Slice(b.vectors[i].Base, header.size)
	header.SetControllen(optionsSize)
	header.Namelen = unix.SizeofSockaddrInet6
	for {
		size := min(cmp.Or(car, len(rest)), len(rest))
		kept := min(size, MaxDatagram)
		arrivals = append(arrivals, Arrival{From: from, Datagram: rest[:kept:kept], At: at, Card: card, Waited: waited})
		if rest = rest[size:]; len(rest) == 0 {
			return arrivals
		}
	}
}

func portBytes(name *unix.RawSockaddrInet6) []byte { return (*[2]byte)(unsafe.Pointer(&name.Port))[:] }

func readName(name *unix.RawSockaddrInet6) netip.AddrPort {
	ip := netip.AddrFrom16(name.Addr).Unmap()
	if name.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(name)).Addr)
	} else if name.Scope_id != 0 {
		ip = ip.WithZone(strconv.Itoa(int(name.Scope_id)))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(portBytes(name)))
}

func writeName(name *unix.RawSockaddrInet6, to netip.AddrPort, ipv6 bool) {
	if ipv6 {
		*name = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16()}
		if zone := to.Addr().Zone(); zone != "" {
			index, _ := strconv.Atoi(zone) // Resolve and readName give zones as numbers
			name.Scope_id = uint32(index)
		}
	} else {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(name)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16(portBytes(name), to.Port())
}
