package paths

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
)

// beyondAHub puts the post beyond a router, which the tablet reaches by a paid card that it prefers, and by a free one.
func (s *site) beyondAHub(at func(net, host int) string, mask string) (hub *host) {
	hub = s.newHost("hub")
	for _, h := range []*host{hub, s.post, s.tablet} {
		h.sh("cd /proc/sys/net/ipv6/conf/default; echo 0 >accept_dad; echo 0 >disable_ipv6; echo 1 >keep_addr_on_down")
	}
	hub.sh("echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding")
	cable(hub, s.post, "outer", at(9, 1)+mask, at(9, 2)+mask)
	s.post.sh("ip route add default via %s", at(9, 1))
	for i, card := range []string{"paid", "free"} {
		cable(hub, s.tablet, card, at(i+1, 1)+mask, at(i+1, 2)+mask)
		s.tablet.sh("ip route add default via %s metric %d", at(i+1, 1), 100+i)
	}
	return hub
}

func (h *host) letRun(seconds float64) {
	since := h.answer().Uptime
	h.await("some rounds", func(s tidecast.Status) bool { return s.Uptime > since+seconds })
}

func TestANodeLinksOnceItsFreshIPv6AddressIsUsable(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.beyondAHub(func(net, host int) string { return fmt.Sprintf("fd00:%d::%d", net, host) }, "/64")
	s.post.start()
	s.tablet.sh("cd /proc/sys/net/ipv6/conf/free; echo 1 >accept_dad; echo 4 >dad_transmits; ip address add fd00:2::7/64 dev free")
	s.tablet.start("--listen", "[fd00:2::7]:7379", "--peer", "fd00:9::2")
	s.stream(100)
}

func TestANameIsLookedUpOnlyByTheCardThatIsListenedOn(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	hub := s.beyondAHub(func(net, host int) string { return fmt.Sprintf("10.%d.0.%d", net, host) }, "/24")
	hub.sh("nft 'add table inet names; add chain inet names in { type filter hook prerouting priority -300; }'")
	questionsBy := func(card string) bool {
		return !strings.Contains(string(hub.run(nil, "nft", "list", "counter", "inet", "names", card)), "packets 0 ")
	}
	for _, card := range []string{"paid", "free"} {
		hub.sh("nft 'add counter inet names %s; add rule inet names in iifname %[1]s udp dport { 53, 5353 } counter name %[1]s'", card)
	}
	s.tablet.sh("echo nameserver 10.9.0.1 >%s; mount --bind %[1]s /etc/resolv.conf", filepath.Join(s.dir, "resolv.conf"))
	s.tablet.start("--listen", "10.2.0.2:7379", "--peer", "post.test", "--peer", "post.local")
	s.tablet.awaitTrouble("post.test")
	s.tablet.awaitTrouble("post.local")
	hub.sh("ip link set free down")
	s.tablet.awaitTrouble("nothing leaves")
	if s.tablet.letRun(5); questionsBy("paid") || !questionsBy("free") {
		t.Errorf("the questions came so: %s", hub.run(nil, "nft", "list", "counters"))
	}
}

func TestAStuckCardIsKnownThoughARuleChoosesIt(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	hub := s.newHost("hub")
	hub.sh("echo 1 >/proc/sys/net/ipv4/ip_forward")
	cable(s.post, hub, "usb", "10.9.0.1/24", "10.9.0.2/24")
	cable(s.tablet, hub, "hill", "10.4.0.1/24", "10.4.0.2/24")
	s.tablet.sh("ip route add default via 10.4.0.2")
	s.post.sh("ip route add default via 172.31.0.2; ip route add default via 10.9.0.2 table 2; ip rule add from 10.9.0.1 table 2")
	s.post.start()
	s.tablet.start("--no-discovery", "--peer", "10.9.0.1")
	s.offer(3000)
	s.tablet.await("the stream", func(s tidecast.Status) bool { return s.Delivered > 3000 })
	s.post.sh("tc qdisc add dev usb root handle 1: tbf rate 8bit burst 1600 limit 100000000; tc qdisc add dev usb parent 1:1 pfifo limit 10000")
	status := s.post.await("word of a stuck card", func(s tidecast.Status) bool { return strings.Contains(fmt.Sprint(s.RadioTrouble), "is stuck") })
	if said := fmt.Sprint(status.RadioTrouble); strings.Contains(said, "mate is stuck") {
		t.Errorf("the post says %s", said)
	}
}

func TestManyCardsTakeFewOpenFiles(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.tablet.sh("for i in $(seq 80); do ip link add a$i up type veth peer name b$i; ip link set b$i up; ip address add 10.7.$i.1/24 dev a$i; done")
	s.plainCable("lan", 1)
	s.startBoth()
	s.stream(100)
	if open := strings.Count(string(s.tablet.run(nil, "ss", "-Huan")), "\n"); open == 0 || open > 32 {
		t.Errorf("the tablet has %d sockets", open)
	}
}
