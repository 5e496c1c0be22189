package campaign

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/base/flow"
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
func (c Campaign) Run(ctx context.Context, ended func(failure *Failure, excused bool)) error {
	group, ctx := errgroup.WithContext(ctx)
	if group.SetLimit(runtime.GOMAXPROCS(0)); c.Workers > 0 {
		group.SetLimit(c.Workers)
	}
	var reporting sync.Mutex
	for i := uint64(0); i < c.Count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			failure, excused, err := c.try(ctx, c.First+i)
			if err == nil {
				reporting.Lock()
				defer reporting.Unlock()
				ended(failure, excused)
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

func (c Campaign) try(ctx context.Context, seed uint64) (failure *Failure, excused bool, err error) {
	result, err := Draw(seed).judge(ctx, c.Policy)
	if err != nil {
		return nil, false, fmt.Errorf("seed %d: %w", seed, err)
	}
	if result.Broken() == nil && isStaged(seed) {
		failure, excused, err = c.try(ctx, seed+unstaged)
		return failure, excused || result.Excused, err
	}
	if result.Broken() == nil {
		return nil, result.Excused, nil
	}
	replay := fmt.Sprintf("tidecast sim --campaign --seed %d --seeds 1 --trace --out out/campaign-%[1]d", seed)
	if c.Policy != "" {
		replay += " --policy " + c.Policy
	}
	return &Failure{seed, result.Broken(), replay}, false, nil
}

// Outcome is how a trial went.
type Outcome struct {
	*check.Result
	// Excused says that shed history was lost with a disk, where there had been no room for more copies. Readers
	// then rightly wait at the hole, so what they lack, and with it the rate and delay, is not held against the trial.
	Excused bool
}

// Broken says why the trial fails. Unlike a scenario, it may leave a tablet out of reach for good.
func (o Outcome) Broken() error {
	if o.Excused && *o.Promises.Durable && *o.Promises.Prefix && o.Unexplained == 0 && len(o.Problems) == 0 {
		return nil
	}
	return o.Result.Broken()
}

func (t Trial) judge(ctx context.Context, policy string) (Outcome, error) {
	options, err := t.Options()
	if err != nil {
		return Outcome{}, err
	}
	options.Policy = policy
	run, err := sim.New(t.Scenario, options)
	if err != nil {
		return Outcome{}, err
	}
	result, err := run.Judge(ctx)
	if err != nil {
		return Outcome{}, err
	}
	return Outcome{result, lostForWantOfRoom(run, result)}, nil
}

// lostForWantOfRoom looks at the disks in reach of each node that is said to lack updates.
func lostForWantOfRoom(run *sim.Sim, result *check.Result) bool {
	frames := result.Timeline.Frames
	links := flow.New(result.Nodes, frames[len(frames)-1].Held)
	for _, lack := range result.Lacking {
		if !run.LostAfterWarning(links.Component(lack.Node, nil), lack.Seq) {
			return false
		}
	}
	return len(result.Lacking) > 0
}
