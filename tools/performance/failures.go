package main

import (
	"fmt"
	"math"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
)

const (
	failureNodes = 100
	failureShare = 0.95 // of the cut
	surveyPPS    = 300
)

// failure is one way in which a simpler scheduler goes wrong, and the scenario that shows it.
type failure struct {
	file, title, site string
	baselines         []string
}

var failures = []failure{
	{"plain", "Wandering packets", "spread", []string{"plain"}},
	{"stale", "Stale backlogs", "churn", []string{"push", "push-random"}},
	{"one-class", "Head-of-line blocking", "shortcut", []string{"one-class", "classes"}},
}

func failuresSection(l *lab) (string, error) {
	t := newTable("site, offered", "policy", "worst rate", "p99, s", "frames")
	pictures := ""
	for _, f := range failures {
		jobs, err := f.jobs(l)
		if err != nil {
			return "", err
		}
		outcomes, err := l.runAll(jobs)
		if err != nil {
			return "", err
		}
		var lags []series
		site := fmt.Sprintf("`%s`, %s", f.site, offered(jobs[0].Scenario))
		for i, o := range outcomes {
			t.row(site, "`"+o.Policy+"`", o.hardest().rate(), o.hardest().p99(), o.frames())
			site, lags = "", append(lags, series{o.Policy, o.Seconds[:min(len(o.Seconds), int(jobs[i].Duration.Seconds()))]})
		}
		picture, err := l.plotLags(f.file, f.title, lags)
		if err != nil {
			return "", err
		}
		pictures += picture
	}
	return paragraphs(t.String(), pictures), nil
}

// jobs has the default and each baseline near the cut. None is governed, since a governor would hide its queues at the publisher.
func (f failure) jobs(l *lab) (jobs []job, err error) {
	site, err := l.read(f.site + "-48")
	if err != nil {
		return nil, err
	}
	site.Name, site.Nodes = fmt.Sprintf("%s-%d", f.site, failureNodes), failureNodes
	if err := site.Reseed(site.Seed); err != nil {
		return nil, err
	}
	// The cut under churn is known only from a run.
	survey, err := l.runAll([]job{{Scenario: loaded(site, surveyPPS), policy: defaultPolicy}})
	if err != nil {
		return nil, err
	}
	cut := survey[0].hardest().cutPPS
	if math.IsNaN(cut) {
		return nil, fmt.Errorf("%s has no judged time in which to take its cut", site.Name)
	}
	for _, policy := range append([]string{defaultPolicy}, f.baselines...) {
		jobs = append(jobs, job{Scenario: loaded(site, math.Round(failureShare*cut)), policy: policy, ungoverned: true})
	}
	return jobs, nil
}

// loaded is a copy of a site under a steady load of full packets.
func loaded(site *scenario.Scenario, pps float64) *scenario.Scenario {
	s := *site
	s.Load = []scenario.Load{{PPS: pps, LeastBytes: packet.Capacity, MostBytes: packet.Capacity}}
	return &s
}
