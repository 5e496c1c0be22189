// Package product runs a trial on tidecast, in its simulator, with sealed frames and full payloads.
package product

import (
	"context"
	"fmt"

	"tidecast/bench/internal/trial"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// Run simulates the scenario with the default policy, and tallies what the nodes' readers got.
func Run(s *scenario.Scenario, tally *trial.Tally) error {
	run, err := sim.New(s, sim.Options{Workers: 1})
	if err != nil {
		return err
	}
	if err := run.RunUntil(s.Duration); err != nil {
		return err
	}
	records, err := run.Finish(context.Background())
	if err != nil {
		return err
	}
	// The one publisher offers in order, so an update's number is its counter.
	hashes := map[uint64]uint64{}
	for _, content := range records.Contents {
		if hash, seen := hashes[content.Seq]; seen && hash != content.Hash {
			return fmt.Errorf("two nodes got different bytes as update %d", content.Seq)
		}
		hashes[content.Seq] = content.Hash
	}
	for _, span := range records.Spans {
		next := span.First
		for at, last := range span.Steps() {
			for ; next <= last; next++ {
				tally.Got(span.Node, at, next, hashes[next])
			}
		}
	}
	return nil
}
