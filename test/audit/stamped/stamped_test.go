package stamped

import (
	"net/netip"
	"testing"
	"time"
)

// The kernel begins to stamp a little after it is first asked to, and dates earlier datagrams as they are read.
func TestADatagramThatIsReadLateIsDatedWhenItWasSent(t *testing.T) {
	const late = 50 * time.Millisecond
	socket, err := Listen(netip.MustParseAddr("127.0.0.1"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }() // nothing is buffered
	for began := time.Now(); time.Since(began) < time.Minute; {
		before := time.Now()
		if _, err := socket.WriteTo([]byte("frame"), socket.LocalAddr()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(late)
		got, sent, err := socket.Next()
		if err != nil || string(got) != "frame" {
			t.Fatalf("got %q, %v", got, err)
		}
		if sent.Sub(before).Abs() < late/2 {
			return
		}
	}
	t.Error("every datagram was dated when it was read")
}
