package paths

import (
	"fmt"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/denytest"
	"tidecast/internal/testkit/longtest"
)

// forbid has the host count the node's datagrams that come in by a card. The result fails the test if there were any.
func (h *host) forbid(card string) (check func()) {
	h.sh("nft 'add table inet paid; add chain inet paid in { type filter hook prerouting priority -300; }; add rule inet paid in iifname %s udp sport 7379 counter'", card)
	return func() {
		if rules := string(h.run(nil, "nft", "list", "table", "inet", "paid")); !strings.Contains(rules, "packets 0 ") {
			h.Errorf("datagrams left by the wrong card: %s", rules)
		}
	}
}

func (h *host) awaitCalm() {
	h.Helper()
	h.await("an end to the trouble", func(s tidecast.Status) bool { return s.RadioTrouble == nil })
}

func TestACardThatIsStuckCostsOnlyItsOwnLinks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, flags := range map[string][]string{"found": nil, "listed": {"--no-discovery", "--peer", "10.0.1.2,172.31.0.2,10.9.0.2"}} {
		t.Run(name, func(t *testing.T) {
			s := newPost(t, 3)
			s.mate, s.tablet = s.newHost("tablet-1"), s.newHost("tablet-2")
			behind := s.newHost("tablet-3")
			cable(s.post, s.mate, "mate", "172.31.0.1/24", "172.31.0.2/24")
			s.plainCable("lan", 1)
			cable(s.post, behind, "usb", "10.9.0.1/24", "10.9.0.2/24")
			// A machine that grants large buffers would hide the fault for longer.
			s.post.deny(denytest.SendBuffer)
			s.post.start(flags...)
			for _, h := range []*host{s.mate, s.tablet, behind} {
				h.start()
			}
			s.offer(3000)
			behind.await("the stream", func(s tidecast.Status) bool { return s.Delivered > 9000 })
			tc := fmt.Sprintf("nsenter -t %d -n tc qdisc", s.post.thread) // it cannot run under that denial
			s.mate.sh("%s add dev usb root handle 1: tbf rate 8bit burst 100000 limit 100000000; %[1]s add dev usb parent 1:1 pfifo limit 10000", tc)
			s.post.awaitTrouble("network card usb is stuck")
			s.awaitProgress()
			s.mate.sh("%s del dev usb root", tc)
			s.post.awaitCalm()
			had := behind.answer().Delivered
			behind.await("the stream again", func(s tidecast.Status) bool { return s.Delivered > had+100 })
		})
	}
}

func TestACardThatLosesTrainsIsSentSingleDatagrams(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	s.tablet.filter("lan", "meta length > 1500")
	s.startBoth()
	s.offer(3000)
	s.post.awaitTrouble("on lan loses datagrams that are sent in batches")
	made := s.post.answer().Delivered
	s.tablet.await("the stream", func(s tidecast.Status) bool { return s.Delivered > made+3000 })
	s.tablet.pass("lan")
	s.post.awaitCalm()
}

func TestACardThatWorksIsUsedThoughItIsDormant(t *testing.T) {
	s := newSite(t)
	s.plainCable("air", 1)
	s.tablet.sh("ip link set air down; ip link set air mode dormant; ip link set air up; until ip link show air | grep -q state.DORMANT; do sleep 0.1; done")
	s.startBoth()
	s.stream(100)
}

func TestACardMayBeAbsentAtFirstAndPluggedInAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ post, tablet, flags string }{
		"no flags":         {"10.0.1.1/24", "10.0.1.2/24", ""},
		"IPv4":             {"10.0.1.1/24", "10.0.1.2/24", "--listen 10.0.1.2:7379 --no-discovery --peer 10.0.1.1"},
		"IPv6":             {"fd00::1/64", "fd00::2/64", "--listen [fd00::2]:7379 --no-discovery --peer fd00::1"},
		"link-local":       {"fe80::1/64", "fe80::2/64", "--listen [fe80::2%lan]:7379"},
		"a peer with zone": {"fe80::1/64", "fe80::2/64", "--no-discovery --peer fe80::1%lan"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.post.start()
			s.tablet.start(strings.Fields(c.flags)...)
			s.tablet.awaitTrouble("no network card")
			for range 2 {
				cable(s.post, s.tablet, "lan", "", "")
				s.post.sh("%s; ip address add %s dev lan", ipv6On, c.post)
				s.tablet.sh("%s; ip address add %s dev lan", ipv6On, c.tablet)
				s.stream(100)
				s.tablet.sh("ip link del lan")
				s.tablet.await("the link's end", func(s tidecast.Status) bool { return len(s.Links) == 0 })
			}
		})
	}
}

func TestNothingLeavesByAnotherCardWhileTheOneThatIsListenedOnIsOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ net, mask, listen string }{
		"IPv4": {"10.%d.0.%d", "/24", "10.2.0.2:7379"}, "IPv6": {"fd00:%d::%d", "/64", "[fd00:2::2]:7379"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			at := func(net, host int) string { return fmt.Sprintf(c.net, net, host) }
			hub := s.beyondAHub(at, c.mask)
			check := hub.forbid("paid")
			s.post.start()
			s.tablet.start("--listen", c.listen, "--peer", at(9, 2), "--peer", at(2, 7))
			s.stream(100)
			for _, h := range []*host{hub, s.tablet} { // first the carrier goes, and then the card
				h.sh("ip link set free down")
				s.tablet.awaitTrouble("no network card is up")
				s.tablet.letRun(2)
				h.sh("ip link set free up")
				s.tablet.sh("ip route replace default via %s metric 101", at(2, 1))
				s.stream(100)
			}
			check()
		})
	}
}
