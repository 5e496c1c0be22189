package campaign

import (
	"cmp"
	"math/rand/v2"
	"time"

	"tidecast/internal/lab/scenario"
)

// drawReports has a random stream of its own, so that it changes nothing else in a trial, but that one with reports has orders too.
func drawReports(t *Trial) {
	s := t.Scenario
	d := &drawing{Rand: rand.New(s.Random(scenario.ForReports))}
	if d.IntN(8) >= 3 {
		return
	}
	for range 1 + d.IntN(4) {
		r := pick(d,
			scenario.Reports{Every: 2 * time.Second, Bytes: 60, Subject: "position"},
			scenario.Reports{Every: 700 * time.Millisecond, Bytes: 200},
			scenario.Reports{Every: 3 * time.Second, Bytes: pick(d, 40, 2500), Urgent: true, Subject: pick(d, "", "position")},
			scenario.Reports{Every: 10 * time.Second, Bytes: 20_000},
		)
		r.Until = min(s.Duration, 40*time.Second)
		if r.Subject == "" || r.Urgent {
			r.Nodes = d.Perm(s.Nodes)[:1+d.IntN(3)]
		}
		s.Reports = append(s.Reports, r)
	}
	t.RetryReports, t.UrgentEvery = pick(d, 0, 1, 3, 10), cmp.Or(t.UrgentEvery, 50)
}
