package paths

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidecast"
	"tidecast/internal/testkit/denytest"
	"tidecast/internal/testkit/longtest"
)

const ipv6On = "echo 0 >/proc/sys/net/ipv6/conf/lan/accept_dad; echo 0 >/proc/sys/net/ipv6/conf/lan/disable_ipv6"

func TestDiscoveryWhateverTheAddresses(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ post, tablet, both string }{
		"single addresses":   {post: "10.0.0.1/32", tablet: "10.0.0.2/32"},
		"a subnet of two":    {post: "10.0.0.0/31", tablet: "10.0.0.1/31"},
		"point to point":     {post: "10.0.0.1 peer 10.9.9.9", tablet: "10.9.9.9 peer 10.0.0.1"},
		"masks that differ":  {post: "10.0.0.1/16", tablet: "10.0.0.2/24"},
		"unrelated subnets":  {post: "10.0.0.1/24", tablet: "192.168.7.2/24"},
		"and a gateway each": {post: "10.0.0.1/24", tablet: "192.168.7.2/24", both: "ip route add default via 10.9.9.9 dev lan onlink"},
		"link-local on many": {post: "169.254.0.1/16", tablet: "169.254.0.2/16", both: "ip link add idle type bridge; ip link set idle up; ip route prepend 169.254.0.0/16 dev idle"},
		"IPv6 alone":         {both: ipv6On},
		"IPv4 on one only":   {post: "10.0.0.1/24", both: ipv6On},
		"sources filtered":   {post: "10.0.0.1/32", tablet: "10.0.0.2/32", both: ipv6On + "; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			cable(s.post, s.tablet, "lan", c.post, c.tablet)
			s.post.sh("%s", c.both)
			s.tablet.sh("%s", c.both)
			s.startBoth()
			s.stream(100)
		})
	}
}

func TestNodesSayWhenTheSystemsFilterKeepsThemApart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, cure := range map[string]string{
		"IPv6": ipv6On, "a route": "ip route add default dev lan", "no filter": "echo 0 >/proc/sys/net/ipv4/conf/lan/rp_filter",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			cable(s.post, s.tablet, "lan", "10.0.0.1/24", "192.168.7.2/24")
			both := []*host{s.post, s.tablet}
			for _, h := range both {
				h.sh("echo 2 >/proc/sys/net/ipv4/conf/lan/rp_filter")
			}
			s.startBoth()
			for _, h := range both {
				h.awaitTrouble("rp_filter is dropping datagrams from another subnet, so no node there can be heard on lan:")
			}
			for _, h := range both {
				h.sh("%s", cure)
			}
			s.stream(100)
			s.tablet.await("an end to the trouble", func(s tidecast.Status) bool { return s.RadioTrouble == nil })
		})
	}
}

func TestDiscoveryOnALineThatCarriesNoBroadcasts(t *testing.T) {
	t.Parallel()
	for name, addresses := range map[string][2]string{
		"a subnet of two": {"10.0.0.0/31", "10.0.0.1/31"},
		"point to point":  {"10.0.0.1 peer 10.9.9.9", "10.9.9.9 peer 10.0.0.1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			cable(s.post, s.tablet, "line", addresses[0], addresses[1])
			s.post.filter("line", "ip daddr 255.255.255.255")
			s.tablet.filter("line", "ip daddr 255.255.255.255")
			s.startBoth()
			s.stream(100)
		})
	}
}

func TestLinkOutlivesNewAddressesAtBothEnds(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	s.startBoth()
	s.stream(100)
	s.post.sh("ip address flush dev lan; ip address add 10.0.5.1/24 dev lan")
	s.tablet.sh("ip address flush dev lan; ip address add 10.0.5.2/24 dev lan")
	s.stream(100)
}

// behindNAT puts the tablet behind a router, whose outer side is on the post's 10.0.0.0/24.
func (s *site) behindNAT() (router *host) {
	router = s.newHost("router")
	cable(s.post, router, "outer", "10.0.0.1/24", "10.0.0.254/24")
	cable(router, s.tablet, "inner", "192.168.1.1/24", "192.168.1.2/24")
	s.tablet.sh("ip route add default via 192.168.1.1")
	router.sh(`echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table nat
		add chain nat out { type nat hook postrouting priority 100; }; add rule nat out oif outer masquerade random
		add chain nat in { type nat hook prerouting priority -100; }'`)
	return router
}

func TestAnswersCrossANATFromTheAddressThatWasAsked(t *testing.T) {
	t.Parallel()
	for _, listen := range []string{":7379", "10.0.0.50:7379"} {
		t.Run(listen, func(t *testing.T) {
			s := newSite(t)
			s.behindNAT()
			s.post.sh("ip address add 10.0.0.50/24 dev outer")
			s.mate.sh("ip route add default via 172.31.0.1")
			s.post.start("--listen", listen, "--peer", "172.31.0.2")
			s.tablet.start("--peer", "10.0.0.50")
			s.stream(100)
		})
	}
}

func TestForwardedPortToASecondAddress(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.behindNAT().sh("nft add rule nat in iif outer udp dport 9000 dnat to 192.168.1.50:7379")
	s.tablet.sh("ip address add 192.168.1.50/24 dev inner")
	s.post.start("--peer", "10.0.0.254:9000")
	s.tablet.start()
	s.stream(100)
}

func TestBothEndsListEachOtherThroughAFirewall(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	s.post.sh("ip address add 10.0.1.50/24 dev lan")
	s.tablet.filter("lan", "ip saddr 10.0.1.1")
	s.post.start("--peer", "10.0.1.2")
	s.tablet.start("--no-discovery", "--peer", "10.0.1.50")
	s.stream(100)
}

