package udp

import (
	"errors"
	"net"
	"net/netip"
)

// socketBuffer rides out a pause of some tens of milliseconds on a fast link. The system may grant less.
const socketBuffer = 4 << 20

// Arrival is one datagram that was received.
type Arrival struct {
	From     netip.AddrPort
	Datagram []byte
}

// Socket sends and receives datagrams in batches. One goroutine calls Serve; SendTo and Flush
// are called by one at a time.
type Socket struct {
	conn *net.UDPConn
	batches
}

// Listen opens a socket at a host:port.
func Listen(address string) (*Socket, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return newSocket(conn.(*net.UDPConn))
}

func newSocket(conn *net.UDPConn) (*Socket, error) {
	s := &Socket{conn: conn}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer) // the defaults work too
	if err := s.prepare(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return s, nil
}

// Addr is where the socket is bound.
func (s *Socket) Addr() netip.AddrPort { return unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort()) }

// Close ends Serve. It must not be called from Serve's handler, nor while holding what that waits for.
func (s *Socket) Close() error { return s.conn.Close() }
