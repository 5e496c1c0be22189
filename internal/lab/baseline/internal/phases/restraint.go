package phases

import (
	"math"

	"tidecast/internal/base/assume"
)

// The pace may rise to restraintFactor times the last cut that was felt, and past that only to what has been
// made since over restraintSpan seconds, less restraintMargin.
const restraintFactor, restraintSpan, restraintMargin = 3.0, 8.0, 100.0

// restraint keeps the post from racing ahead when its slowest tablet may just have gone. The post hears of a
// return up to 3 s late, and at twenty times that tablet's rate would by then have made a backlog that
// is owed within a minute into one that cannot be cleared in two.
type restraint struct {
	base float64 // the pace when a cut was last felt, or 0
	made float64 // packets since
}

// most is the highest pace that is safe.
func (r *restraint) most() float64 {
	if r.base == 0 {
		return math.Inf(1)
	}
	return max(restraintFactor*r.base, r.made/restraintSpan-restraintMargin)
}

// felt notes a cut that links planned for and that carried so much. A plan may be only a guess, so it never raises the base.
func (r *restraint) felt(planned, carried float64) {
	if r.base > 0 {
		planned = min(planned, r.base)
	}
	*r = restraint{base: max(planned, carried, 0.9*assume.SlowestLink)}
}
