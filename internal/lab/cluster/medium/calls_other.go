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

// read hands over some of a socket's datagrams, and reports whether there may be more. How long they had waited is not known here.
func (in *inbox) read(s socket, handle func(datagram []byte, waited time.Duration)) bool {
	for range inboxSize {
		size, err := unix.Read(int(s), in.buffer[:])
		if err != nil {
			return false
		}
		handle(in.buffer[:size], 0)
	}
	return true
}
