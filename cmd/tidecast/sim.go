//go:build !android && !tablet

package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"tidecast/internal/lab/campaign"
	"tidecast/internal/lab/check"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// standInNodes is the size of mesh above which stand-ins are the default.
const standInNodes = 100

type simFlags struct {
	runFlags
	profile         string
	trace, campaign bool
	seeds           uint64
	options         sim.Options
}

func newSimCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "sim (SCENARIO --out DIR | --campaign [TRIAL --out DIR])",
		Short: "Run a scenario in virtual time, and judge it",
		Long: "Sim runs the nodes' real code on an emulated radio and simulated disks, in virtual time.\n" +
			"With --campaign it draws random meshes, loads and faults, one run for each seed,\n" +
			"or replays the trial.yaml that an earlier replay left in its folder.\n" +
			"It exits 0 only when no promise is broken and every running tablet was served.",
		Args: arguments(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !f.campaign && len(args) == 0 {
				return errors.New("sim takes either a scenario file or --campaign")
			}
			if !(f.options.MinRate >= 0) {
				return errors.New("--min-rate must be 0 or more")
			}
			if f.seeds == 0 {
				return errors.New("--seeds must be 1 or more")
			}
			run := func() error { return f.runCampaign(cmd, args) }
			if !f.campaign {
				run = func() error { return f.runScenario(cmd, args[0]) }
			}
			return profiled(f.profile, func() error { return interruptibly(cmd, run) })
		},
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.Lookup("seed").Usage += ", or is the campaign's first"
	flags.BoolVar(&f.campaign, "campaign", false, "try random meshes, loads and faults")
	flags.Uint64Var(&f.seeds, "seeds", 200, "how many seeds the campaign tries")
	flags.Float64Var(&f.options.MinRate, "min-rate", 0, "let tablets that cannot take this many packets a second fall behind")
	flags.BoolVar(&f.options.StandIn, "stand-in", false,
		fmt.Sprintf("skip the cipher and carry short payloads (default above %d nodes)", standInNodes))
	flags.IntVar(&f.options.Workers, "workers", 0, "cores to use, which changes no result (default as many as pay)")
	flags.BoolVar(&f.trace, "trace", false, "print a line for each virtual second")
	flags.StringVar(&f.profile, "cpuprofile", "", "write a CPU profile to this file")
	for _, fixedBySeed := range []string{"duration", "min-rate", "stand-in"} {
		cmd.MarkFlagsMutuallyExclusive("campaign", fixedBySeed)
	}
	return cmd
}

func (f *simFlags) runScenario(cmd *cobra.Command, path string) error {
	s, err := f.readScenario(cmd, path)
	if err != nil {
		return err
	}
	given := cmd.Flags().Changed
	if !given("stand-in") {
		f.options.StandIn = s.Nodes > standInNodes
	}
	if given("seeds") {
		return errors.New("--seeds goes with --campaign")
	}
	if err := f.makeFolder(s, path); err != nil {
		return err
	}
	return f.simulate(cmd, s, f.options)
}

// replay runs one trial of a campaign, and leaves it in the folder to be edited and run again.
func (f *simFlags) replay(cmd *cobra.Command, trial campaign.Trial, from string) error {
	text, err := trial.Encode()
	if err != nil {
		return err
	}
	options, err := trial.Options()
	if err != nil {
		return err
	}
	if err := f.makeFolder(trial.Scenario, from); err != nil {
		return err
	}
	if err := f.leaveTrial(text, from); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s", text)
	return f.simulate(cmd, trial.Scenario, options)
}

// leaveTrial replaces only the file that an earlier replay left, and not even that if it is what is being replayed.
func (f *simFlags) leaveTrial(text []byte, from string) error {
	path := filepath.Join(f.out, "trial.yaml")
	if sameFile(path, from) {
		return nil
	}
	if found, err := os.ReadFile(path); err == nil && !bytes.Equal(found, text) {
		if _, err := record.ReadMeta(f.out); err != nil {
			return fmt.Errorf("%s would be overwritten, and no run made it: give another --out", path)
		}
	}
	return os.WriteFile(path, text, 0o644)
}

func (f *simFlags) runCampaign(cmd *cobra.Command, args []string) error {
	out := cmd.OutOrStdout()
	if len(args) == 1 {
		if cmd.Flags().Changed("seed") || cmd.Flags().Changed("seeds") {
			return errors.New("a trial's file has its own seed: leave out --seed and --seeds")
		}
		trial, err := campaign.Read(args[0])
		if err != nil {
			return err
		}
		return f.replay(cmd, trial, args[0])
	}
	if f.out != "" || f.trace {
		if f.seeds != 1 {
			return errors.New("--out and --trace replay one trial of a campaign: add --seeds 1")
		}
		return f.replay(cmd, campaign.Draw(f.seed), "")
	}

	var tried, failed uint64
	began, told := time.Now(), time.Now()
	plan := campaign.Campaign{First: f.seed, Count: f.seeds, Policy: f.policy, Workers: f.options.Workers}
	err := plan.Run(cmd.Context(), func(failure *campaign.Failure) {
		if tried++; failure != nil {
			failed++
			fmt.Fprintln(out, failure)
		}
		if time.Since(told) > 30*time.Second {
			told = time.Now()
			fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d seeds tried\n", tried, f.seeds)
		}
	})
	fmt.Fprintf(out, "%d of %d seeds from %d passed, in %.1f s\n", tried-failed, tried, f.seed, time.Since(began).Seconds())
	if err == nil && failed > 0 {
		err = fmt.Errorf("%d seeds broke a promise", failed)
	}
	return err
}

func (f *simFlags) makeFolder(s *scenario.Scenario, from string) error {
	if f.out == "" {
		return errors.New("sim needs --out DIR, a folder for the run's records")
	}
	return makeRunFolder(f.out, append(s.FeedFiles(), from)...)
}

func (f *simFlags) simulate(cmd *cobra.Command, s *scenario.Scenario, options sim.Options) error {
	options.Policy = f.policy
	if f.trace {
		options.Trace = cmd.OutOrStdout()
	}
	began := time.Now()
	run, err := sim.New(s, options)
	if err != nil {
		return err
	}
	records, err := run.Finish(cmd.Context())
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Simulated %.0f s in %.1f s\n", run.Now().Seconds(), time.Since(began).Seconds())
	if err := records.Write(f.out); err != nil {
		return err
	}
	result, err := check.Judge(s, records)
	if err != nil {
		return err
	}
	return finish(cmd.OutOrStdout(), f.out, result)
}

// profiled runs work, under the CPU profiler if path is set.
func profiled(path string, work func() error) error {
	if path == "" {
		return work()
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = work()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
