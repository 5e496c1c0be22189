package paths

import (
	"testing"

	"tidecast/internal/testkit/denytest"
	"tidecast/internal/testkit/longtest"
)

// joinAsAndroid treats "lan" as Android does a Wi-Fi with no internet: its routes serve only datagrams that name the card.
func (h *host) joinAsAndroid() {
	h.sh(`ip route del 10.0.1.0/24; ip route add 10.0.1.0/24 dev lan table 1001; ip route add default via 10.0.1.1 table 1001
		ip rule add iif lo oif lan lookup 1001`)
}

// addMobileData gives the host a default route that leads nowhere.
func (h *host) addMobileData() {
	h.sh(`ip link add cell type veth peer name tower; ip link set cell up; ip link set tower up
		ip address add 10.9.0.2/30 dev cell; ip route add default via 10.9.0.1`)
}

func TestListedPeersLinkOnAWiFiWithNoInternet(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		post, tablet  []string
		noData, quick bool
	}{
		"an address":        {tablet: []string{"--peer", "10.0.1.1"}, quick: true},
		"no mobile data":    {tablet: []string{"--peer", "10.0.1.1"}, noData: true},
		"beyond the router": {tablet: []string{"--peer", "172.31.0.1"}},
		"listed by a post":  {post: []string{"--peer", "10.0.1.2"}},
		"a name":            {tablet: []string{"--peer", "post.local"}},
		"bound to the card": {tablet: []string{"--peer", "10.0.1.1", "--listen", "10.0.1.2:7379"}},
	} {
		t.Run(name, func(t *testing.T) {
			if !c.quick {
				longtest.Only(t)
			}
			s := newSite(t)
			s.plainCable("lan", 1)
			s.post.sh("echo 1 >/proc/sys/net/ipv4/conf/lan/arp_ignore") // so its other address needs the gateway
			s.post.answerTo("post.local", "lan", [4]byte{10, 0, 1, 1})
			if s.tablet.joinAsAndroid(); !c.noData {
				s.tablet.addMobileData()
			}
			s.tablet.deny(denytest.Netlink)
			s.post.start(append(c.post, "--no-discovery", "--peer", "172.31.0.2")...)
			s.tablet.start(append(c.tablet, "--no-discovery")...)
			s.stream(100)
		})
	}
}

func TestAndroidsLinkWithOnlyIPv6(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"by discovery": nil, "by a card's name": {"--no-discovery", "--peer", "fe80::1%lan"}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			cable(s.post, s.tablet, "lan", "", "")
			s.post.sh(ipv6On + "; ip address add fe80::1/64 dev lan")
			s.tablet.sh(ipv6On)
			s.post.deny(denytest.Netlink)
			s.tablet.deny(denytest.Netlink)
			s.post.start()
			s.tablet.start(flags...)
			s.stream(100)
		})
	}
}
