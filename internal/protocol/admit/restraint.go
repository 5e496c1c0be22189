package admit

import (
	"math"

	"tidecast/internal/base/assume"
)

// restraint keeps the post from racing ahead while its slowest tablet may just have gone. The post hears of a
// return up to 3 s late, and at twenty times that tablet's rate would by then have made a backlog that
// is owed within a minute into one that cannot be cleared in two. It ends when the backlog is too long to be owed.
type restraint struct {
	base float64 // what the cut carried when it was last full, or 0
	made float64 // packets since
}

// most is the highest pace that is safe.
func (r *restraint) most() float64 {
	if base := max(r.base, assume.SlowestLink); r.base > 0 && r.made < shortBacklog*base {
		return restraintFactor * base
	}
	return math.Inf(1)
}
