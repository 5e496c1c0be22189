//go:build !linux || portable

package udp

import (
	"errors"
	"net"
)

type batches struct{ conn *net.UDPConn }

func (s *Socket) prepare(conn *net.UDPConn) (err error) {
	s.conn = conn
	s.raw, err = conn.SyscallConn()
	return err
}

// Close ends Serve. It must not be called from Serve's handler, nor while holding what that waits for.
func (s *Socket) Close() error { return s.conn.Close() }

// followRoutes does nothing: here the routing table alone chooses a datagram's source and card.
func (s *Socket) followRoutes() error { return nil }

func (s *Socket) takeTrains() {}

// These have nothing to do, since here all is sent from the socket itself.
func (s *Socket) follow(*lan)       {}
func (s *Socket) endRound()         {}
func (s *Socket) closeOutlets()     {}
func (s *Socket) stuckCards() []int { return nil }

// Serve hands over arrivals, valid only during the call, until the socket is closed.
func (s *Socket) Serve(handle func([]Arrival)) {
	buffer, one := make([]byte, MaxDatagram), make([]Arrival, 1)
	for {
		size, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			one[0] = Arrival{From: unmap(from), Datagram: buffer[:size]}
			handle(one)
		}
	}
}

// SendOn is SendTo by a given route.
func (s *Socket) SendOn(route Route, datagram []byte) {
	if _, err := s.conn.WriteToUDPAddrPort(datagram, route.To); err != nil {
		s.unsent, s.lastRefusal = s.unsent+1, err
	}
}

// Flush has nothing to do, since SendOn sends at once.
func (s *Socket) Flush() {}
