// Package admit carries the mesh's running values between neighbours, and sets the post's pace from them.
//
// The post's head and pace spread outwards. The worst lag comes back from deeper nodes to shallower
// ones, so it cannot circle, and a value lasts only while its source keeps repeating it.
package admit

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

const (
	// maxDepth stands for no known way to the post.
	maxDepth = 1<<14 - 1
	// staleAfter is the silence after which a neighbour's values no longer count.
	staleAfter = 800 * time.Millisecond
	// postSilence is how long the post's pace is believed without a newer stamp.
	postSilence = 3 * time.Second
	// Period is how often running values are brought up to date.
	Period = 50 * time.Millisecond
	// stampUnit is the resolution of the post's stamps.
	stampUnit = 16 * time.Millisecond
)

// secondsBetween is the time from one of the post's stamps to a later one.
func secondsBetween(from, to uint64) float64 { return float64(to-min(from, to)) * stampUnit.Seconds() }

type heard struct {
	pulse wire.Pulse
	at    time.Duration
	valid bool
	queue uint64 // packets that wait for the link to it
	told  uint64 // the lag that this neighbour was last sent
}

// Gauge is one node's running values.
type Gauge struct {
	// Pulse is what this node tells its neighbours.
	Pulse wire.Pulse

	id        site.ID
	ports     []heard
	stampedAt time.Duration
	intake    Rate
	catchUp   catchUp
	blockLag  uint64 // the lag when the last block was finished
	updatedAt time.Duration
	ownLag    uint64
	ceiling   float64
}

// NewGauge returns the gauge of a node that has heard nothing.
func NewGauge(now time.Duration, id site.ID, ports int) *Gauge {
	g := &Gauge{id: id, ports: make([]heard, ports), updatedAt: now}
	g.Pulse.Depth = maxDepth
	return g
}

// Restart forgets the values of an earlier term.
func (g *Gauge) Restart(prefix uint64) {
	g.Pulse = wire.Pulse{Depth: maxDepth, Prefix: prefix, Head: prefix, ChangedHead: prefix}
	clear(g.ports)
}

// Left forgets a neighbour.
func (g *Gauge) Left(port control.Port) { g.ports[port] = heard{} }

// Heard takes in a neighbour's pulse.
func (g *Gauge) Heard(now time.Duration, port control.Port, pulse *wire.Pulse, post bool) {
	h := &g.ports[port]
	h.pulse, h.at, h.valid = *pulse, now, true
	own := &g.Pulse
	if !post {
		own.Head = max(own.Head, pulse.Head)
		if pulse.Stamp > own.Stamp {
			g.catchUp.away = g.catchUp.away || own.Stamp == 0 || pulse.Stamp-own.Stamp > uint64(awayAfter/stampUnit)
			own.Stamp, own.Pace, own.MinRate, own.HoldingBack = pulse.Stamp, pulse.Pace, pulse.MinRate, pulse.HoldingBack
			g.stampedAt, own.CatchingUp = now, own.CatchingUp || g.catchUp.away // those that follow must not think it current
		}
	}
	own.Changed = max(own.Changed, min(pulse.Changed, own.Stamp))
	own.ChangedHead = max(own.ChangedHead, min(pulse.ChangedHead, own.Head))
	g.gather(now, post)
}

// Idle reports that the post is making next to nothing, and that this node has all it made.
func (g *Gauge) Idle() bool {
	own := &g.Pulse
	return own.Pace < 3 && own.Prefix == own.Head && own.Depth < maxDepth
}

// Queued takes in how many packets wait for a link.
func (g *Gauge) Queued(port control.Port, packets float64) { g.ports[port].queue = uint64(packets) }

// Gained counts a packet's worth of new data.
func (g *Gauge) Gained() {
	g.intake.Add(1)
	g.catchUp.gained++
}

