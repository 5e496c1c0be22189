// Command linksweep simulates fresh generated sites on which tablets choose their own links, and prints
// a table of how each did. It exits 1 if any misses a target.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// The targets.
const (
	mostAttachS = 20
	leastShare  = 0.85
	mostChanges = 0.1
)

func main() {
	seed := flag.Uint64("seed", 1, "the first site's seed; each later site takes the next")
	count := flag.Int("sites", len(kinds)*len(motions), "how many sites")
	nodes := flag.Int("nodes", 800, "tablets on each")
	pps := flag.String("pps", "300", "the load: packets a second, or max")
	radio := flag.String("radio", "", "more radio keys, such as 'signal: false'")
	jobs := flag.Int("jobs", runtime.GOMAXPROCS(0), "sites to run at once")
	show := flag.Int("show", -1, "print this site's scenario, counting from 0, and run nothing")
	flag.Parse()

	sites := make([]*scenario.Scenario, max(*count, *show+1))
	for i := range sites {
		var err error
		if sites[i], err = drawSite(i, *seed+uint64(i), *nodes, *pps, *radio); err != nil {
			log.Fatal(err)
		}
	}
	if *show >= 0 {
		fmt.Printf("%s", sites[*show].Encode())
		return
	}
	results, err := simulate(sites, *jobs)
	if err != nil {
		log.Fatal(err)
	}
	if !tabulate(results) {
		os.Exit(1)
	}
}

func simulate(sites []*scenario.Scenario, jobs int) ([]*check.Result, error) {
	results := make([]*check.Result, len(sites))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(max(jobs, 1))
	for i, s := range sites {
		group.Go(func() error {
			run, err := sim.New(s, sim.Options{StandIn: true, Workers: 1})
			if err != nil {
				return err
			}
			if results[i], err = run.Judge(ctx); err != nil {
				return err
			}
			if results[i].Settled == nil {
				return errors.Join(fmt.Errorf("%s has no judged time", s.Name), results[i].Err())
			}
			results[i].Timeline = check.Timeline{}
			log.Printf("%s is done", s.Name)
			return nil
		})
	}
	return results, group.Wait()
}

// tabulate prints the results in Markdown, and reports whether all meet the targets.
func tabulate(results []*check.Result) (met bool) {
	fmt.Println("| site | seed | attached, s | bound | cut | worst tablet | share of bound | p99, s | changes | in churn | promises |")
	fmt.Println("| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |")
	attach, share, p99, changes, broken := 0.0, math.Inf(1), 0.0, 0.0, 0
	for _, r := range results {
		s, attached, churn, promises := r.Settled, 0.0, "", "kept"
		for _, back := range r.Returns {
			attached = max(attached, back.AttachedS)
		}
		if r.Churn != nil {
			churn = fmt.Sprintf("%.0f", r.Churn.WorstPPS)
		}
		if !r.OK() {
			promises = "broken"
			broken++
			log.Printf("%s: %v", r.Scenario, r.Err())
		}
		fmt.Printf("| %s | %d | %.0f | %.0f | %.0f | %.0f | %.2f | %.2f | %.3f | %s | %s |\n",
			r.Scenario, r.Seed, attached, s.BoundPPS, s.CutPPS, s.WorstPPS, s.BoundShare, s.P99S, s.LinkChanges, churn, promises)
		attach, share = max(attach, attached), min(share, s.BoundShare)
		p99, changes = max(p99, s.P99S), max(changes, s.LinkChanges)
	}
	fmt.Printf("| **worst** | | %.0f | | | | %.2f | %.2f | %.3f | | %d broken |\n", attach, share, p99, changes, broken)
	return attach <= mostAttachS && share >= leastShare && changes < mostChanges && broken == 0
}
