package pager

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

func (s *site) fill(count int) {
	for range count {
		s.add(packet.Record{Counter: s.updates + 1, Body: []byte("filler")})
	}
}

// restartWithout starts the post again, and has it lack those packets.
func (s *site) restartWithout(lost map[uint64]bool) {
	s.postLacks = lost
	s.open(len(s.log))
}

func TestEveryMendReachesTheTabletsOfAQuietSite(t *testing.T) {
	for variant := range 8 {
		restarts, holeStays, removes := variant&1 != 0, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprintf("restart %t, another hole %t, a removal %t", restarts, holeStays, removes), func(t *testing.T) {
			s := newSite(t)
			s.publish(packet.Label{Subject: "road"}, 10)
			s.fill(99)
			s.publish(packet.Label{Subject: "road", Removes: removes}, 20)
			s.fill(100)
			s.restartWithout(map[uint64]bool{50: holeStays, 100: true})
			s.fill(1200)
			running := s.newNode()
			if !running.read() || running.values["road"] == s.fold()["road"] {
				t.Fatal("the hole has hidden nothing")
			}
			if s.post.lost = map[uint64]bool{50: holeStays}; restarts {
				s.restartWithout(s.post.lost)
			}
			s.idle(time.Minute)
			for _, tablet := range []*node{running, s.newNode()} {
				if partial := tablet.read(); partial != holeStays || tablet.values["road"] != s.fold()["road"] {
					t.Errorf("a tablet has %v, and is partial: %t", tablet.values, partial)
				}
			}
			s.expectRest()
		})
	}
}

func TestAHoleThatIsFilledBitByBitCostsOneMend(t *testing.T) {
	for _, stays := range []bool{false, true} {
		s, lost := newSite(t), map[uint64]bool{}
		s.feed(100, 100, 900)
		for n := range uint64(20) {
			lost[n] = true
		}
		s.restartWithout(lost)
		s.fill(1200)
		s.idle(time.Minute)
		tablet, before := s.newNode(), len(s.log)
		tablet.read()
		for n := range uint64(20) {
			lost[n] = stays && n == 19
			s.idle(3 * time.Second)
		}
		s.idle(time.Minute)
		if pages := s.pagePackets(before); pages > 250 {
			t.Errorf("the post has made %d packets of pages", pages)
		}
		if partial := tablet.read(); partial != stays || len(tablet.values) < 99 {
			t.Errorf("a tablet has %d values, and is partial: %t", len(tablet.values), partial)
		}
	}
}

func (s *site) expectRest() {
	s.idle(time.Minute)
	before := len(s.log)
	if s.idle(10 * time.Second); len(s.log) > before {
		s.Errorf("the idle post has made %d more packets", len(s.log)-before)
	}
}

func TestAPostRestsThoughItsTableIsEmptyAndPartial(t *testing.T) {
	s := newSite(t)
	s.fill(100)
	s.restartWithout(map[uint64]bool{50: true})
	s.publish(packet.Label{Subject: "boat", Expires: 15 * time.Second}, 10)
	s.fill(1900)
	if s.expectRest(); !s.newNode().read() {
		t.Error("a tablet is not partial")
	}
}

func TestATabletLooksAgainForEachOfItsHoles(t *testing.T) {
	s := newSite(t)
	s.feed(100, 100, 10)
	tablet := s.newNode()
	tablet.lost = map[uint64]bool{30: true, 60: true}
	tablet.read()
	tablet.lost[60], tablet.got[60], tablet.watch.OnlyExact = false, false, true
	if !tablet.read() || len(tablet.values) != 99 {
		t.Errorf("it has %d values", len(tablet.values))
	}
}

func TestAPostRestsThoughAValueFitsNoPage(t *testing.T) {
	s := newSite(t)
	s.publish(packet.Label{Subject: "a"}, 30_000)
	s.publish(packet.Label{Subject: "b"}, 100_000)
	s.fill(5000)
	s.expectRest()
}

func TestPagesThatAwaitTheirMarkCallForNoMoreSweeps(t *testing.T) {
	const lag = 400
	s := newSite(t)
	s.feed(2600, 100, 900)
	s.unmarkedFrom = len(s.log)
	s.feed(lag, 100, 900)
	end := len(s.log)
	for range 6000 {
		if s.unmarkedFrom = len(s.log) - lag; len(s.log) > end+2*lag+packet.PageSlot {
			t.Fatalf("the idle post has made %d packets", len(s.log)-end)
		}
		s.idle(10 * time.Millisecond)
	}
}
