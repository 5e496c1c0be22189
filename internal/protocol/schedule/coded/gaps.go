package coded

import "slices"

// gaps counts what the quotas have left of each block for requests to bring. Quotas that are short leave a gap in
// every block. A fade leaves one only in those that it holds up, so where links fade only the least of a run counts.
type gaps struct {
	latest     [longestRun]uint8 // the newest first
	all, least float64           // of late
}

// add takes in a finished block's gap, and how much the node's links fade.
func (g *gaps) add(gap uint8, fading float64) {
	copy(g.latest[1:], g.latest[:])
	g.latest[0] = gap
	run := min(1+int(fading/fadingPerBlock), longestRun)
	g.all, g.least = g.all+float64(gap), g.least+float64(slices.Min(g.latest[:run]))
}

func (g *gaps) forget(kept float64) { g.all, g.least = g.all*kept, g.least*kept }

// lasting is the share of the repairs that shows quotas to be short.
func (g *gaps) lasting() float64 {
	if g.all == 0 {
		return 1
	}
	return g.least / g.all
}
