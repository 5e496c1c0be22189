package check

import (
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

// Node 3 has a link of 400 beside a cut of 100, and is sick until the load ends.
func TestASickTabletExcusesNobodyElseAndIsStillOwedEverything(t *testing.T) {
	story := func(pps float64) *story {
		st := newStory(t, "nodes: 4\nlinks: [[0,1,400],[1,2,100],[0,3,400]]\n"+flatOut, pps)
		st.faults = []record.Fault{{At: sec, Node: 3, Kind: record.Sick}, {At: st.scenario.Duration, Node: 3, Kind: record.Well}}
		return st
	}
	st := story(95)
	st.retime(3, func(d delivery) time.Duration { return d.at + d.at/4 })
	expect(t, st.judge(), "", "")

	st.retime(3, func(d delivery) time.Duration { return 4 * d.at })
	expect(t, st.judge(), "eventual", "node 3")

	expect(t, story(29).judge(), "rate", "with a cut of 100")
}
