package plan

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
)

// Seeds is how many times a plan for so many nodes is tried. Nodes draw lots as they choose links, and the fewer they
// are, the more one unlucky choice costs.
func Seeds(nodes int) int { return min(max(600/nodes, 1), 12) }

// Try runs the plan's scenario with each seed. It returns the first trial that does not confirm it, or else the first of all.
func (p *Plan) Try(s *scenario.Scenario, run func(*scenario.Scenario) (*check.Result, error)) (*check.Result, error) {
	results := make([]*check.Result, Seeds(s.Nodes))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range results {
		group.Go(func() (err error) {
			trial := *s
			trial.Seed = uint64(seed)
			results[seed], err = run(&trial)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results[max(slices.IndexFunc(results, func(r *check.Result) bool { return !p.ConfirmedBy(r) }), 0)], nil
}
