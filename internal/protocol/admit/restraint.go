package admit

import "math"

// A search may rise to restraintFactor times the last capacity, and past that only to what has been made
// since over restraintSpan seconds.
const restraintFactor, restraintSpan = 3.0, 9.0

// restraint keeps the post from racing ahead when its slowest tablet may just have gone. The post hears of a
// return up to 3 s late, and at twenty times that tablet's rate would by then have made a backlog that
// is owed within a minute into one that cannot be cleared in two.
type restraint struct {
	base float64 // the capacity when the search began, or 0 for the first
	made float64 // packets since
}

// allow counts dt seconds at a rate, and returns the highest capacity that is safe.
func (r *restraint) allow(dt, rate float64) float64 {
	if r.made += rate * dt; r.base == 0 {
		return math.Inf(1)
	}
	return max(restraintFactor*r.base, r.made/restraintSpan)
}
