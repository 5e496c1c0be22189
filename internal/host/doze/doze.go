// Package doze lets bytes gather in a TCP socket for a while, without waking the process for each few.
package doze

import (
	"net"
	"sync"
	"syscall"
	"time"
)

// wakingBytes wake the reader at any time, so that a flood is never held up. They are about a block of packets.
const wakingBytes = 64 << 10

// Socket moves a connection's low-water mark. Its reader need not know: it waits as ever, and hears at once of the connection's end.
type Socket struct {
	raw syscall.RawConn // nil where it cannot doze

	mu     sync.Mutex
	waking *time.Timer // nil while it is awake
}

// New returns a Socket that is awake. Any connection will do, or none.
func New(connection net.Conn) *Socket {
	s := new(Socket)
	if tcp, ok := connection.(*net.TCPConn); ok && loweringWakes() {
		s.raw, _ = tcp.SyscallConn() // it then stays awake
	}
	return s
}

// For starts a doze of that length, unless one is going on.
func (s *Socket) For(length time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raw != nil && s.waking == nil {
		s.mark(wakingBytes)
		s.waking = time.AfterFunc(length, s.Wake)
	}
}

// Wake ends any doze.
func (s *Socket) Wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waking != nil {
		s.waking.Stop()
		s.waking = nil
		s.mark(1)
	}
}

func (s *Socket) mark(bytes int) {
	// These fail only once it is closed, or where there is no such mark to raise.
	_ = s.raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
}
