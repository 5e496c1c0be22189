//go:build !portable

package udp

import (
	"fmt"
	"net/netip"
	"testing"
)

func TestWhoIsGreetedOnACard(t *testing.T) {
	own := func(texts ...string) (prefixes []netip.Prefix) {
		for _, text := range texts {
			prefixes = append(prefixes, netip.MustParsePrefix(text))
		}
		return prefixes
	}
	for _, c := range []struct {
		card         card
		listen, want string
	}{
		{card{addresses: own("10.0.0.1/24", "10.0.0.2/24", "10.1.0.1/16")}, "::", "10.0.0.1>255.255.255.255 10.1.0.1>255.255.255.255 "},
		{card{addresses: own("10.0.0.1/24", "10.0.0.2/24", "fe80::1/64")}, "10.0.0.2", "10.0.0.2>255.255.255.255 "},
		{card{addresses: own("10.0.0.1/24")}, "127.0.0.1", ""},
		{card{addresses: own("10.8.0.2/24"), tunnel: true}, "::", "10.8.0.2>255.255.255.255 10.8.0.2>10.8.0.255 "},
		{card{addresses: own("fe80::1/64")}, "::", "invalid IP>ff02::1%0 "},
	} {
		got := ""
		for _, b := range c.card.broadcasts(netip.MustParseAddr(c.listen)) {
			got += fmt.Sprint(b.Source, ">", b.To.Addr(), " ")
		}
		if got != c.want {
			t.Errorf("%v, listening on %s, greets %q", c.card, c.listen, got)
		}
	}
}

func TestAGreetingThatCameByNoKnownCardMakesNoPath(t *testing.T) {
	greeted := lan{broadcasts: []broadcast{{Route: Route{To: everyIPv4, Card: 2}}}}
	for card, want := range map[int]bool{0: false, 2: true, 3: false} {
		if got := greeted.covers(&Arrival{From: netip.MustParseAddrPort("10.0.0.2:7379"), Card: card}); got != want {
			t.Errorf("a greeting by card %d is taken: %v", card, got)
		}
	}
}
