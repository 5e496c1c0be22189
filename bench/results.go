package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"tidecast/bench/internal/mesh"
	"tidecast/bench/internal/trial"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// results is the result file, which tools/performance reads.
type results struct {
	Method string      `json:"method"`
	Code   string      `json:"code"` // of tidecast, when it was last measured
	Terms  trial.Terms `json:"terms"`
	Tables []table     `json:"tables"`
	Rows   []*row      `json:"rows"`
}

// row is one site. Its cut and tree are in frames a second after loss, and its rates in updates a second.
type row struct {
	Scenario string  `json:"scenario"`
	Nodes    int     `json:"nodes"`
	CutPPS   float64 `json:"cut_pps"`
	TreePPS  float64 `json:"tree_pps"`
	// Fingerprint tells whether figures from an earlier run are for the very same links.
	Fingerprint string   `json:"fingerprint"`
	Searches    []search `json:"searches"`

	site []byte
}

type search struct {
	System string     `json:"system"`
	Rule   trial.Rule `json:"rule"`
	Tuning string     `json:"tuning"`
	Rate   float64    `json:"rate"`
	Trials []attempt  `json:"trials"`
}

// compare orders searches by what they ran.
func (s search) compare(other search) int {
	return cmp.Or(cmp.Compare(s.Rule, other.Rule), cmp.Compare(s.System, other.System), cmp.Compare(s.Tuning, other.Tuning))
}

// keep adds a search, in place of an earlier one of the same thing.
func (r *row) keep(s search) {
	if i, repeated := slices.BinarySearchFunc(r.Searches, s, search.compare); repeated {
		r.Searches[i] = s
	} else {
		r.Searches = slices.Insert(r.Searches, i, s)
	}
}

type attempt struct {
	Rate float64 `json:"rate"`
	trial.Outcome
}

// readResults reads the result file, or starts one if there is none.
func readResults(path string, terms trial.Terms) (*results, error) {
	all := &results{Terms: terms}
	if text, err := os.ReadFile(path); errors.Is(err, fs.ErrNotExist) {
		return all, nil
	} else if err != nil {
		return nil, err
	} else if err := json.Unmarshal(text, all); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if all.Terms != terms {
		return nil, fmt.Errorf("%s has trials of another length or feed: name another file with -out", path)
	}
	return all, nil
}

// add takes in a site, with the searches that the file has for its very links.
func (all *results) add(r *row) error {
	i := slices.IndexFunc(all.Rows, func(old *row) bool { return old.Scenario == r.Scenario })
	switch {
	case i < 0:
		all.Rows = append(all.Rows, r)
	case all.Rows[i].Fingerprint == r.Fingerprint:
		r.Searches, all.Rows[i] = all.Rows[i].Searches, r
	default:
		return fmt.Errorf("the result file has a site called %s with other links: name another file with -out", r.Scenario)
	}
	return nil
}

func newRow(path string, seed uint64) (*row, error) {
	s, err := scenario.Read(path)
	if err != nil {
		return nil, err
	}
	if seed != 0 {
		if err := s.Reseed(seed); err != nil {
			return nil, err
		}
	}
	m, err := mesh.New(s)
	if err != nil {
		return nil, err
	}
	return &row{
		Scenario: s.Name, Nodes: s.Nodes, CutPPS: m.Cut(), TreePPS: m.TreeWidth(), site: s.Encode(),
		Fingerprint: fmt.Sprintf("%016x", record.Hash(fmt.Append(nil, m.Links, m.Radio.Latency, m.Radio.Jitter))),
	}, nil
}

func (all *results) write(path string) error {
	all.Tables = tabulate(all.Rows)
	updates := "1,024-byte updates"
	if all.Terms.Feed != "" {
		updates = "the updates of " + all.Terms.Feed
	}
	all.Method = fmt.Sprintf("Measured by `go -C bench run .` on %s/%s: the highest steady rate of %s "+
		"at which every node keeps up for %.0f s with p99 under 5 s.", runtime.GOOS, runtime.GOARCH, updates, all.Terms.Judged.Seconds())
	text, err := json.MarshalIndent(all, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
