package main

import (
	"fmt"
	"slices"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/anysite"
)

// steadyShare is the share of the cut at which the sweep is repeated. It is under 85%, so delay counts from the first offer.
const steadyShare = 0.8

// loads are the ways in which sites of every shape on every radio are run. Flat out is the first.
var loads = []struct {
	name string
	draw func(seed uint64) ([]*scenario.Scenario, error)
}{
	{"flat out", func(seed uint64) ([]*scenario.Scenario, error) { return anysite.All(seed, 0) }},
	{fmt.Sprintf("%g%% of the cut", 100*steadyShare), func(seed uint64) ([]*scenario.Scenario, error) { return anysite.All(seed, steadyShare) }},
	{"uneven", anysite.Days},
}

// everyLoad returns a sweep for each of loads.
func (l *lab) everyLoad() ([]sweep, error) {
	sweeps := make([]sweep, len(loads))
	for i, load := range loads {
		var jobs []job
		for seed := range uint64(l.seeds) {
			sites, err := load.draw(l.firstSeed + seed)
			if err != nil {
				return nil, err
			}
			for _, s := range sites {
				jobs = append(jobs, job{Scenario: s, policy: defaultPolicy})
			}
		}
		var err error
		if sweeps[i], err = l.runAll(jobs); err != nil {
			return nil, err
		}
	}
	return sweeps, nil
}

func anySiteSection(l *lab) (string, error) {
	sweeps, err := l.everyLoad()
	if err != nil {
		return "", err
	}
	t := newTable("load", "keep every promise", "share: median, worst", "p99, s: median, worst", "frames: median, worst")
	for i, s := range sweeps {
		worst, median, _ := s.spread(byShare)
		_, usual, slowest := s.spread(byDelay)
		_, frames, mostFrames := s.spread(byFrames)
		t.row(loads[i].name, s.kept(), median.figures().share()+", "+worst.figures().share(),
			usual.figures().p99()+", "+slowest.figures().p99(), frames.frames()+", "+mostFrames.frames())
	}
	return paragraphs(t.String(), slices.Concat(sweeps...).verdict()), nil
}
