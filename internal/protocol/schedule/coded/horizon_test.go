package coded

import (
	"math/rand/v2"
	"testing"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/testkit/scheduletest"
)

func TestASymbolFarPastTheHeadIsRefusedUnlessTheHeadIsStale(t *testing.T) {
	const base = 20
	for _, c := range []struct {
		head, block uint64
		taken       bool
	}{{base * mix.Size, base + 2, true}, {base * mix.Size, base + 16, false}, {0, base + 16, true}} {
		view := &schedule.View{Head: c.head, Pace: 30, Links: []schedule.LinkView{{Goodput: 100, GoodputIn: 100}}}
		store := &scheduletest.Store{T: t, Prefix: base * mix.Size}
		s := New(0, schedule.Config{Store: store, View: view, Random: rand.New(rand.NewPCG(1, 1)), MaxPacket: 32})
		s.Joined(0, 0)
		if got := s.Received(0, 0, append(appendHeader(nil, c.block, 0), "packet"...)); got != c.taken {
			t.Errorf("with the head at %d, a packet of block %d was taken: %v", c.head, c.block, got)
		}
	}
}

func TestThePostTakesNoSymbolForPacketsThatItHasNotMade(t *testing.T) {
	const made = mix.Size + 10
	for name, c := range map[string]struct {
		prefix, block uint64
		taken         bool
	}{"its newest block": {made, 1, false}, "the next": {made, 2, false}, "a block that it has lost part of": {made - 1, 1, true}} {
		links := []schedule.LinkView{{Goodput: 100, GoodputIn: 100}, {Goodput: 100, GoodputIn: 100}}
		view := &schedule.View{Post: true, Head: made, Pace: 30, Links: links}
		s := New(0, schedule.Config{Store: &scheduletest.Store{T: t, Prefix: c.prefix}, View: view, Random: rand.New(rand.NewPCG(1, 1)), MaxPacket: 32})
		s.Joined(0, 0)
		s.Joined(0, 1)
		s.Reported(0, 1, []byte{0, 1, 1, 1, 10})
		taken := s.Received(0, 0, append(appendHeader(nil, c.block, 20), "forged"...))
		if _, tag := s.Next(0, 1, nil); taken != c.taken || tag != 0 && !c.taken {
			t.Errorf("%s: a symbol was taken: %v, and passed on: %v", name, taken, tag != 0)
		}
	}
}
