package sim

import (
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

func TestClocksDriftBothWaysWithinTheLimit(t *testing.T) {
	s, err := scenario.Parse([]byte("{duration: 10s, nodes: 12, layout: {kind: tight}, radio: {clock_drift: 1000}}"))
	if err != nil {
		t.Fatal(err)
	}
	run, err := New(s, Options{StandIn: true})
	if err != nil {
		t.Fatal(err)
	}
	var began []time.Duration
	for _, h := range run.hosts {
		began = append(began, h.clock())
	}
	if err := run.RunUntil(s.Duration); err != nil {
		t.Fatal(err)
	}
	var least, most time.Duration
	for i, h := range run.hosts {
		gained := h.clock() - began[i] - s.Duration
		least, most = min(least, gained), max(most, gained)
	}
	if limit := s.Duration / 1000; least < -limit || least > -limit/4 || most < limit/4 || most > limit {
		t.Errorf("clocks gained from %v to %v in %v", least, most, s.Duration)
	}
}
