package udp

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

func (s *station) Overhear(_ time.Duration, _ radio.Addr, frame []byte) {
	s.heard = append(s.heard, "overheard "+string(frame))
}

func cardWith(index int, addresses ...string) card {
	c := card{index: index}
	for _, address := range addresses {
		c.addresses = append(c.addresses, netip.MustParsePrefix(address))
	}
	return c
}

func TestAPathsGroupIsOnItsOwnWire(t *testing.T) {
	tunnel := cardWith(4, "10.8.0.1/24")
	tunnel.tunnel = true
	cards := []card{cardWith(1, "127.0.0.1/8"), cardWith(2, "10.0.0.1/24", "10.0.1.1/24", "fe80::1/64"), cardWith(3, "10.0.3.1/24"), tunnel}
	for name, c := range map[string]struct {
		bound, to  string
		card, want int
		source     string
	}{
		"found by a greeting":       {"::", "10.0.3.2", 3, 3, "10.0.3.1"},
		"on the second subnet":      {"::", "10.0.1.2", 2, 2, "10.0.1.1"},
		"on a subnet of its own":    {"::", "192.168.0.2", 2, 2, "10.0.0.1"},
		"by IPv6":                   {"::", "fe80::2%2", 2, 2, "invalid IP"},
		"listed, on the wire":       {"::", "10.0.3.2", 0, 3, "10.0.3.1"},
		"listed, beyond a router":   {bound: "::", to: "192.168.0.2"},
		"through a tunnel":          {bound: "::", to: "10.8.0.2", card: 4},
		"on loopback":               {bound: "::", to: "127.0.0.1", card: 1},
		"while bound to loopback":   {bound: "127.0.0.1", to: "10.0.0.2"},
		"while bound to other card": {bound: "10.0.3.1", to: "10.0.0.2"},
	} {
		var l lan
		for _, card := range cards {
			l.groups = append(l.groups, card.groups(netip.MustParseAddr(c.bound))...)
		}
		g := l.groupBy(&path{Route: Route{To: netip.AddrPortFrom(netip.MustParseAddr(c.to), DefaultPort), Card: c.card}})
		if (g == nil) != (c.want == 0) || g != nil && (g.Card != c.want || g.Source.String() != c.source || g.To.Port() != DiscoveryPort) {
			t.Errorf("a peer %s has the group %+v", name, g)
		}
	}
}

const wifi = 2

// spoken is what a station sends for a call of Speak, once it is on a Wi-Fi.
func (s *station) spoken(to radio.Addr, text string) []flight {
	c, everywhere := cardWith(wifi, s.address.Addr().String()+"/24"), netip.IPv4Unspecified()
	s.lan, s.net.sent = lan{broadcasts: c.broadcasts(everywhere), groups: c.groups(everywhere)}, nil
	s.Speak(to, []byte(text))
	return s.net.sent
}

func TestGroupFramesAreHeardOnlyFromOthersOfTheSiteOnAGreetedCard(t *testing.T) {
	n, a, b := linkedPair(t)
	bystander, stranger := n.start(3, "site", 4, 1), n.start(4, "another site", 4, 1)
	n.run(2 * time.Second)
	for _, s := range n.stations {
		if sent := s.spoken(bystander.self, "to no link"); sent != nil {
			t.Errorf("%v spoke with no link", s.address)
		}
	}
	if a.GroupOf(b.self) != wifi || a.GroupOf(bystander.self) != wifi || a.GroupOf(stranger.self) != 0 {
		t.Errorf("the groups are %d, %d and %d", a.GroupOf(b.self), a.GroupOf(bystander.self), a.GroupOf(stranger.self))
	}
	text := strings.Repeat("x", radio.MaxFrame)
	sent := a.spoken(b.self, text)
	if len(sent) != 1 {
		t.Fatalf("sent %d datagrams", len(sent))
	}
	for _, s := range n.stations {
		for _, datagram := range [][]byte{sent[0].data, sent[0].data[:groupHeader], sent[0].data[:3], nil, append(slices.Clone(sent[0].data), 0)} {
			s.hearShared(n.now, &Arrival{From: a.address, Card: wifi, Datagram: datagram}, s)
		}
		if choosesCards {
			s.hearShared(n.now, &Arrival{From: a.address, Card: wifi + 1, Datagram: sent[0].data}, s)
		}
	}
	a.expect(t)
	b.expect(t, "overheard "+text)
	bystander.expect(t, "overheard "+text)
	stranger.expect(t)
}
