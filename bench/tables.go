package main

import (
	"fmt"
	"math"
	"strings"
	"text/tabwriter"

	"tidecast/bench/internal/trial"
)

// pairings are the ways to set tidecast against the peers. The first is the headline.
var pairings = []struct {
	title        string
	ours, theirs trial.Rule
}{
	{"Everyone pays by the byte", trial.ByTheByte, trial.ByTheByte},
	{"Everyone pays a frame for an update", trial.ByTheFrame, trial.ByTheFrame},
	{"The peers pay by the byte, and tidecast 1,400 bytes for any frame", trial.ByTheFrame, trial.ByTheByte},
}

// table is the scores under one pairing.
type table struct {
	Title  string  `json:"title"`
	Scores []score `json:"scores"` // by row
	Mean   float64 `json:"mean"`   // geometric, of the ratios
}

type score struct {
	Rates map[string]float64 `json:"rates"` // by system
	Ratio float64            `json:"ratio"` // tidecast over the better peer
}

// best is the rate of a system's best tuning, or 0.
func (r *row) best(system string, rule trial.Rule) (rate float64) {
	for _, s := range r.Searches {
		if s.System == system && s.Rule == rule {
			rate = max(rate, s.Rate)
		}
	}
	return rate
}

// tabulate leaves out a pairing under which some system has no rate on some site.
func tabulate(rows []*row) (tables []table) {
	for _, p := range pairings {
		t := table{Title: p.title, Mean: 1}
		for _, r := range rows {
			ours, gossip, jet := r.best(tidecast, p.ours), r.best(gossipSub, p.theirs), r.best(jetStream, p.theirs)
			if min(ours, gossip, jet) > 0 {
				ratio := ours / max(gossip, jet)
				t.Scores = append(t.Scores, score{map[string]float64{tidecast: ours, gossipSub: gossip, jetStream: jet}, ratio})
				t.Mean *= math.Pow(ratio, 1/float64(len(rows)))
			}
		}
		if len(t.Scores) == len(rows) {
			tables = append(tables, t)
		}
	}
	return tables
}

// summary shows each search, and each table's mean.
func (all *results) summary() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, r := range all.Rows {
		fmt.Fprintf(columns, "%s: %d nodes, cut %.0f, of which one tree carries %.0f%%\n", r.Scenario, r.Nodes, r.CutPPS, 100*r.TreePPS/r.CutPPS)
		for _, s := range r.Searches {
			fmt.Fprintf(columns, "  %s\t%s\t%.0f\t%s\n", s.Rule, s.System, s.Rate, s.Tuning)
		}
	}
	for _, t := range all.Tables {
		fmt.Fprintf(columns, "%s: %.2f times the better peer\n", t.Title, t.Mean)
	}
	_ = columns.Flush() // a strings.Builder cannot fail
	return text.String()
}
