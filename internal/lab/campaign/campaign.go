package campaign

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/sim"
)

// Campaign is a range of seeds to try.
type Campaign struct {
	First, Count uint64
	Policy       string
	// Workers is how many trials run at once; 0 is one for each core.
	Workers int
}

// Failure is a trial that broke a promise.
type Failure struct {
	Seed   uint64
	Err    error
	Replay string // the command that runs it again
}

func (f *Failure) Error() string {
	return fmt.Sprintf("seed %d: %v\n  replay: %s", f.Seed, f.Err, f.Replay)
}

// Run tries every seed. It calls ended after each trial, one call at a time, with nil for one that passed.
func (c Campaign) Run(ctx context.Context, ended func(failure *Failure)) error {
	group, ctx := errgroup.WithContext(ctx)
	if group.SetLimit(runtime.GOMAXPROCS(0)); c.Workers > 0 {
		group.SetLimit(c.Workers)
	}
	var reporting sync.Mutex
	for i := uint64(0); i < c.Count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			failure, err := c.try(ctx, c.First+i)
			for _, v := range variants {
				if failure == nil && err == nil && v.follows(c.First+i) {
					failure, err = c.try(ctx, c.First+i+v.bit)
				}
			}
			if err == nil {
				reporting.Lock()
				defer reporting.Unlock()
				ended(failure)
			}
			return err
		})
	}
	interrupted := ctx.Err()
	if err := group.Wait(); err != nil {
		return err
	}
	return interrupted
}

// try judges by Broken, since a trial may leave a tablet out of reach for good.
func (c Campaign) try(ctx context.Context, seed uint64) (failure *Failure, err error) {
	result, err := Draw(seed).judge(ctx, c.Policy)
	if err != nil {
		return nil, fmt.Errorf("seed %d: %w", seed, err)
	}
	if result.Broken() == nil && isStaged(seed) {
		return c.try(ctx, seed+unstaged)
	}
	if result.Broken() == nil && hasCrowd(seed) {
		return c.try(ctx, seed&^unstaged+crowded)
	}
	if result.Broken() == nil {
		return nil, nil
	}
	replay := fmt.Sprintf("tidecast sim --campaign --seed %d --seeds 1 --trace --out out/campaign-%[1]d", seed)
	if c.Policy != "" {
		replay += " --policy " + c.Policy
	}
	return &Failure{seed, result.Broken(), replay}, nil
}

func (t Trial) judge(ctx context.Context, policy string) (*check.Result, error) {
	options, err := t.Options()
	if err != nil {
		return nil, err
	}
	options.Policy = policy
	run, err := sim.New(t.Scenario, options)
	if err != nil {
		return nil, err
	}
	result, err := run.Judge(ctx)
	// The checker cannot see most of a trial's own faults, which may well have silenced the post.
	if err == nil && result.Posts.Needless > 0 && !slices.ContainsFunc(t.Faults, Fault.maySilenceAPost) {
		result.Problems = append(result.Problems, "a spare took over from a post that could have accepted")
	}
	if err == nil && len(t.Scenario.Cells) > 0 && run.Convictions() > 0 {
		result.Problems = append(result.Problems, "an honest node was named as a forger")
	}
	return result, err
}

func (f Fault) maySilenceAPost() bool {
	return !slices.Contains([]FaultKind{RetryOld, ReuseKey, ReuseKeyNextPost, LatestReader, FrozenReader, Starved, SlowCard, Poser, NoGroupFrames}, f.Do)
}
