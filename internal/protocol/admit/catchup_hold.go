package admit

import "tidecast/internal/protocol/wire"

// After a change the capacity may rise to holdFactor times what it was, and past that only to
// what has been made since over holdSpan seconds, less holdMargin.
const holdFactor, holdSpan, holdMargin = 3.0, 8.0, 100.0

// slowestLink is the goodput of the slowest link that sites are built with. A capacity under it is a passing collapse.
const slowestLink = 36

// hold keeps the post from racing ahead when its slowest tablet may just have gone. The post hears of a
// return up to 3 s late, and at twenty times that tablet's rate would by then have made a backlog that
// is owed within a minute into one that cannot be cleared in two.
type hold struct {
	changed uint64  // the site's last change
	base    float64 // the capacity when the hold began, or 0
	made    float64 // packets that the capacity has allowed since
}

// apply returns the capacity, or as much of it as is safe.
func (h *hold) apply(dt, capacity float64, pulse *wire.Pulse) float64 {
	most := max(holdFactor*h.base, h.made/holdSpan-holdMargin)
	if pulse.Changed != h.changed && (h.base == 0 || holdFactor*capacity <= most) {
		h.base, h.made = max(capacity, slowestLink), 0
	} else if h.base > 0 {
		capacity = min(capacity, most)
	}
	h.changed, h.made = pulse.Changed, h.made+capacity*dt
	return capacity
}
