package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidecast/internal/lab/scenario"
)

// role is a kind of site that a comparison needs.
type role struct {
	names []string      // that its file may have, with or without "-NODES"
	load  scenario.Load // whatever the file's
}

var (
	evenSpread = role{[]string{"spread", "steady"}, target}
	churning   = role{[]string{"churn"}, target}
	slowLink   = role{[]string{"shortcut", "slow-link"}, target}
)

func flatOut(names ...string) role { return role{names, unlimited} }

// find reads a role's file, and lays a generated site out at the size for comparisons.
func (l *lab) find(r role) (*scenario.Scenario, error) {
	var tried []string
	for _, name := range r.names {
		for _, file := range []string{fmt.Sprintf("%s-%d.yaml", name, l.nodes), name + ".yaml"} {
			path := filepath.Join(l.folder, file)
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
				tried = append(tried, file)
				continue
			}
			s, err := scenario.Read(path)
			if err != nil {
				return nil, err
			}
			if s.Load = []scenario.Load{r.load}; s.Layout == nil {
				return s, nil
			}
			s.Name, s.Nodes = fmt.Sprintf("%s-%d", name, l.compareNodes), l.compareNodes
			return s, s.Reseed(s.Seed)
		}
	}
	return nil, fmt.Errorf("%s has none of %s", l.folder, strings.Join(tried, ", "))
}

// offered describes a scenario's load.
func offered(s *scenario.Scenario) string {
	switch {
	case len(s.Load) != 1:
		return "varies"
	case s.Load[0].Max:
		return "flat out"
	}
	return fmt.Sprint(s.Load[0].PPS)
}

func scenariosSection(l *lab) (string, error) {
	files, err := os.ReadDir(l.folder)
	if err != nil {
		return "", err
	}
	var jobs []job
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".yaml" {
			continue
		}
		s, err := scenario.Read(filepath.Join(l.folder, file.Name()))
		if err != nil {
			return "", err
		}
		if s.Nodes <= l.nodes || slices.Contains(l.also, s.Name) {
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
	t := newTable("scenario", "nodes", "offered", "cut", "worst rate", "share", "p99", "frames per delivery", "wasted", "promises")
	for i, o := range outcomes {
		f := o.figures()
		t.row(o.Scenario, o.Nodes, offered(jobs[i].Scenario), f.cut(), f.rate(), f.share(), f.p99(), o.frames(), o.wasted(), o.promises())
		if f := o.hardest(); o.Churn != nil {
			t.row(o.Scenario+", during churn", "", "", f.cut(), f.rate(), f.share(), f.p99(), "", "", "")
		}
	}
	return paragraphs(t.String(), measuredWith("--nodes %d --also %s", l.nodes, strings.Join(l.also, ","))), nil
}
