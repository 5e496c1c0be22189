package coded

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/testkit/scheduletest"
)

// Each side of a loop brings 30 packets of a block. The near side goes on to the next, and is asked for the other four.
func TestARepairShowsAShortfallOnlyOnceNoMoreIsComing(t *testing.T) {
	const near, far, each = 0, 1, 30
	for name, c := range map[string]struct {
		goesOn bool
		pause  time.Duration
		short  bool
	}{
		"the far side fades":         {false, time.Second, false},
		"it has gone on to the next": {true, time.Second, true},
		"it has stopped":             {false, 2500 * time.Millisecond, true},
	} {
		link := schedule.LinkView{Goodput: 27, GoodputIn: 27, RoundTrip: 2 * tick}
		view := &schedule.View{Head: 2 * mix.Size, Pace: 60, Patience: 1, Links: []schedule.LinkView{link, link}}
		s := New(0, schedule.Config{Store: &scheduletest.Store{T: t}, View: view, Random: rand.New(rand.NewPCG(1, 1)), MaxPacket: 32})
		s.Joined(0, near)
		s.Joined(0, far)
		s.Reported(0, near, []byte{0, 2, 2, 0})
		bring := func(now time.Duration, port control.Port, n uint64, flag byte) {
			s.Received(now, port, append(appendHeader(nil, n/mix.Size, flag|byte(n%mix.Size)), scheduletest.Content(n)...))
		}
		for n := range uint64(2 * each) {
			bring(0, control.Port(n%2), n, 0)
		}
		if bring(0, near, mix.Size, 0); c.goesOn {
			bring(0, far, mix.Size+1, 0)
		}
		for now := tick; now < c.pause; now += tick {
			s.Step(now)
		}
		for n := uint64(2 * each); n < mix.Size; n++ {
			bring(c.pause, near, n, promptedBit)
		}
		if shortfall := s.Pressure(near).Shortfall; shortfall > 0 != c.short {
			t.Errorf("%s: the shortfall is %.3f", name, shortfall)
		}
	}
}
