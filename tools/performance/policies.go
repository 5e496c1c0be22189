package main

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/lab/check"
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
			jobs = append(jobs, job{s, policy})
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
	return paragraphs(t.String(), picture, l.measuredWith(fmt.Sprintf("--nodes %d", l.nodes))), err
}

// failure is one way in which a simpler scheduler goes wrong, and the site that shows it.
type failure struct {
	file, title string
	site        role
	baselines   []string
	up          string
	measure     func(check.Second) float64
}

func worstLag(s check.Second) float64  { return s.WorstLagS }
func worstRate(s check.Second) float64 { return s.Worst }

var failures = []failure{
	{"plain", "Plain back-pressure", evenSpread, []string{"plain"}, "the worst tablet's lag, s", worstLag},
	{"stale", "Pushing on stale backlogs under churn", churning, []string{"push", "push-random"}, "the worst tablet's packets/s", worstRate},
	{"one-class", "One in-order class behind a slow link", slowLink, []string{"one-class"}, "the worst tablet's packets/s", worstRate},
}

func failuresSection(l *lab) (string, error) {
	texts := make([]string, len(failures))
	var group errgroup.Group
	for i, f := range failures {
		group.Go(func() (err error) {
			texts[i], err = f.show(l)
			return err
		})
	}
	err := group.Wait()
	return paragraphs(append(texts, l.measuredWith(fmt.Sprintf("--nodes %d", l.nodes)))...), err
}

func (f failure) show(l *lab) (string, error) {
	policies := append([]string{defaultPolicy, "classes"}, f.baselines...)
	rows, err := l.grid([]role{f.site}, policies)
	if err != nil {
		return "", err
	}
	t := newTable("policy", "worst rate", "share", "p99", "p99 in the mesh", "settled backlog", "frames per delivery", "wasted", "promises")
	c := chart{file: f.file, title: f.title, across: "seconds", up: f.up}
	for i, o := range rows[0] {
		got := o.hardest()
		t.row("`"+policies[i]+"`", got.rate(), got.share(), got.p99(), seconds(o.Whole.P99S), o.backlog(), o.frames(), o.wasted(), o.promises())
		line := series{name: policies[i]}
		for _, second := range o.Seconds {
			line.values = append(line.values, f.measure(second))
		}
		c.series = append(c.series, line)
	}
	picture, err := l.lines(c, nil)
	first, when := rows[0][0], "settled"
	if first.Churn != nil {
		when = "those of the churn"
	}
	caption := fmt.Sprintf("### %s\n\nOn %s, %d nodes, at %g packets/s. Rate, share and p99 are %s.\n",
		f.title, cellText.Replace(first.Scenario), first.Nodes, f.site.load.PPS, when)
	return paragraphs(caption, t.String(), picture), err
}
