package cases

import (
	"bytes"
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

// passes decides on a frame, given the time from which its link is free. That time then includes the frame.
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

// queued is a frame that waits its turn on a slow link, as it would in a radio.
type queued struct {
	frame []byte
	due   time.Time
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
		queue := make(chan queued, 1024)
		s.clients.Go(func() {
			for q := range queue {
				if wait := time.Until(q.due); wait > time.Millisecond {
					time.Sleep(wait)
				}
				_, _ = sockets[1-end].WriteToUDPAddrPort(q.frame, address) // a failure is a lost frame
			}
		})
		s.clients.Go(func() {
			defer close(queue)
			var free time.Time
			for buffer := make([]byte, 2048); ; {
				n, err := sockets[end].Read(buffer)
				if err != nil {
					return
				}
				if s.air.passes(from, to, &free) {
					queue <- queued{bytes.Clone(buffer[:n]), free}
				}
			}
		})
	}
}
