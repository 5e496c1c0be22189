package gossipsub

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"tidecast/bench/internal/mesh"
	"tidecast/internal/base/radio"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/scenario"
)

// socket is a node's net.PacketConn on the emulated links. It lives in memory: its addresses are only
// names, and nothing reaches the machine's network.
type socket struct {
	address *net.UDPAddr
	radio   scenario.Radio
	// queueBytes is the radio's queue of frames, as the bytes that take as long to send.
	queueBytes float64
	inbox      chan datagram
	closed     chan struct{}
	close      func()

	mu     sync.Mutex
	links  map[int]*link // by the far end's port
	random *rand.Rand
}

type link struct {
	mesh.Channel
	to   *socket
	loss float64
}

type datagram struct {
	from    net.Addr
	payload []byte
}

const (
	firstPort   = 1024
	inboxLength = 1024
)

func newSockets(s *scenario.Scenario, m *mesh.Mesh, frameBytes float64) []*socket {
	sockets := make([]*socket, s.Nodes)
	for node := range sockets {
		closed := make(chan struct{})
		sockets[node] = &socket{
			address:    &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstPort + node},
			radio:      m.Radio,
			queueBytes: air.QueueLength * frameBytes,
			inbox:      make(chan datagram, inboxLength),
			closed:     closed,
			close:      sync.OnceFunc(func() { close(closed) }),
			links:      map[int]*link{},
			random:     rand.New(s.Random(scenario.ForAir, uint64(node))),
		}
	}
	for node, pairs := range m.Links {
		for _, pair := range pairs {
			channel := mesh.Channel{BytesPerSecond: pair.PPS * frameBytes}
			sockets[node].links[firstPort+pair.Peer] = &link{channel, sockets[pair.Peer], pair.Loss}
		}
	}
	return sockets
}

// WriteTo drops a datagram that is too long, or has no link or no room. A lost one has used its air time.
func (s *socket) WriteTo(payload []byte, to net.Addr) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l, now := s.links[to.(*net.UDPAddr).Port], time.Now()
	if l == nil || len(payload) > radio.MaxFrame || l.Backlog(now)+float64(len(payload)) > s.queueBytes {
		return len(payload), nil
	}
	left := l.Send(now, len(payload))
	if s.random.Float64() < l.loss {
		return len(payload), nil
	}
	// Short datagrams leave closer together than frames do, so jitter would reorder them far more than it
	// does frames, and QUIC would take that for loss. They get its mean instead.
	arrives := left.Add(s.radio.Latency + s.radio.Jitter/2)
	d := datagram{s.address, bytes.Clone(payload)}
	time.AfterFunc(arrives.Sub(now), func() {
		select {
		case l.to.inbox <- d:
		case <-l.to.closed:
		}
	})
	return len(payload), nil
}

func (s *socket) ReadFrom(into []byte) (int, net.Addr, error) {
	select {
	case d := <-s.inbox:
		return copy(into, d.payload), d.from, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *socket) Close() error {
	s.close()
	return nil
}

func (s *socket) LocalAddr() net.Addr { return s.address }

// QUIC sets a deadline only to shut down, and a trial ends with its process instead.
func (*socket) SetDeadline(time.Time) error      { return nil }
func (*socket) SetReadDeadline(time.Time) error  { return nil }
func (*socket) SetWriteDeadline(time.Time) error { return nil }

// QUIC warns of a socket whose buffers it cannot size.
func (*socket) SetReadBuffer(int) error  { return nil }
func (*socket) SetWriteBuffer(int) error { return nil }

// PreferredSourceIPForDestination keeps libp2p from reading the machine's routes.
func (s *socket) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return s.address.IP, nil
}
