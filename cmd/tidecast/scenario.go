//go:build !android && !tablet

package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"tidecast/internal/lab/baseline"
	"tidecast/internal/lab/scenario"
)

// runFlags are the flags that sim and cluster share.
type runFlags struct {
	out, policy string
	seed        uint64
	duration    time.Duration
}

func (f *runFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.out, "out", "", "`folder` for the records, result.json and report.html")
	flags.StringVar(&f.policy, "policy", "", "the scheduler: "+baseline.Names())
	flags.Uint64Var(&f.seed, "seed", 0, "replaces the scenario's seed")
	flags.DurationVar(&f.duration, "duration", 0, "replaces the scenario's duration, and drops later events")
}

// readScenario reads a file, and changes it as the flags say.
func (f *runFlags) readScenario(cmd *cobra.Command, path string) (*scenario.Scenario, error) {
	s, err := scenario.Read(path)
	if err != nil {
		return nil, err
	}
	for _, note := range s.Notes {
		notice(cmd, "%s", note)
	}
	if cmd.Flags().Changed("seed") {
		if err := s.Reseed(f.seed); err != nil {
			return nil, err
		}
	}
	if cmd.Flags().Changed("duration") {
		if f.duration <= 0 || f.duration > scenario.MaxTime {
			return nil, errors.New("--duration must be longer than 0s, and at most a year")
		}
		s.Shorten(f.duration)
	}
	return s, nil
}
