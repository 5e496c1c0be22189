package admit

import (
	"time"

	"tidecast/internal/base/control"
)

// Uphill reports whether a neighbour is nearer the post than this node is.
func (g *Gauge) Uphill(now time.Duration, port control.Port) bool {
	h := &g.ports[port]
	return h.valid && now-h.at < staleAfter && h.pulse.Depth < g.Pulse.Depth
}
