package coded

import "time"

// A fade or a stall on one way makes another repair a block, just as short quotas would. But a lower pace would only raise every
// quota, and so make blocks later still. journal/late-or-short.md has the measurements.

// flow is what a link has lately brought with no request behind it.
type flow struct {
	block uint64 // of the last such gain
	at    time.Duration
	gains float64 // over countMemory
}

// late reports that more of a block may be on its way. Links serve blocks in order, so that holds until each link
// that the stream flows by has gone on to a later block, or has stopped.
func (s *Scheduler) late(now time.Duration, index uint64) bool {
	for _, n := range s.neighbours {
		f := &n.flow
		passed := f.block > index || f.block == index && index+1 >= s.top // nothing follows the newest
		if !passed && f.gains > leastFlow*countMemory*s.View.Pace && (now-f.at).Seconds() < longestLull*s.View.Patience {
			return true
		}
	}
	return false
}
