package admit

import (
	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
)

// Where few frames leave, a stamp would wait a quarter of a second at each hop. So the post's time is cut into beats, and a node
// that has a long way beyond it passes each on at once. journal/the-age-of-news.md has the measurements.
const (
	// beatStamps is just under an idle heartbeat, so that each of the post's has a new beat.
	beatStamps = 31
	// The last lazyHops are left to heartbeats, so that a crowd on one channel does not send all at once.
	lazyHops = 4
)

// Relays reports that this node passes beats on at once. A brisk stream carries them by itself.
func (g *Gauge) Relays() bool {
	own := &g.Pulse
	return own.Pace < assume.SlowestLink && own.Deepest > own.Depth+lazyHops && own.Depth > 0
}

// Untold reports that this node has a beat which has not left on a port.
func (g *Gauge) Untold(port control.Port) bool {
	return g.Pulse.Stamp/beatStamps > g.ports[port].toldStamp/beatStamps
}

// Awaits reports that a neighbour should be sent this node's beat now.
func (g *Gauge) Awaits(port control.Port) bool {
	n := &g.ports[port]
	return g.Relays() && n.valid && g.Untold(port) && g.Pulse.Stamp/beatStamps > n.pulse.Stamp/beatStamps
}
