package main

import (
	"cmp"
	"fmt"
	"slices"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/anysite"
)

// steadyShare is the share of the cut at which the sweep is repeated. It is under 85%, so delay counts from the first offer.
const steadyShare = 0.8

// sweep is the outcomes of sites of every shape on every radio, by seed, then shape, then radio.
type sweep []*outcome

// anySite runs the sweep at that share of each cut, or flat out at 0.
func (l *lab) anySite(share float64) (sweep, error) {
	return l.sweepOf(func(seed uint64) ([]*scenario.Scenario, error) { return anysite.All(seed, share) })
}

func (l *lab) sweepOf(draw func(seed uint64) ([]*scenario.Scenario, error)) (sweep, error) {
	var jobs []job
	for seed := range uint64(l.seeds) {
		sites, err := draw(l.firstSeed + seed)
		if err != nil {
			return nil, err
		}
		for _, s := range sites {
			jobs = append(jobs, job{Scenario: s, policy: defaultPolicy})
		}
	}
	return l.runAll(jobs)
}

// spread returns the runs with the least, the median and the greatest of a figure. One that was not judged is the least.
func (s sweep) spread(figure func(*outcome) float64) (least, median, most *outcome) {
	sorted := slices.SortedStableFunc(slices.Values(s), func(a, b *outcome) int { return cmp.Compare(figure(a), figure(b)) })
	return sorted[0], sorted[len(sorted)/2], sorted[len(sorted)-1]
}

func byShare(o *outcome) float64  { return o.figures().ofCut }
func byDelay(o *outcome) float64  { return o.figures().p99S }
func byFrames(o *outcome) float64 { return orNaN(o.FramesPerDelivery) }

func (s sweep) misses() sweep { return slices.DeleteFunc(slices.Clone(s), (*outcome).passed) }

func (s sweep) kept() string { return fmt.Sprintf("%d of %d", len(s)-len(s.misses()), len(s)) }

// of returns the runs of one shape on one radio.
func (s sweep) of(shape, radio int) (runs sweep) {
	for i := shape*len(anysite.Radios) + radio; i < len(s); i += len(anysite.Shapes) * len(anysite.Radios) {
		runs = append(runs, s[i])
	}
	return runs
}

// byShape has the least share and the greatest p99 of each shape on each radio.
func (s sweep) byShape() string {
	headings := []any{"shape"}
	for _, radio := range anysite.Radios {
		headings = append(headings, "`"+radio.Name+"`")
	}
	t := newTable(headings...)
	for i, shape := range anysite.Shapes {
		cells := []any{"`" + shape.Kind + "`"}
		for radio := range anysite.Radios {
			lowest, _, _ := s.of(i, radio).spread(byShare)
			_, _, slowest := s.of(i, radio).spread(byDelay)
			cells = append(cells, lowest.figures().share()+", "+slowest.figures().p99())
		}
		t.row(cells...)
	}
	return t.String()
}

// everyLoad runs the sweep flat out, at steadyShare, and under uneven loads.
func (l *lab) everyLoad() ([]sweep, error) {
	flat, err := l.anySite(0)
	if err != nil {
		return nil, err
	}
	steady, err := l.anySite(steadyShare)
	if err != nil {
		return nil, err
	}
	uneven, err := l.sweepOf(anysite.Days)
	return []sweep{flat, steady, uneven}, err
}

func anySiteSection(l *lab) (string, error) {
	loads, err := l.everyLoad()
	if err != nil {
		return "", err
	}
	totals := newTable("load", "kept every promise", "share: worst, median, best", "p99: median, worst", "frames per delivery: median, worst")
	misses := newTable("site that missed", "load", "nodes", "cut", "share", "p99", "promises")
	for i, s := range loads {
		load := []string{"flat out", fmt.Sprintf("%g%% of the cut", 100*steadyShare), "uneven"}[i]
		worst, median, best := s.spread(byShare)
		_, usual, slowest := s.spread(byDelay)
		_, frames, mostFrames := s.spread(byFrames)
		totals.row(load, s.kept(), worst.figures().share()+", "+median.figures().share()+", "+best.figures().share(),
			usual.figures().p99()+", "+slowest.figures().p99(), frames.frames()+", "+mostFrames.frames())
		for _, o := range s.misses() {
			misses.row(o.Scenario, load, o.Nodes, o.figures().cut(), o.figures().share(), o.figures().p99(), o.promises())
		}
	}
	pieces := []string{totals.String(), "The worst share and p99 of each shape on each radio, flat out:\n", loads[0].byShape()}
	if len(slices.Concat(loads...).misses()) > 0 {
		pieces = append(pieces, misses.String())
	}
	return paragraphs(append(pieces, measuredWith("--seeds %d --first-seed %d", l.seeds, l.firstSeed))...), nil
}
