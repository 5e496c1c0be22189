package coded

import (
	"testing"

	"tidecast/internal/protocol/schedule"
)

func TestANewFeederSendsNoPacketThatTheLastOneHasBrought(t *testing.T) {
	var q queue
	p := plan{sources: []source{unknownSource}, quota: 128}
	for place := range 50 {
		q.mine++
		p.earn(&q, gain{place: place})
		q.feed(false)
	}
	q.theirs = 45
	if q.feed(true); q.due != 5 || q.fresh&(1<<45-1) != 0 {
		t.Errorf("it owes %d symbols, and would begin with the packets %b", q.due, q.fresh)
	}
}

// The node has 1,000 packets of a stream of 50 a second.
func TestAFeederGivesWayOnlyToANeighbourThatHasTheStreamSooner(t *testing.T) {
	type link = schedule.LinkView
	for name, c := range map[string]struct {
		feeder, other link
		changes       bool
	}{
		"the feeder is behind":            {link{Prefix: 1000}, link{Prefix: 1035}, true},
		"it is a slow way into the crowd": {link{Prefix: 1035, OffChannel: true}, link{Prefix: 1035}, true},
		"it waits for the same channel":   {link{Prefix: 1035}, link{Prefix: 1035}, false},
		"it is only a hop behind":         {link{Prefix: 1000}, link{Prefix: 1005}, false},
		"the other is a slow way in":      {link{Prefix: 1000}, link{Prefix: 1035, OffChannel: true, GoodputIn: 40}, false},
		"the other is a fast way in":      {link{Prefix: 1000}, link{Prefix: 1035, OffChannel: true, GoodputIn: 400}, true},
	} {
		c.feeder.Uphill = true
		s := &Scheduler{neighbours: []*neighbour{{link: &c.feeder}, {port: 1, link: &c.other}}}
		s.View, s.windows[0].next = &schedule.View{Pace: 50, ChannelFull: true, SurelyFull: true}, 1000
		for range 200 {
			s.chooseFeeder(tick.Seconds())
		}
		if changed := s.feeder == s.neighbours[1]; changed != c.changes {
			t.Errorf("%s: a change of feeder is %v", name, changed)
		}
	}
}
