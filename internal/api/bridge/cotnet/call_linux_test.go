package cotnet

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

func TestACallThatWasHalfOpenAndThenWaitedToBeAcceptedMayBeTheEarlier(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	withholding := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error { // the handshake's end then goes with the first bytes
		return socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0) })
	}}
	sender, err := withholding.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = sender.Close() }()
	next := Call{host: netip.MustParseAddr("127.0.0.1"), latest: time.Now()}
	time.Sleep(LastCall)
	_, _ = sender.Write([]byte("a"))
	time.Sleep(LastCall)
	connection, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	call := callOf(connection)
	for name, other := range map[string]Call{
		"itself":         call,
		"a datagram":     {},
		"another host's": {host: netip.MustParseAddr("127.0.0.2"), latest: next.latest},
		"one before it":  {host: next.host, latest: next.latest.Add(-2 * longestHandshake)},
	} {
		if call.MayBringWhatPreceded(other) {
			t.Errorf("it is taken to precede %s", name)
		}
	}
	if !call.MayBringWhatPreceded(next) {
		t.Errorf("%v is not taken to precede %v", call, next)
	}
}
