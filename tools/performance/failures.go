package main

import (
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/lab/scenario"
)

// failure is one way in which a simpler scheduler goes wrong, and the site that shows it.
type failure struct {
	file, title string
	site        role
	baselines   []string
}

var failures = []failure{
	{"plain", "Wandering packets", evenSpread, []string{"plain"}},
	{"stale", "Stale backlogs", churning, []string{"push", "push-random"}},
	{"one-class", "Head-of-line blocking", slowLink, []string{"one-class", "classes"}},
}

// failureLoads are shares of the cut: one with room to spare, and one near it, which is the one plotted.
var failureLoads = []float64{0.5, 0.95}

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
	return paragraphs(append(texts, measuredWith("--compare-nodes %d", l.compareNodes))...), err
}

// jobs has, for each load, the default as it ships and then every policy with no admission control.
func (f failure) jobs(site *scenario.Scenario, cut float64) (jobs []job) {
	for _, share := range failureLoads {
		loaded := *site
		loaded.Load = []scenario.Load{steadily(0, math.Round(share*cut))}
		jobs = append(jobs, job{Scenario: &loaded, policy: defaultPolicy})
		for _, policy := range append([]string{defaultPolicy}, f.baselines...) {
			jobs = append(jobs, job{Scenario: &loaded, policy: policy, ungoverned: true})
		}
	}
	return jobs
}

func (f failure) show(l *lab) (string, error) {
	site, err := l.find(f.site)
	if err != nil {
		return "", err
	}
	// The cut under churn is known only from a run.
	survey, err := l.runAll([]job{{Scenario: site, policy: defaultPolicy}})
	if err != nil {
		return "", err
	}
	cut := survey[0].hardest().cutPPS
	if math.IsNaN(cut) {
		return "", fmt.Errorf("%s has no judged time in which to take its cut", site.Name)
	}
	jobs := f.jobs(site, cut)
	outcomes, err := l.runAll(jobs)
	if err != nil {
		return "", err
	}
	t := newTable("offered", "policy", "admission", "worst rate", "p99", "worst lag", "frames per delivery", "wasted")
	nearest := jobs[len(jobs)-1].Load[0].PPS
	c := chart{file: f.file, title: fmt.Sprintf("%s, at %g packets/s", f.title, nearest), across: "seconds", up: "the worst tablet's lag, s"}
	for i, o := range outcomes {
		j, admission, line := jobs[i], "on", series{name: jobs[i].policy}
		if j.ungoverned {
			admission, line.name = "off", j.policy+", no admission"
		}
		worstLag := 0.0
		for _, second := range o.Seconds[:min(len(o.Seconds), int(j.Duration.Seconds()))] {
			line.values, worstLag = append(line.values, second.WorstLagS), max(worstLag, second.WorstLagS)
		}
		t.row(j.Load[0].PPS, "`"+j.policy+"`", admission, o.hardest().rate(), o.hardest().p99(), seconds(worstLag), o.frames(), o.wasted())
		if j.Load[0].PPS == nearest {
			c.series = append(c.series, line)
		}
	}
	picture, err := l.lines(c, nil)
	when := "The cut is %.0f."
	if survey[0].Churn != nil {
		when = "Rate and p99 are those of the churn, in which the mean cut is %.0f."
	}
	caption := fmt.Sprintf("### %s\n\nOn `%s`. "+when+"\n", f.title, cellText.Replace(site.Name), cut)
	return paragraphs(caption, t.String(), picture), err
}
