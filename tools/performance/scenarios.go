package main

import (
	"fmt"
	"path/filepath"

	"tidecast/internal/lab/scenario"
)

func (l *lab) read(name string) (*scenario.Scenario, error) {
	return scenario.Read(filepath.Join(l.folder, name+".yaml"))
}

// offered describes a scenario's load.
func offered(s *scenario.Scenario) string {
	switch {
	case len(s.Load) != 1:
		return "varies"
	case s.Load[0].Max:
		return "max"
	}
	return fmt.Sprint(s.Load[0].PPS)
}

func scenariosSection(l *lab) (string, error) {
	paths, err := filepath.Glob(filepath.Join(l.folder, "*.yaml"))
	if err != nil {
		return "", err
	}
	var jobs []job
	for _, path := range paths {
		s, err := scenario.Read(path)
		if err != nil {
			return "", err
		}
		if s.Nodes <= l.nodes {
			jobs = append(jobs, job{Scenario: s, policy: defaultPolicy})
		}
	}
	if len(jobs) == 0 {
		return "", fmt.Errorf("%s has no .yaml file of up to %d nodes", l.folder, l.nodes)
	}
	outcomes, err := l.runAll(jobs)
	if err != nil {
		return "", err
	}
	t := newTable("scenario", "offered", "cut", "share", "p99, s", "frames")
	for i, o := range outcomes {
		f := o.figures()
		share, p99 := f.share(), f.p99()
		if churn := o.hardest(); o.Churn != nil {
			share, p99 = share+" ("+churn.share()+")", p99+" ("+churn.p99()+")"
		}
		t.row(o.Scenario, offered(jobs[i].Scenario), f.cut(), share, p99, o.frames())
	}
	return paragraphs(t.String(), outcomes.verdict()), nil
}
