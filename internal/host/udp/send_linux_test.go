//go:build !portable

package udp

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestRefusedTrainIsSentSinglyAndAffectsOnlyItsRoute(t *testing.T) {
	var sockets [3]*Socket
	for i := range sockets {
		var err error
		if sockets[i], err = Listen("127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = sockets[i].Close() }()
	}
	from, refusing, other := sockets[0], sockets[1], sockets[2]
	if !from.trains {
		t.Skip("this kernel has no trains")
	}
	// The kernel refuses a train without checksums, as it does on a card that cannot make them.
	if err := from.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) }); err != nil {
		t.Fatal(err)
	}
	queue := func(to *Socket) (messages int) {
		from.Flush()
		for range 5 {
			from.SendTo(to.Addr(), make([]byte, 100))
		}
		return from.queued
	}
	if first, second, elsewhere := queue(refusing), queue(refusing), queue(other); first != 1 || second != 5 || elsewhere != 1 {
		t.Errorf("five datagrams made %d messages, then %d, and %d on another route", first, second, elsewhere)
	}
	served := serving(refusing)
	for i := range 10 {
		if size := len(nextServed(t, served)); size != 100 || from.unsent > 0 {
			t.Fatalf("datagram %d has %d bytes, and %d are unsent", i, size, from.unsent)
		}
	}
}
