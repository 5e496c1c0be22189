package main

import (
	"regexp"
	"strings"
	"testing"

	"tidecast"
)

func TestStatusNamesTheLimitAndTheTabletsThatFallBehind(t *testing.T) {
	var out strings.Builder
	err := printStatus(&out, tidecast.Status{
		Pace: 23, HoldingBack: true, Limit: &tidecast.Limit{Rate: 24, Rule: "ceiling", Tablet: "boat-7"}, FallingBehind: []string{"boat-2"},
	})
	for _, line := range []string{`Limit +24 packets/s: a tablet is catching up \(.?boat-7.?\)`, `Falling behind +1: boat-2`} {
		if err != nil || !regexp.MustCompile(line).MatchString(out.String()) {
			t.Errorf("no %q (%v) in:\n%s", line, err, &out)
		}
	}
}
