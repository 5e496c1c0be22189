//go:build !android && !tablet

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/plan"
	"tidecast/internal/lab/report"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/places"
	"tidecast/internal/lab/sim"
)

const (
	maxPlanRate = 10_000
	// A plan that its trial does not confirm is made again for a cut that is wider by this factor.
	widerCut   = 1.25
	mostTrials = 3
)

type planFlags struct {
	rate                     float64
	post, radio, sample, out string
	noTrial                  bool
}

func newPlanCommand() *cobra.Command {
	var f planFlags
	cmd := &cobra.Command{
		Use:   "plan FILE",
		Short: "Say whether a site can carry a rate, and propose relays",
		Long: `Read named places in latitude and longitude, from CSV, GPX, KML, KMZ or GeoJSON. Say who is out of reach and where the
narrowest cut is, propose the fewest relays that can be found, and try the whole in the simulator.
Rates follow from distance alone: hills and buildings are not known. It exits 0 if it has a plan that works.`,
		Example: "  tidecast plan places.csv --rate 300 --sample updates.ndjson",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return interruptibly(cmd, func() error { return f.run(cmd, args[0]) })
		},
	}
	flags := cmd.Flags()
	flags.Float64Var(&f.rate, "rate", 300, "`updates` a second")
	flags.StringVar(&f.sample, "sample", "", "a `file` of the site's own updates, one to a line (default 1 KB each, which does not compress)")
	flags.StringVar(&f.post, "post", "", "the post's `name` (default the place that is called the command post, HQ, headquarters or ICP, or else the first)")
	flags.StringVar(&f.radio, "radio", "", "take the radio's range, loss, links and cells from this `scenario`")
	flags.StringVar(&f.out, "out", "plan", "`folder` for relays.geojson, scenario.yaml and report.html")
	flags.BoolVar(&f.noTrial, "no-trial", false, "do not confirm the plan in the simulator")
	return cmd
}

func (f *planFlags) run(cmd *cobra.Command, path string) error {
	p, notes, err := f.survey(path)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	for _, note := range notes {
		fmt.Fprintln(out, note)
	}
	fmt.Fprint(out, p.Findings())
	for trials, cut := 1, p.Need(); ; trials, cut = trials+1, widerCut*max(cut, cmp.Or(p.RelievedCut, p.Narrowest.Capacity)) {
		if trials > 1 || !p.Enough() {
			if !p.Propose(cut) {
				return fmt.Errorf("found no way to a cut of %.0f with up to %d relays; try a lower --rate", cut, plan.MaxRelays)
			}
			fmt.Fprint(out, "\n", p.Proposal())
		}
		fmt.Fprint(out, "\n", p.Risks())
		s, err := f.save(p, filepath.Base(path))
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "\nSaved relays.geojson and scenario.yaml in %s.\n", f.out)
		if f.noTrial {
			return nil
		}
		result, err := f.try(cmd, p, s)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "%sReport: %s\n", p.Outcome(result), filepath.Join(f.out, "report.html"))
		if p.ConfirmedBy(result) {
			return nil
		} else if trials == mostTrials {
			return errors.New("the simulator confirmed no plan; try a lower --rate")
		}
	}
}

func (f *planFlags) survey(path string) (p *plan.Plan, notes []string, err error) {
	if !(f.rate >= 1 && f.rate <= maxPlanRate) {
		return nil, nil, fmt.Errorf("--rate must be from 1 to %d", maxPlanRate)
	}
	file, err := places.Read(path, f.post)
	if err != nil {
		return nil, nil, err
	}
	if err := spareInputs(f.out, []string{"relays.geojson", "scenario.yaml"}, path, f.radio, f.sample); err != nil {
		return nil, nil, err
	}
	model := scenario.New()
	if f.radio != "" {
		if model, err = scenario.Read(f.radio); err != nil {
			return nil, nil, err
		}
	}
	load := plan.Incompressible(f.rate)
	if f.sample != "" {
		if load, err = plan.Sampled(f.rate, f.sample); err != nil {
			return nil, nil, fmt.Errorf("--sample: %w", err)
		}
	}
	cells, err := plan.CellsAmong(file.Places, model)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", f.radio, err)
	}
	p, err = plan.Survey(file.Places, model.Radio, load, cells...)
	return p, file.Notes, err
}

// save also removes the report of an earlier plan.
func (f *planFlags) save(p *plan.Plan, name string) (*scenario.Scenario, error) {
	s, err := p.Scenario(name)
	if err == nil {
		err = os.MkdirAll(f.out, 0o755)
	}
	if err != nil {
		return nil, err
	}
	_, _ = os.Remove(filepath.Join(f.out, "report.html")), os.Remove(filepath.Join(f.out, "result.json"))
	return s, errors.Join(
		os.WriteFile(filepath.Join(f.out, "relays.geojson"), places.GeoJSON(p.Relays), 0o644),
		os.WriteFile(filepath.Join(f.out, "scenario.yaml"), s.Encode(), 0o644))
}

func (f *planFlags) try(cmd *cobra.Command, p *plan.Plan, s *scenario.Scenario) (*check.Result, error) {
	notice(cmd, "simulating %d nodes for %v, with seeds 0 to %d", s.Nodes, s.Duration, plan.Seeds(s.Nodes)-1)
	result, err := p.Try(s, func(trial *scenario.Scenario) (*check.Result, error) {
		run, err := sim.New(trial, sim.Options{StandIn: true})
		if err != nil {
			return nil, err
		}
		return run.Judge(cmd.Context())
	})
	if err != nil {
		return nil, err
	}
	return result, report.Save(f.out, result)
}
