package catcher

import (
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// A socket's buffer has room for mostKept bytes, and a client's longest message besides.
const mostKept, bufferBytes = 96 << 10, 1 << 20

// Tap reads a socket, and leaves the bytes in it until they are settled.
type Tap struct {
	// ID is new for each connection.
	ID      string
	socket  *net.TCPConn
	catcher *Catcher
	release func()
	tls     *handshake

	mu sync.Mutex
	// These count the bytes that have been read, and those that have been taken out.
	read, settled int
	buffer        []byte
}

// Tap catches nothing until Hold.
func (c *Catcher) Tap(socket *net.TCPConn) *Tap {
	_ = socket.SetReadBuffer(bufferBytes) // of which the system allows 400 KiB or so
	return &Tap{ID: newID(), socket: socket, catcher: c, release: func() {}}
}

// Hold is due once the client is known to be allowed in. Give it the connection of Secure, or nil.
func (t *Tap) Hold(secured *tls.Conn) {
	h := holding{ID: t.ID, socket: t.socket}
	if secured != nil {
		h.Secret = t.tls.secretOf(secured)
		t.Settle(t.Place())
	}
	t.release = sync.OnceFunc(t.catcher.hold(h))
}

// Read gives no more than the rest of one record, if the connection is secured. So each Place is where a record begins.
func (t *Tap) Read(into []byte) (n int, err error) {
	raw, err := t.socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	waitErr := raw.Read(func(fd uintptr) (isDone bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		_, _ = unix.Poll(events, 0) // first, or the end could be seen without the last bytes
		kept := t.read - t.settled
		t.buffer = slices.Grow(t.buffer[:0], kept+len(into))[:kept+len(into)]
		size, _, failure := unix.Recvfrom(int(fd), t.buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if size > kept {
			n = copy(into, t.tls.nextOf(t.buffer[kept:size]))
			t.read += n
		} else if failure != nil && failure != unix.EAGAIN {
			err = failure
		} else if events[0].Revents != 0 {
			err = endOf(int(fd))
		}
		return n > 0 || err != nil
	})
	return n, cmp.Or(waitErr, err)
}

// endOf says what a read would, if no bytes were kept. EPIPE is for a reset that came after the sender's last byte.
func endOf(socket int) error {
	if code, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ERROR); code != 0 && unix.Errno(code) != unix.EPIPE {
		return unix.Errno(code)
	}
	return io.EOF
}

// Place is how far it has read.
func (t *Tap) Place() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.read
}

// Kept is the bytes that have been read, and are still in the socket. A nil tap has none.
func (t *Tap) Kept() int {
	if t == nil {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.read - t.settled
}

// IsFull says that its client may be unable to write until more is settled.
func (t *Tap) IsFull() bool { return t.Kept() >= mostKept }

// Settle takes the bytes up to a place out of the socket.
func (t *Tap) Settle(place int) {
	if raw, err := t.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // a socket that is closed has none
			t.mu.Lock()
			defer t.mu.Unlock()
			if place > t.settled {
				size, _, _ := unix.Recvfrom(int(fd), make([]byte, place-t.settled), unix.MSG_DONTWAIT)
				t.settled += max(size, 0)
			}
		})
	}
}

// Close lets the socket end when its owner closes it. It may be called again.
func (t *Tap) Close() { t.release() }
