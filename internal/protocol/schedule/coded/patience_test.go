package coded

import (
	"testing"

	"tidecast/internal/protocol/schedule"
)

func TestALinkThatFadesPutsOffAnOverrunOnlyWhileItIsBehind(t *testing.T) {
	s := &Scheduler{Config: schedule.Config{View: &schedule.View{Pace: 320, Patience: 1}}}
	for backlog, putOff := range map[float64]bool{0.02: false, 1: true} {
		n := &neighbour{link: &schedule.LinkView{Fading: 1}, plan: plan{quota: 16, backlog: backlog}}
		last := &queue{mine: 17, theirs: 16, sent: 16, due: 1}
		if blocks, _, _ := s.delay(n, 0, last); blocks > 1 != putOff {
			t.Errorf("with %v s owed, a block's last symbol goes behind %.1f newer blocks", backlog, blocks)
		}
	}
}
