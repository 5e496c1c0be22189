package coded

import (
	"testing"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
)

func TestARelayThatFadesPassesOnAllThatALikeLinkBrings(t *testing.T) {
	const pace, onward = 100, 48
	for name, c := range map[string]struct {
		supplier, fading float64
		passesAll        bool
	}{
		"the rates differ by what fades explain": {53, 1.5, true},
		"the supplier is surely faster":          {80, 1.5, false},
		"steady links are measured well":         {53, 0, false},
	} {
		from := &neighbour{port: 0, link: &schedule.LinkView{GoodputIn: c.supplier}}
		to := &neighbour{port: 1, link: &schedule.LinkView{Goodput: onward, Fading: c.fading}}
		to.plan = plan{gains: pace, sources: []source{{supplied: c.supplier}, {}, {}}}
		s := &Scheduler{ports: []*neighbour{from, to, nil}, neighbours: []*neighbour{from, to}}
		s.View = &schedule.View{Pace: pace}
		s.replan(to)
		p := &to.plan
		if all := !p.full && p.sources[0].weight == 1 && p.quota >= mix.Size*c.supplier/pace+1; all != c.passesAll {
			t.Errorf("%s: the quota is %.1f, and a gain earns %.2f", name, p.quota, p.sources[0].weight)
		}
	}
}
