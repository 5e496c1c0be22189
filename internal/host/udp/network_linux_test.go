//go:build !portable

package udp

import (
	"net/netip"
	"testing"
)

func TestADatagramLeavesThoughItsSourceHasGone(t *testing.T) {
	from, err := Listen("0.0.0.0:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = from.Close() }()
	to, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = to.Close() }()
	gone := Route{To: to.Addr(), Source: netip.MustParseAddr("192.0.2.7")}
	for _, datagram := range []string{"one", "two", "three"} { // the first two are a train
		from.SendOn(gone, []byte(datagram))
	}
	if from.Flush(); from.unsent > 0 {
		t.Fatalf("%d were not sent: %v", from.unsent, from.lastRefusal)
	}
	served := serving(to)
	for _, want := range []string{"one", "two", "three"} {
		if got := nextServed(t, served); got != want {
			t.Errorf("got %q", got)
		}
	}
}
