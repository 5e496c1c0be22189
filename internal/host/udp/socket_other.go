//go:build !linux || portable

package udp

import (
	"errors"
	"net"
	"net/netip"
)

type batches struct{}

func (s *Socket) prepare() error { return nil }

// Serve hands over arrivals, valid only during the call, until the socket is closed.
func (s *Socket) Serve(handle func([]Arrival)) {
	buffer, one := make([]byte, MaxDatagram), make([]Arrival, 1)
	for {
		size, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			one[0] = Arrival{unmap(from), buffer[:size]}
			handle(one)
		}
	}
}

// SendTo implements Sender.
func (s *Socket) SendTo(to netip.AddrPort, datagram []byte) {
	_, _ = s.conn.WriteToUDPAddrPort(datagram, to) // a failure is one more lost datagram
}

// Flush has nothing to do, since SendTo sends at once.
func (s *Socket) Flush() {}
