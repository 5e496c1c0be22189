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
	Code string `json:"code"`
	Rows []struct {
		Scenario string  `json:"scenario"`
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

// peersSection shows the headline's scores, and the mean under each rule.
func peersSection(l *lab) (string, error) {
	results, err := readPeers(l.peers)
	if err != nil {
		return "", err
	}
	scores := results.Tables[0]
	headings := []any{"site", "cut", "one tree"}
	for _, system := range scores.systems() {
		headings = append(headings, system)
	}
	t := newTable(append(headings, "ratio")...)
	for i, row := range results.Rows {
		cells := []any{row.Scenario, number("%.0f", row.CutPPS), number("%.0f", row.TreePPS)}
		for _, system := range scores.systems() {
			cells = append(cells, number("%.0f", scores.Scores[i].Rates[system]))
		}
		t.row(append(cells, number("%.2f", scores.Scores[i].Ratio))...)
	}
	means := ""
	for _, rule := range results.Tables {
		means += fmt.Sprintf("- %s: **%.2f times** the better peer.\n", rule.Title, rule.Mean)
	}
	return paragraphs(figuresOf(results.Code), t.String(), means), nil
}
