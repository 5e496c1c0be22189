package admit

import (
	"math"

	"tidecast/internal/base/assume"
	"tidecast/internal/protocol/wire"
)

// crowdFlicker is how many tablets of a crowd may go unheard with none gone, since its links rest and lose frames.
const crowdFlicker = 2

// restraint keeps the post from racing ahead while its slowest tablet may just have gone. The post hears of a
// return up to 3 s late, and at twenty times that tablet's rate would by then have made a backlog that
// is owed within a minute into one that cannot be cleared in two. It ends when the backlog is too long to be owed.
type restraint struct {
	// What the cut carried when it was last full, and how many tablets were heard then.
	base, tablets float64
	made          float64 // packets since
	lost          bool    // fewer tablets have been heard since
	ofCrowd       bool    // base is the flow on a full channel
}

// noteReturn takes back the loss of a crowd that is all heard again, and has nothing to catch up. Its count may only have dipped while it linked.
func (r *restraint) noteReturn(pulse *wire.Pulse) {
	if r.ofCrowd && pulse.Tablets >= r.tablets+crowdFlicker-0.5 && pulse.Ceiling == 0 && pulse.Behind == 0 {
		r.lost = false
	}
}

// follow takes in the packets that were just admitted and the tablets that are heard, and returns the highest pace that is safe.
func (r *restraint) follow(packets, tablets float64) float64 {
	r.made, r.lost = r.made+packets, r.lost || tablets < r.tablets-0.5
	if base := max(r.base, assume.SlowestLink); r.lost && r.made < shortBacklog*base {
		return restraintFactor * base
	}
	return math.Inf(1)
}
