// Command bench finds the highest rate that tidecast, GossipSub and JetStream each keep up with on the
// same emulated sites. README.md has the rules.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidecast/bench/internal/trial"
)

func main() {
	log.SetFlags(0)
	workIfAsked()

	var c comparison
	names := flag.String("systems", strings.Join(slices.Sorted(maps.Keys(tunings)), ","),
		"the systems to measure")
	rules := flag.String("rules", string(trial.ByTheByte+","+trial.ByTheFrame), "the ways to charge air time")
	out := flag.String("out", "results.json", "the result file, which keeps the searches that this run does not repeat")
	flag.Func("tuning", "`options` to try in place of a peer's best, such as \"queue=256 batch=4\"; may be repeated",
		func(tuning string) error { c.tunings = append(c.tunings, tuning); return nil })
	flag.StringVar(&c.feed, "feed", "", "a `file` of real updates, one to a line, in place of incompressible ones; name another -out too")
	flag.IntVar(&c.jobs, "jobs", 4, "how many trials run at once")
	flag.Uint64Var(&c.seed, "seed", 0, "draws the sites afresh")
	flag.Float64Var(&c.step, "step", 0.01, "how close a search gets, as a share of the rate")
	flag.DurationVar(&c.terms.WarmUp, "warm-up", 20*time.Second, "how long the load runs before it is judged")
	flag.DurationVar(&c.terms.Judged, "judged", 40*time.Second, "how long it is judged")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: go run . [flags] [SCENARIO...]\nWith no scenario it takes those in sites/.")
		flag.PrintDefaults()
	}
	flag.Parse()
	if c.feed != "" {
		c.terms.Feed = filepath.Base(c.feed)
	}
	c.systems = strings.Split(*names, ",")
	for rule := range strings.SplitSeq(*rules, ",") {
		c.rules = append(c.rules, trial.Rule(rule))
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := c.check(); err != nil {
		log.Fatal(err)
	}
	paths := flag.Args()
	if len(paths) == 0 {
		if paths, _ = filepath.Glob("sites/*.yaml"); len(paths) == 0 {
			log.Fatal("no sites/*.yaml here: run this in bench/, or name some scenarios")
		}
	}
	results, err := c.run(ctx, paths, *out)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Print(results.summary())
}

func (c *comparison) check() error {
	for _, name := range c.systems {
		if _, known := tunings[name]; !known {
			return fmt.Errorf("no system is called %q; the systems are %s, %s and %s", name, tidecast, gossipSub, jetStream)
		}
	}
	for _, rule := range c.rules {
		if rule != trial.ByTheByte && rule != trial.ByTheFrame {
			return fmt.Errorf("no rule is called %q; the rules are %s and %s", rule, trial.ByTheByte, trial.ByTheFrame)
		}
	}
	if len(c.tunings) > 0 && (len(c.systems) > 1 || c.systems[0] == tidecast) {
		return errors.New("-tuning needs -systems with one peer")
	}
	if c.jobs < 1 || !(c.step > 0) || c.terms.WarmUp < 0 || c.terms.Judged <= 0 {
		return errors.New("-jobs, -step and -judged must be above 0, and -warm-up 0 or more")
	}
	return nil
}
