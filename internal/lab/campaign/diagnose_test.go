package campaign

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

var (
	trialFile = flag.String("trial", "", "the trial.yaml that TestShrink, TestLook, TestTerms and TestVariants work on")
	lookAt    = flag.Duration("at", 0, "when TestLook prints every node's status")
	matching  = flag.String("matching", "", "what the file of a trial must match for TestMatching to try it")
	firstSeed = flag.Uint64("first-seed", 0, "where TestMatching and TestVariants start")
)

func givenTrial(t *testing.T) Trial {
	if *trialFile == "" {
		t.Skip("needs -trial FILE")
	}
	trial, err := Read(*trialFile)
	if err != nil {
		t.Fatal(err)
	}
	return trial
}

// failures names what fails a run.
func failures(result *check.Result) (kinds []string) {
	for _, finding := range result.Findings {
		if finding.Kind != check.KindVerdict && finding.Kind != check.KindNote {
			kinds = append(kinds, finding.Kind)
		}
	}
	return slices.Compact(kinds)
}

// TestShrink leaves out every fault that the trial's first failure does not need, and writes the rest beside it.
// What mends a fault is only left out with that fault.
func TestShrink(t *testing.T) {
	trial := givenTrial(t)
	fails := func(trial Trial) []string {
		result, err := trial.judge(t.Context(), "")
		if err != nil || result.Broken() == nil {
			return nil
		}
		return failures(result)
	}
	first := fails(trial)
	if len(first) == 0 {
		t.Fatal("the trial passes")
	}
	for shrunk := true; shrunk; {
		shrunk = false
		for i := 0; i < len(trial.smaller()); i++ {
			if smaller := trial.smaller()[i]; slices.Contains(fails(smaller), first[0]) {
				trial, shrunk, i = smaller, true, i-1
			}
		}
	}
	text, err := trial.Encode()
	if err == nil {
		err = os.WriteFile(strings.TrimSuffix(*trialFile, ".yaml")+".small.yaml", text, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// smaller lists the trials that have one fault, or one time's events, less.
func (t Trial) smaller() (trials []Trial) {
	without := func(drop func(scenario.Event) bool) {
		next, s := t, *t.Scenario
		next.Scenario, s.Events = &s, slices.DeleteFunc(slices.Clone(s.Events), drop)
		trials = append(trials, next)
	}
	if t.Quotas != nil {
		trials = append(trials, t)
		trials[0].Quotas = nil
	}
	for i, fault := range t.Faults {
		mends := fault.Do == Import && slices.ContainsFunc(t.Faults, func(f Fault) bool { return f.Do == Rot && f.Stick == fault.Stick }) ||
			fault.Do == Revoke && slices.ContainsFunc(t.Faults, func(f Fault) bool { return f.Do == Usurp })
		if !mends {
			next := t
			next.Faults = slices.Delete(slices.Clone(t.Faults), i, i+1)
			trials = append(trials, next)
		}
	}
	events := t.Scenario.Events
	for i, event := range events {
		stopped := slices.ContainsFunc(events[:i], func(e scenario.Event) bool {
			return e.Do != scenario.Restart && e.Do != scenario.Partition && slices.ContainsFunc(e.Nodes, func(n int) bool { return slices.Contains(event.Nodes, n) })
		})
		last := !slices.ContainsFunc(events[i+1:], func(e scenario.Event) bool { return e.Do == event.Do && slices.Equal(e.Nodes, event.Nodes) })
		needed := last && (event.Do == scenario.Heal || event.Do == scenario.Promote && event.Spare == nil || event.Do == scenario.Snapshot ||
			event.Do == scenario.Crash && len(t.Faults) > 0) || stopped && (event.Do == scenario.Restart || event.Do == scenario.Resume)
		if !needed {
			without(func(e scenario.Event) bool { return e.String() == event.String() })
		}
	}
	return trials
}

func (t Trial) start(test *testing.T) *sim.Sim {
	options, err := t.Options()
	if err != nil {
		test.Fatal(err)
	}
	run, err := sim.New(t.Scenario, options)
	if err != nil {
		test.Fatal(err)
	}
	return run
}

// TestTerms prints every change in what the nodes that can be the post say of their role, term and panel.
func TestTerms(t *testing.T) {
	trial := givenTrial(t)
	run, said := trial.start(t), map[int]string{}
	for run.Now() < max(trial.Scenario.Duration, *lookAt) && run.RunUntil(run.Now()+5*time.Millisecond) == nil {
		for node, s := range run.PostStatuses() {
			says := fmt.Sprintf("%s in term %d of node %d, sure %t, panel %v. %s", s.State, s.Term.Count, s.Post, s.Sure, s.Panel, s.Reason)
			if says != said[node] {
				said[node] = says
				t.Logf("%v node %d, %d marked of %d: %s", run.Now(), node, s.Marked, s.Held, says)
			}
		}
	}
}

func TestLook(t *testing.T) {
	trial := givenTrial(t)
	run := trial.start(t)
	if err := run.RunUntil(*lookAt); err != nil {
		t.Fatal(err)
	}
	for number := range trial.Scenario.Nodes {
		if node, now := run.Node(number); node != nil {
			t.Logf("node %d, reader at %d: %+v", number, run.Cursor(number).Seq, node.Ledger().Status(now))
		}
	}
}

// TestVariants runs a trial under other seeds, to tell a cure from luck.
func TestVariants(t *testing.T) {
	trial := givenTrial(t)
	for seed := range *seeds {
		variant, s := trial, *trial.Scenario
		variant.Scenario, s.Seed = &s, *firstSeed+seed
		t.Run(fmt.Sprint(s.Seed), func(t *testing.T) {
			t.Parallel()
			variant.keepsPromises(t)
		})
	}
}

// TestMatching tries only the seeds that draw one kind of trial, to measure a change that bears on that kind.
func TestMatching(t *testing.T) {
	if *matching == "" {
		t.Skip("needs -matching REGEXP")
	}
	pattern := regexp.MustCompile("(?s)" + *matching)
	for seed, found := *firstSeed, uint64(0); found < *seeds && seed < *firstSeed+1000**seeds; seed++ {
		trial := Draw(seed)
		if text, err := trial.Encode(); err != nil || !pattern.Match(text) {
			continue
		}
		found++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			trial.keepsPromises(t)
		})
	}
}
