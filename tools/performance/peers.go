package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
)

const product = "tidecast"

// peerResults is the file that the program in bench/ writes.
type peerResults struct {
	Method string `json:"method"`
	Code   string `json:"code"`
	Rows   []struct {
		Scenario string  `json:"scenario"`
		Nodes    int     `json:"nodes"`
		CutPPS   float64 `json:"cut_pps"`
		TreePPS  float64 `json:"tree_pps"` // the narrowest link of the widest spanning tree
	} `json:"rows"`
	Tables []peerTable `json:"tables"` // the headline first
}

// peerTable is the scores under one way of charging air time.
type peerTable struct {
	Title  string `json:"title"`
	Scores []struct {
		Rates map[string]float64 `json:"rates"` // by system
		Ratio float64            `json:"ratio"`
	} `json:"scores"` // by row
	Mean float64 `json:"mean"`
}

// systems lists the product, and then its peers.
func (t peerTable) systems() []string {
	peers := slices.DeleteFunc(slices.Sorted(maps.Keys(t.Scores[0].Rates)), func(name string) bool { return name == product })
	return append([]string{product}, peers...)
}

func readPeers(path string) (*peerResults, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	results := new(peerResults)
	if err := json.Unmarshal(text, results); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	incomplete := func(t peerTable) bool { return len(t.Scores) != len(results.Rows) }
	if len(results.Rows) == 0 || len(results.Tables) == 0 || slices.ContainsFunc(results.Tables, incomplete) {
		return nil, fmt.Errorf("%s needs every system's score on every site", path)
	}
	return results, nil
}

func peersSection(l *lab) (string, error) {
	results, err := readPeers(l.peers)
	if err != nil {
		return "", err
	}
	pieces := []string{figuresOf(results.Code)}
	for _, scores := range results.Tables {
		pieces = append(pieces, fmt.Sprintf("**%s: %.2f×**, as the geometric mean.\n", scores.Title, scores.Mean), results.table(scores))
	}
	picture, err := results.plot(l, results.Tables[0])
	return paragraphs(append(pieces, picture, results.Method+"\n")...), err
}

func (r *peerResults) table(scores peerTable) string {
	headings := []any{"scenario", "nodes", "cut", "one tree carries"}
	for _, system := range scores.systems() {
		headings = append(headings, system)
	}
	t := newTable(append(headings, "over the better peer")...)
	for i, row := range r.Rows {
		cells := []any{row.Scenario, row.Nodes, number("%.0f", row.CutPPS), number("%.0f%% of it", 100*row.TreePPS/row.CutPPS)}
		for _, system := range scores.systems() {
			cells = append(cells, number("%.0f", scores.Scores[i].Rates[system]))
		}
		t.row(append(cells, number("%.2f×", scores.Scores[i].Ratio))...)
	}
	return t.String()
}

func (r *peerResults) plot(l *lab, scores peerTable) (string, error) {
	c := chart{file: "peers", title: scores.Title, up: "updates a second"}
	for _, system := range scores.systems() {
		bars := series{name: system}
		for _, score := range scores.Scores {
			bars.values = append(bars.values, score.Rates[system])
		}
		c.series = append(c.series, bars)
	}
	var labels []string
	for _, row := range r.Rows {
		labels = append(labels, row.Scenario)
	}
	return l.bars(c, labels)
}
