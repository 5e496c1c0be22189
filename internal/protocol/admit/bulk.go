package admit

import "tidecast/internal/protocol/wire"

// To the governor a file's parts are offers that wait, so it finds the cut for them. But a tablet with a short backlog would then
// nearly stop the post as its minute ends, and the live stream with it. So parts give way first, as late as is enough.
// journal/files-in-the-log.md has the figures.

const (
	// easeAim leaves a backlog that parts have made way for no cause to ask for a ceiling.
	easeAim = aim - 2*braking
	// leastEase is asked for by a tablet that no pause can make current in time.
	leastEase = 1.0
	// A pause that nobody needs again is forgotten at this share of the time that passes.
	forgetting = 0.2
)

// ease is the pace, from now on, at which a backlog of owed seconds of intake is gone in time. It is 0 if none is due.
func (c *catchUp) ease(owed, calm float64) float64 {
	if !c.short || calm > deadline+giveUp {
		return 0
	}
	return max(c.reach*(1-owed/max(easeAim-calm, quick)), leastEase)
}

// Bulk decides at the post when the parts of files must pause.
type Bulk struct {
	live float64 // packets a second that are not theirs
	// So many tablets were heard when one last needed a pause. While fewer are, a pause of held seconds goes on for about as long again.
	tablets, held float64
}

// Follow takes in the packets of the live stream that were made in dt seconds, and reports whether parts must pause.
func (b *Bulk) Follow(dt, live float64, pulse *wire.Pulse) (pause bool) {
	Smooth(&b.live, live/dt, dt, slow)
	if Lower(pulse.Ease, gentle*b.live+leastPace) {
		b.tablets, b.held = pulse.Tablets, min(b.held+dt, long)
		return true
	}
	// One that keeps leaving would otherwise come back further behind each time.
	if pause = b.held > slow && pulse.Tablets < b.tablets-0.5; !pause {
		dt *= forgetting
	}
	b.held = max(b.held-dt, 0)
	return pause
}
