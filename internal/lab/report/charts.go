package report

import (
	"fmt"
	"math"
	"slices"

	"tidecast/internal/lab/check"
)

// mostPoints is about as many as a wide screen can show.
const mostPoints = 1500

// charts is the run's series, one value for each of Time. Where seconds are merged, the worst is kept.
type charts struct {
	Time     []float64    `json:"time"`
	Cut      []float64    `json:"cut"`
	Bound    []float64    `json:"bound"`
	Offered  []float64    `json:"offered"` // negative when flat out
	Accepted []float64    `json:"accepted"`
	Worst    []float64    `json:"worst"`
	WorstLag []float64    `json:"worstLag"`
	MeanLag  []float64    `json:"meanLag"`
	Judged   [][2]float64 `json:"judged"` // from and to
	Events   []event      `json:"events"`
}

type event struct {
	At   float64 `json:"at"`
	Text string  `json:"text"`
}

func chartsOf(result *check.Result) charts {
	c, seconds := charts{Events: []event{}}, result.Timeline.Seconds
	stride := 1 + len(seconds)/mostPoints
	for group := range slices.Chunk(seconds, stride) {
		mean := check.Second{Worst: math.Inf(1)}
		for _, s := range group {
			part := 1 / float64(len(group))
			mean.Cut += part * s.Cut
			mean.Bound += part * s.Bound
			mean.Accepted += part * s.Accepted
			mean.MeanLagS += part * s.MeanLagS
			mean.Worst, mean.WorstLagS = min(mean.Worst, s.Worst), max(mean.WorstLagS, s.WorstLagS)
		}
		add := func(series *[]float64, value float64) { *series = append(*series, math.Round(value*1000)/1000) }
		add(&c.Time, float64(len(c.Time)*stride))
		add(&c.Cut, mean.Cut)
		add(&c.Bound, mean.Bound)
		add(&c.Offered, group[0].Offered)
		add(&c.Accepted, mean.Accepted)
		add(&c.Worst, mean.Worst)
		add(&c.WorstLag, mean.WorstLagS)
		add(&c.MeanLag, mean.MeanLagS)
	}
	for _, s := range result.Spells {
		c.Judged = append(c.Judged, [2]float64{s.FromS, s.ToS})
	}
	for _, e := range result.Timeline.Scenario.Events {
		text := string(e.Do)
		if len(e.Nodes) > 3 {
			text += fmt.Sprintf(" %d nodes", len(e.Nodes))
		} else {
			for i, node := range e.Nodes {
				text += ","[:min(i, 1)] + " " + result.Timeline.Scenario.NameOf(node)
			}
		}
		c.Events = append(c.Events, event{e.At.Seconds(), text})
		if e.For > 0 {
			c.Events = append(c.Events, event{(e.At + e.For).Seconds(), text + " ends"})
		}
	}
	return c
}
