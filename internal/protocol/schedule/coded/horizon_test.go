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
