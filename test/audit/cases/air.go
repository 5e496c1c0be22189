package cases

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// air decides which frames arrive.
type air struct {
	mu sync.Mutex
	// islands are the groups whose members hear each other. They may overlap. With none, all hear all.
	islands [][]int
	// gap is the least mean time between frames on one link.
	gap time.Duration
}

// passes decides on a frame, given the time from which its link is free.
func (a *air) passes(from, to int, free *time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	const burst = 32
	if now := time.Now(); free.Before(now) {
		*free = now
	} else if free.Sub(now) > burst*a.gap {
		return false
	}
	*free = free.Add(a.gap)
	return a.islands == nil || slices.ContainsFunc(a.islands, func(island []int) bool {
		return slices.Contains(island, from) && slices.Contains(island, to)
	})
}

func (s *site) split(islands ...[]int) {
	s.note("islands %v", islands)
	s.air.mu.Lock()
	defer s.air.mu.Unlock()
	s.air.islands = islands
}

func (s *site) heal() { s.split() }

func (s *site) slowTo(framesPerSecond int) {
	s.note("links carry %d", framesPerSecond)
	s.air.mu.Lock()
	defer s.air.mu.Unlock()
	s.air.gap = time.Second / time.Duration(framesPerSecond)
}

// connect shows each node to the other as a socket of the audit's.
func (s *site) connect(a, b int) {
	ends := [2]int{a, b}
	var sockets [2]*net.UDPConn
	for end, i := range ends {
		socket := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.Host, 0))))
		check(socket.SetReadBuffer(1 << 20))
		context.AfterFunc(s.ctx, func() { _ = socket.Close() }) // nothing is buffered
		sockets[end] = socket
		s.nodes[i].peers = append(s.nodes[i].peers, socket.LocalAddr().String())
	}
	for end, from := range ends {
		to := ends[1-end]
		address := s.nodes[to].udp
		s.clients.Go(func() {
			var free time.Time
			for buffer := make([]byte, 2048); ; {
				n, err := sockets[end].Read(buffer)
				if err != nil {
					return
				}
				if s.air.passes(from, to, &free) {
					_, _ = sockets[1-end].WriteToUDPAddrPort(buffer[:n], address) // a failure is a lost frame
				}
			}
		})
	}
}
