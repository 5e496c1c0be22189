package main

import (
	"context"
	"encoding/json"
	"io"
	"runtime"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// workerVariable makes this program do one run. Each run has a process, so that it keeps to its cores and gives its memory back.
const workerVariable = "TIDECAST_PERFORMANCE_WORKER"

type request struct {
	Scenario []byte
	Policy   string
	MinRate  float64
}

// outcome is one run's figures.
type outcome struct {
	check.Result
	Seconds []check.Second
}

func work(ctx context.Context, in io.Reader, out io.Writer) error {
	var r request
	if err := json.NewDecoder(in).Decode(&r); err != nil {
		return err
	}
	s, err := scenario.Parse(r.Scenario)
	if err != nil {
		return err
	}
	run, err := sim.New(s, sim.Options{Policy: r.Policy, MinRate: r.MinRate, StandIn: true, Workers: runtime.GOMAXPROCS(0)})
	if err != nil {
		return err
	}
	records, err := run.Finish(ctx)
	if err != nil {
		return err
	}
	result, err := check.Judge(s, records)
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(outcome{Result: *result, Seconds: result.Timeline.Seconds})
}
