package main

import (
	"fmt"
	"os/exec"

	"tidecast/internal/lab/scenario"
)

// returns are kinds of site that tools/returns/sites.py draws.
var returns = []struct {
	kind  string
	nodes int
	aimS  float64 // the staleness that is aimed at
	seeds int     // or 0 for as many as the other sections have
}{
	{"shift", 200, 2, 10}, {"long-shift", 200, 10, 0}, {"spread-shift", 200, 3, 0}, {"valley", 300, 3, 0},
	{"hall", 120, 5, 0}, {"towns", 160, 5, 0}, {"crossings", 120, 5, 0}, {"crowds", 80, 5, 0},
}

func (l *lab) drawReturn(kind string, seed uint64, nodes int) (*scenario.Scenario, error) {
	text, err := exec.CommandContext(l.ctx, "python3", "tools/returns/sites.py", kind, fmt.Sprint(seed), fmt.Sprint(nodes)).Output()
	if err != nil {
		return nil, fmt.Errorf("drawing %s: %w", kind, err)
	}
	return scenario.Parse(text)
}

func returnsSection(l *lab) (string, error) {
	var jobs []job
	for _, r := range returns {
		for seed := range uint64(max(r.seeds, l.seeds)) {
			s, err := l.drawReturn(r.kind, l.firstSeed+seed, r.nodes)
			if err != nil {
				return "", err
			}
			jobs = append(jobs, job{Scenario: s, policy: defaultPolicy})
		}
	}
	all, err := l.runAll(jobs)
	if err != nil {
		return "", err
	}
	t, rest := newTable("site", "nodes", "runs", "stale, s: median, worst", "aim", "caught up, s: worst"), all
	for _, r := range returns {
		runs := rest[:max(r.seeds, l.seeds)]
		rest = rest[len(runs):]
		_, usual, stalest := runs.spread(func(o *outcome) float64 { return o.StaleP95S })
		_, _, last := runs.spread(func(o *outcome) float64 { return o.CatchUpS })
		t.row("`"+r.kind+"`", r.nodes, len(runs), seconds(usual.StaleP95S)+", "+seconds(stalest.StaleP95S), r.aimS, seconds(last.CatchUpS))
	}
	return paragraphs(t.String(), all.verdict()), nil
}