func TestLinkFollowsANATThatChangesItsAddress(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	router := s.behindNAT()
	s.post.start()
	s.tablet.start("--peer", "10.0.0.1")
	s.stream(100)
	router.sh("ip address del 10.0.0.254/24 dev outer; ip address add 10.0.0.253/24 dev outer")
	s.post.awaitLink("the new address", func(l tidecast.LinkStatus) bool { return strings.HasPrefix(l.Path, "10.0.0.253:") })
	s.stream(100)
}

func TestAnswersMayReturnByAnotherCard(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("north", 1)
	s.plainCable("south", 2)
	s.post.sh("ip address add 10.1.1.1/32 dev lo; ip route add 10.2.2.2 via 10.0.2.2 src 10.1.1.1")
	s.tablet.sh("ip address add 10.2.2.2/32 dev lo; ip route add 10.1.1.1 via 10.0.1.1 src 10.2.2.2")
	s.post.start()
	s.tablet.start("--no-discovery", "--peer", "10.1.1.1")
	s.stream(100)
}

func TestNameThatResolvesOnlyLater(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("wan", 1)
	hosts := filepath.Join(s.dir, "hosts")
	s.tablet.sh("touch %s; mount --bind %[1]s /etc/hosts", hosts)
	s.post.start()
	s.tablet.start("--no-discovery", "--peer", "post.test")
	s.tablet.awaitTrouble("post.test")
	if err := os.WriteFile(hosts, []byte("10.0.7.7 post.test\n10.0.1.1 post.test\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.stream(100)
}

func TestListedPeersThatAreOffCrowdNothingOut(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	var peers []string
	for i := 250; i >= 2; i-- {
		peers = append(peers, fmt.Sprint("10.0.1.", i))
	}
	// A machine that grants large buffers would hide the fault.
	s.post.deny(denytest.SendBuffer)
	s.post.start("--peer", strings.Join(peers, ","))
	s.tablet.start("--no-discovery")
	s.feed()
	status := s.post.await("three spells of asking for absent hosts", func(s tidecast.Status) bool { return s.Uptime > 10 })
	if s.awaitProgress(); status.Counters.Unsent > 0 {
		t.Errorf("%d datagrams were not sent: %q", status.Counters.Unsent, status.RadioTrouble)
	}
}

func TestPeerWithNoRouteIsReported(t *testing.T) {
	s := newSite(t)
	s.tablet.start("--peer", "10.0.0.1")
	s.tablet.awaitTrouble("10.0.0.1:7379: network is unreachable")
	s.tablet.awaitTrouble("no network card is up")
}

func TestCardsThatCannotBeListedAndNoDefaultRoute(t *testing.T) {
	t.Parallel()
	noList := denytest.Rule{Call: unix.SYS_IOCTL, Error: unix.EACCES, Argument: 1, Value: unix.SIOCGIFCONF}
	t.Run("as on Android, at both ends", func(t *testing.T) {
		s := newSite(t)
		s.plainCable("lan", 1)
		s.post.deny(denytest.Netlink)
		s.tablet.deny(denytest.Netlink)
		s.startBoth()
		s.stream(100)
	})
	t.Run("by no means at all", func(t *testing.T) {
		s := newSite(t)
		s.plainCable("lan", 1)
		s.tablet.deny(denytest.Netlink, noList)
		s.tablet.start()
		s.tablet.awaitTrouble("cards cannot be listed")
		s.post.start()
		s.stream(100)
	})
}

func TestNodesThatListenOnTheirSecondAddressesFindEachOther(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	s.tablet.sh("ip address add 10.0.1.50/24 dev lan")
	s.post.start()
	s.tablet.filter("lan", "ip daddr 10.0.1.2")
	s.post.filter("lan", "ip saddr 10.0.1.50 udp dport 7378") // so the tablet must be the one to dial
	s.tablet.start("--listen", "10.0.1.50:7379")
	s.stream(100)
}

func TestANodeStartsBeforeItHasItsAddress(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	s.post.start()
	s.tablet.start("--listen", "10.0.1.50:7379")
	s.tablet.awaitTrouble("no network card is up")
	s.tablet.sh("ip address add 10.0.1.50/24 dev lan")
	s.stream(100)
}

func TestANodeLinksBeforeItHasItsHTTPAddress(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	token := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(token, []byte("0123456789abcdef"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.post.start()
	s.tablet.start("--http", "10.0.9.9:7380", "--token-file", token)
	s.post.await("links to both tablets", func(s tidecast.Status) bool { return len(s.Links) == 2 })
	s.tablet.sh("ip address add 10.0.9.9/32 dev lan")
	s.tablet.run(nil, program, "status", "--node", "10.0.9.9:7380", "--token-file", token)
}

// twoWaysOut gives the tablet a default route by each of two routers, of which it prefers the first.
func (s *site) twoWaysOut() {
	hub := s.newHost("hub")
	cable(s.post, hub, "outer", "10.0.0.1/24", "10.0.0.254/24")
	s.post.sh("ip route add 10.8.0.0/16 via 10.0.0.254")
	hub.sh("echo 1 >/proc/sys/net/ipv4/ip_forward")
	for i, card := range []string{"first", "second"} {
		cable(hub, s.tablet, card, fmt.Sprintf("10.8.%d.1/24", i), fmt.Sprintf("10.8.%d.2/24", i))
		s.tablet.sh("ip route add default via 10.8.%d.1 metric %d", i, 100+i)
	}
	hub.sh("nft 'add table watch; add chain watch in { type filter hook prerouting priority 0; }; add rule watch in iif first ip saddr 10.8.1.2 drop'")
}

func TestANodeKeepsToTheCardThatItListensOn(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.twoWaysOut()
	s.post.start()
	s.tablet.start("--listen", "10.8.1.2:7379", "--peer", "10.0.0.1")
	s.stream(100)
}
