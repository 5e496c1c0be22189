// Package trial offers one system one rate on one site, and judges whether it kept up. Every system
// gets the same updates at the same times, and the same judge.
package trial

import (
	"time"

	"tidecast/internal/lab/scenario"
)

const (
	// UpdateBytes is the size of every update, unless there is a feed.
	UpdateBytes = 1024
	// DelayLimit is what each node's p99 must stay under.
	DelayLimit = 5 * time.Second
	// Idle is how long a system has its links before the first update.
	Idle = 10 * time.Second
)

// Trial is one run. Its times count from the start of Idle.
type Trial struct {
	Site   []byte // a scenario, whose load, duration and byte share are ignored
	System string
	Tuning string
	Rule   Rule
	Rate   float64 // updates a second
	// FeedPath names a feed of updates, as a scenario would. Without one they are incompressible.
	FeedPath string
	Terms
}

// Terms is what all the trials of a comparison share.
type Terms struct {
	// The load runs for WarmUp, Judged and DelayLimit in turn. Only the updates offered in Judged count.
	WarmUp time.Duration `json:"warm_up_ns"`
	Judged time.Duration `json:"judged_ns"`
	// Feed is the last part of FeedPath.
	Feed string `json:"feed,omitempty"`
}

// End is when the load stops, by which time every judged update is either delivered or late.
func (t Terms) End() time.Duration { return Idle + t.WarmUp + t.Judged + DelayLimit }

// Scenario is the site with the trial's load and rule.
func (t *Trial) Scenario() (*scenario.Scenario, error) {
	s, err := scenario.Parse(t.Site)
	if err != nil {
		return nil, err
	}
	s.Duration, s.Radio.ByteShare = t.End(), t.Rule.byteShare()
	s.Load = []scenario.Load{{At: Idle, PPS: t.Rate, LeastBytes: UpdateBytes, MostBytes: UpdateBytes}}
	if t.FeedPath != "" {
		s.Load[0].Feed = &scenario.Feed{Name: t.FeedPath}
	}
	return s, s.OpenFeeds()
}
