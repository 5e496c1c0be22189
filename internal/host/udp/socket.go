package udp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/base/rebind"
)

// socketBuffer rides out a pause of some tens of milliseconds on a fast link. The system may grant less.
const socketBuffer = 4 << 20

// Route is one way to an address. The system chooses what is left zero.
type Route struct {
	To netip.AddrPort
	// Source is the address to send from. NATs and firewalls pass an answer only from the address that was asked.
	Source netip.Addr
	// Card is the index of the interface to leave by, whatever the routing table says.
	Card int
}

// Arrival is one datagram that was received.
type Arrival struct {
	From     netip.AddrPort
	Datagram []byte
	// At and Card are where it came in, on a socket that follows routes.
	At   netip.Addr
	Card int
	// Waited is how long it lay in that socket, at least.
	Waited time.Duration
}

// Socket sends and receives datagrams in batches. One goroutine calls Serve; SendTo, SendOn, Flush and Nap
// are called by one at a time.
type Socket struct {
	address netip.AddrPort
	raw     syscall.RawConn
	batches
	home home

	sendBuffer  int    // bytes, as granted
	unsent      uint64 // datagrams that the system refused
	lastRefusal error
}

// Listen opens a socket at a host:port. Where it can, it takes an address that the machine has yet to be given.
func Listen(address string) (*Socket, error) {
	config := net.ListenConfig{Control: rebind.AllowAbsent}
	conn, err := rebind.Patiently(func() (net.PacketConn, error) { return config.ListenPacket(context.Background(), "udp", address) })
	if err != nil {
		return nil, err
	}
	return newSocket(conn.(*net.UDPConn))
}

func newSocket(conn *net.UDPConn) (*Socket, error) {
	s := &Socket{address: conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer) // the defaults work too
	err := s.prepare(conn)
	if err == nil {
		err = s.control(func(fd int) (err error) {
			s.sendBuffer, err = syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_SNDBUF)
			return err
		})
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Socket) control(use func(fd int) error) (err error) {
	controlErr := s.raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return errors.Join(controlErr, err)
}

// Addr is where the socket is bound.
func (s *Socket) Addr() netip.AddrPort { return unmap(s.address) }

// SendTo implements Sender.
func (s *Socket) SendTo(to netip.AddrPort, datagram []byte) { s.SendOn(Route{To: to}, datagram) }

// hearer takes one arrival on a node's loop.
type hearer func(time.Duration, *Arrival, radio.Listener)

func (hear hearer) all(now time.Duration, arrivals []Arrival, node radio.Listener) {
	for i := range arrivals {
		hear(now, &arrivals[i], node)
	}
}

// feed hands each batch of arrivals to a node's loop, until the socket is closed.
func (s *Socket) feed(loop radio.Loop, hear hearer) {
	var batch []Arrival
	input := func(now time.Duration, node radio.Listener) { hear.all(now, batch, node) }
	s.Serve(func(arrivals []Arrival) {
		batch = arrivals
		loop(input)
	})
}

func unmap(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
