//go:build !linux

package medium

import (
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/host/udp"
)

// wait sleeps for about that long, or less if a signal comes. It reports whether one of the sockets has something.
func wait(sockets []unix.PollFd, longest time.Duration) bool {
	ready, _ := unix.Poll(sockets, int((longest+time.Millisecond-1)/time.Millisecond))
	return ready > 0
}

func write(s socket, datagram []byte) { _, _ = unix.Write(int(s), datagram) }

func askForStamps(socket) {}

// inbox is the memory that a datagram is read into.
type inbox struct{ buffer [udp.MaxDatagram]byte }

// read returns a socket's next datagram, or nil. How long it had waited is not known here.
func (in *inbox) read(s socket) ([]byte, time.Duration) {
	size, err := unix.Read(int(s), in.buffer[:])
	if err != nil {
		return nil, 0
	}
	return in.buffer[:size], 0
}
