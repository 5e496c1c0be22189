package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidecast/bench/internal/trial"
	"tidecast/internal/lab/checkout"
)

const (
	// A trial in real time that fails while its process stalls for this many seconds may have failed for
	// want of CPU. It is run again, a few times at most.
	starvedStallS = 0.05
	mostAttempts  = 3
	// gossipDraws is how many draws of its random meshes GossipSub gets before a rate counts as failed.
	gossipDraws = 2
)

// comparison is one run of the command.
type comparison struct {
	systems []string
	rules   []trial.Rule
	tunings []string // in place of the systems' own
	seed    uint64   // in place of the sites' own, unless 0
	feed    string
	step    float64
	jobs    int
	terms   trial.Terms
}

// run measures its systems on the sites. It writes the result file as each search ends.
func (c *comparison) run(ctx context.Context, paths []string, out string) (*results, error) {
	all, err := readResults(out, c.terms)
	if err != nil {
		return nil, err
	}
	if slices.Contains(c.systems, tidecast) {
		all.Code = checkout.Name(ctx)
	}
	rows := make([]*row, len(paths))
	for i, path := range paths {
		if rows[i], err = newRow(path, c.seed); err != nil {
			return nil, err
		}
		if err := all.add(rows[i]); err != nil {
			return nil, err
		}
	}
	toAFrame, err := (&trial.Trial{Site: rows[0].site, FeedPath: c.feed}).UpdatesToAFrame()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(c.jobs)
	for _, rule := range c.rules {
		for _, name := range c.systems {
			for _, tuning := range c.tuningsOf(name) {
				for _, r := range rows {
					searches.Go(func() error {
						mu.Lock()
						guess := r.guess(name, rule, toAFrame)
						mu.Unlock()
						found := search{System: name, Rule: rule, Tuning: tuning}
						if err := c.search(ctx, r, &found, guess); err != nil {
							return fmt.Errorf("%s: %w", r.Scenario, err)
						}
						mu.Lock()
						defer mu.Unlock()
						r.keep(found)
						return all.write(out)
					})
				}
			}
		}
	}
	return all, searches.Wait()
}

func (c *comparison) tuningsOf(name string) []string {
	if len(c.tunings) > 0 {
		return c.tunings
	}
	return tunings[name]
}

// guess is where a search starts: at the system's score, or else at the cut for tidecast, and for a peer
// at what fits through the widest tree.
func (r *row) guess(system string, rule trial.Rule, toAFrame float64) float64 {
	if system == tidecast {
		return cmp.Or(r.best(system, rule), r.CutPPS*toAFrame)
	}
	return cmp.Or(r.best(system, rule), r.TreePPS*toAFrame*rule.FrameBytes()/trial.UpdateBytes)
}

// search fills in the rate and trials of s.
func (c *comparison) search(ctx context.Context, r *row, s *search, guess float64) (err error) {
	s.Rate, err = highest(guess, c.step, func(rate float64) (bool, error) {
		for attempts := 1; ; attempts++ {
			o, err := runInWorker(ctx, trial.Trial{Site: r.site, System: s.System, Tuning: s.Tuning, Rule: s.Rule, Rate: rate, FeedPath: c.feed, Terms: c.terms})
			if err != nil {
				return false, err
			}
			log.Printf("%s by %s, %s [%s] at %.0f/s: %+v", r.Scenario, s.Rule, s.System, s.Tuning, rate, o)
			s.Trials = append(s.Trials, attempt{rate, o})
			starved, drawsLeft := o.StallS >= starvedStallS, s.System == gossipSub && attempts < gossipDraws
			if o.KeptUp || !starved && !drawsLeft {
				return o.KeptUp, nil
			}
			if attempts == mostAttempts {
				return false, fmt.Errorf("%s was starved of CPU; use fewer -jobs or a quieter machine", s.System)
			}
		}
	})
	return err
}
