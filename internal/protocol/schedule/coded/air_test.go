package coded

import (
	"testing"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
)

func TestOnlyAPeerThatMissesTheAirIsServedPastItsQuotaWithNoWait(t *testing.T) {
	for name, c := range map[string]struct{ overhears, peerOverhears, waits bool }{
		"the peer is deaf":  {true, false, false},
		"this node is deaf": {false, true, true},
		"both hear":         {true, true, true},
		"nobody speaks":     {false, false, true},
	} {
		n := &neighbour{link: &schedule.LinkView{Overhears: c.overhears}, peer: peerState{overhears: c.peerOverhears}, plan: plan{quota: 16}}
		s := &Scheduler{}
		s.View = &schedule.View{Pace: 600, Patience: 1}
		blocks, why, ok := s.delay(n, 0, &queue{mine: mix.Size, theirs: mix.Size - 10, asked: 10, sent: 20})
		if !ok || why != requested || (blocks > 0) != c.waits {
			t.Errorf("%s: served %v for reason %d, behind %.1f blocks", name, ok, why, blocks)
		}
	}
}
