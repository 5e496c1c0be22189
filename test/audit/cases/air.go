package cases

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"tidecast/test/audit/stamped"
)

// air decides which frames arrive.
type air struct {
	mu sync.Mutex
	// islands are the groups whose members hear each other. They may overlap. With none, all hear all.
	islands [][]int
	// gap is the least mean time between frames on one link.
	gap time.Duration
}

// passes decides on a frame, given when it was sent and the time from which its link is free. That time then includes the frame.
func (a *air) passes(from, to int, sent time.Time, free *time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	const burst = 32
	if free.Before(sent) {
		*free = sent
	} else if free.Sub(sent) > burst*a.gap {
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
	var sockets [2]*stamped.Socket
	for end, i := range ends {
		socket := must(stamped.Listen(s.Host))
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
			for {
				frame, sent, err := sockets[end].Next()
				if err != nil {
					return
				}
				if s.air.passes(from, to, sent, &free) {
					queue <- queued{bytes.Clone(frame), free}
				}
			}
		})
	}
}