// Advance takes in this node's prefix, and how many packets it holds past that. It reports whether
// Period has passed, and the rest was updated.
func (g *Gauge) Advance(now time.Duration, prefix, ahead uint64, post, impaired bool) bool {
	own := &g.Pulse
	own.Head = max(own.Head, prefix)
	if prefix/packet.BlockSize > own.Prefix/packet.BlockSize {
		g.blockLag = own.Head - prefix/packet.BlockSize*packet.BlockSize
	}
	g.catchUp.away = g.catchUp.away || prefix < own.Prefix
	own.Prefix = prefix
	elapsed := now - g.updatedAt
	if elapsed < Period {
		return false
	}
	g.updatedAt = now
	own.Intake = g.intake.Update(elapsed)
	if !post && now-g.stampedAt > postSilence {
		own.Pace, own.HoldingBack = 0, false
	}
	// A block of mixtures is read all at once, so lag is taken from its end, and held between blocks.
	lag := own.Head - min(own.Head, (prefix/packet.BlockSize+1)*packet.BlockSize)
	if prefix < own.Head {
		lag = max(lag, min(g.blockLag, own.Head-prefix))
	}
	g.ownLag, g.ceiling = lag, g.catchUp.update(elapsed.Seconds(), lag, ahead, own, g.leader(now))
	if own.CatchingUp = g.catchUp.active; own.CatchingUp || impaired {
		g.ownLag = 0
	}
	if own.Impaired = impaired; impaired {
		g.ceiling = 0
	}
	g.gather(now, post)
	return true
}

// gather works out this node's depth, and the worst values at or beyond it.
func (g *Gauge) gather(now time.Duration, post bool) {
	own := &g.Pulse
	stale := staleAfter
	if g.Idle() {
		stale *= 2
	}
	own.Depth = maxDepth
	for i := range g.ports {
		if h := &g.ports[i]; h.valid && now-h.at < stale {
			own.Depth = min(own.Depth, h.pulse.Depth+1)
		}
	}
	if post {
		own.Depth = 0
	}
	own.Lag, own.Laggard, own.Drain, own.Echo, own.Queue = g.ownLag, g.id, own.Intake, own.Stamp, 0
	own.Ceiling, own.Straggler, own.Reach = g.ceiling, g.id, g.catchUp.reach
	for i := range g.ports {
		h := &g.ports[i]
		if !h.valid || now-h.at >= stale {
			continue
		}
		if !h.pulse.CatchingUp && !h.pulse.Impaired && !own.CatchingUp {
			own.Queue = max(own.Queue, h.queue)
		}
		if h.pulse.Depth <= own.Depth {
			continue
		}
		own.Queue = max(own.Queue, h.pulse.Queue)
		if h.pulse.Lag > own.Lag {
			own.Lag, own.Laggard, own.Drain, own.Echo = h.pulse.Lag, h.pulse.Laggard, h.pulse.Drain, h.pulse.Echo
		}
		if c := h.pulse.Ceiling; c > 0 && (own.Ceiling == 0 || c < own.Ceiling) {
			own.Ceiling, own.Straggler, own.Reach = c, h.pulse.Straggler, h.pulse.Reach
		}
	}
}

// News reports whether a neighbour nearer the post should soon hear that the worst lag has changed.
func (g *Gauge) News(port control.Port) bool {
	h, own := &g.ports[port], &g.Pulse
	if !h.valid || h.pulse.Depth >= own.Depth {
		return false
	}
	return float64(max(own.Lag, h.told)-min(own.Lag, h.told)) > 0.1*own.Pace+packet.BlockSize/4
}

// Told notes that the pulse is leaving on a port.
func (g *Gauge) Told(port control.Port) { g.ports[port].told = g.Pulse.Lag }

// Rate is a running count a second, averaged over about a second.
type Rate struct{ count, value float64 }

// Add counts events.
func (r *Rate) Add(events float64) { r.count += events }

// Update folds in the events of the time that has elapsed, and returns the rate.
func (r *Rate) Update(elapsed time.Duration) float64 {
	r.value = (r.value + r.count) / (1 + elapsed.Seconds())
	if r.count = 0; r.value < 0.01 {
		r.value = 0
	}
	return r.value
}
