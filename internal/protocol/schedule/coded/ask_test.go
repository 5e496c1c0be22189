package coded

import (
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
)

func TestARequestWaitsOnlyForLinksThatCouldBringTheBlock(t *testing.T) {
	s := &Scheduler{neighbours: []*neighbour{
		{port: 0, link: &schedule.LinkView{GoodputIn: 400, RoundTrip: 10 * time.Millisecond}},
		{port: 1, link: &schedule.LinkView{GoodputIn: 40, RoundTrip: 200 * time.Millisecond}},
		{port: 2, link: &schedule.LinkView{GoodputIn: 10, RoundTrip: 20 * time.Second}},
	}}
	for name, c := range map[string]struct {
		leads       byPort
		least, most float64
	}{
		"the others are behind":     {byPort{5}, 0.01, 0.02},
		"a slow radio leads too":    {byPort{5, 5}, 0.2, 0.3},
		"a thin line leads too":     {byPort{5, 0, 5}, 0.01, 0.02},
		"the thin line alone leads": {byPort{0, 0, 5}, 20, 21},
	} {
		if got := s.roundTrip(c.leads); got < c.least || got > c.most {
			t.Errorf("%s: it waits %.3f s", name, got)
		}
	}
}
