package paths

import (
	"fmt"
	"testing"

	"tidecast/internal/testkit/longtest"
)

const (
	fullSize = 1407
	headers  = 20 + 8 // of IPv4 and UDP
)

func (s *site) plainCable(card string, subnet int) {
	cable(s.post, s.tablet, card, fmt.Sprintf("10.0.%d.1/24", subnet), fmt.Sprintf("10.0.%d.2/24", subnet))
}

func (s *site) startBoth() {
	s.post.start()
	s.tablet.start()
}

// tunnel silently drops packets over a size, both ways.
func (s *site) tunnel(card string, limit int) {
	s.post.filter(card, fmt.Sprint("ip length > ", limit))
	s.tablet.filter(card, fmt.Sprint("ip length > ", limit))
}

func TestStreamCrossesAPathThatDropsLargeDatagrams(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		limit  int
		narrow func(s *site, limit int)
	}{
		"a tunnel":        {1280, func(s *site, limit int) { s.tunnel("wan", limit) }},
		"a tiny tunnel":   {296, func(s *site, limit int) { s.tunnel("wan", limit) }},
		"the card's own":  {1000, func(s *site, limit int) { s.post.sh("ip link set wan mtu %d", limit) }},
		"only one way in": {576, func(s *site, limit int) { s.tablet.filter("wan", fmt.Sprint("ip length > ", limit)) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.plainCable("wan", 1)
			s.singly("wan")
			c.narrow(s, c.limit)
			s.startBoth()
			s.stream(300)
			s.post.awaitSize(c.limit - headers)
		})
	}
}

// singly keeps trains of datagrams from crossing a virtual cable whole, as they never cross a real one.
func (s *site) singly(card string) {
	s.post.sh("ip link set %s gso_max_segs 1", card)
	s.tablet.sh("ip link set %s gso_max_segs 1", card)
}

func TestPathThatShrinksInMidStream(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("wan", 1)
	s.singly("wan")
	s.startBoth()
	s.feed()
	s.awaitProgress()
	s.post.awaitSize(fullSize)
	s.tunnel("wan", 900)
	s.post.awaitSize(900 - headers)
	s.awaitProgress()
}

func TestCableIsUsedBesideAWiFiThatIsolatesItsClients(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, subnets := range map[string][2]int{"in two subnets": {1, 2}, "in the same subnet": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			cable(s.post, s.tablet, "before", fmt.Sprintf("10.0.%d.11/24", subnets[0]), fmt.Sprintf("10.0.%d.12/24", subnets[0]))
			s.plainCable("cable", subnets[1])
			cable(s.post, s.tablet, "after", "10.0.9.1/24", "10.0.9.2/24")
			for _, card := range []string{"before", "after"} {
				s.post.filter(card, "meta pkttype host")
				s.tablet.filter(card, "meta pkttype host")
			}
			s.startBoth()
			s.stream(300)
			s.post.awaitCard("cable")
		})
	}
}

func TestPathThatWorksOneWayIsPassedOver(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("north", 1)
	s.plainCable("south", 2)
	s.plainCable("cable", 3)
	s.post.filter("north", "meta pkttype host")
	s.tablet.filter("south", "meta pkttype host")
	s.startBoth()
	s.stream(300)
}

func TestLinkMovesToACableAndBackWhenThatIsCut(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("radio", 1)
	s.shape("radio", "500kbit")
	s.startBoth()
	s.feed()
	s.post.awaitCard("radio")
	s.plainCable("cable", 2)
	s.post.awaitCard("cable")
	s.awaitProgress()
	s.tablet.filter("cable", "")
	s.post.awaitCard("radio")
	s.awaitProgress()
}

func TestLinkLeavesAPathThatGrowsWorse(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, spoil := range map[string]func(s *site){
		"slow":  func(s *site) { s.shape("first", "500kbit") },
		"lossy": func(s *site) { s.tablet.filter("first", "numgen random mod 10 < 4") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.plainCable("first", 1)
			s.plainCable("second", 2)
			s.tablet.filter("second", "")
			s.startBoth()
			s.feed()
			s.post.awaitCard("first")
			s.tablet.pass("second")
			spoil(s)
			s.post.awaitCard("second")
			s.awaitProgress()
		})
	}
}
