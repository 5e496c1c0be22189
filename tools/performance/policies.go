package main

import (
	"slices"
)

// grid runs each policy on each role's site. Outcomes are by role, then policy.
func (l *lab) grid(roles []role, policies []string) ([][]*outcome, error) {
	var jobs []job
	for _, r := range roles {
		s, err := l.find(r)
		if err != nil {
			return nil, err
		}
		for _, policy := range policies {
			jobs = append(jobs, job{Scenario: s, policy: policy})
		}
	}
	outcomes, err := l.runAll(jobs)
	return slices.Collect(slices.Chunk(outcomes, len(policies))), err
}

func policiesSection(l *lab) (string, error) {
	policies := []string{defaultPolicy, "classes", "one-class", "push-random"}
	rows, err := l.grid([]role{
		flatOut("steady-max", "spread", "steady"), flatOut("bridges"), flatOut("tight"), flatOut("mixed"), flatOut("levee"),
	}, policies)
	if err != nil {
		return "", err
	}
	c := chart{file: "policies", title: "The worst tablet's share of the cut, flat out", up: "share"}
	headings := []any{"scenario", "cut"}
	for _, policy := range policies {
		headings, c.series = append(headings, "`"+policy+"`"), append(c.series, series{name: policy})
	}
	t := newTable(headings...)
	var labels []string
	for _, row := range rows {
		cells := []any{row[0].Scenario, row[0].figures().cut()}
		for i, o := range row {
			cells = append(cells, o.figures().share()+", "+o.figures().p99())
			c.series[i].values = append(c.series[i].values, o.figures().ofCut)
		}
		t.row(cells...)
		labels = append(labels, row[0].Scenario)
	}
	picture, err := l.bars(c, labels)
	return paragraphs(t.String(), picture, measuredWith("--compare-nodes %d", l.compareNodes)), err
}
