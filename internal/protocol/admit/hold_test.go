package admit

import "testing"

func TestOnlyAClimbPastTheLastAnswerStartsASearch(t *testing.T) {
	for rate, searches := range map[float64]bool{480: false, 600: true} {
		r := reading{dt: Period.Seconds(), pressed: true, bound: 640}
		c := cut{peak: 490, spell: 10}
		c.conclude(r, 640)
		c.mark, c.rate = 400, rate // the search's own backlog had lowered it
		if c.hold(r, 0.6, 0, 4); c.found == searches {
			t.Errorf("at %v after an answer of about 500, it holds: %v", rate, c.found)
		}
	}
}
