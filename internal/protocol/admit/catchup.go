package admit

import (
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/wire"
)

// Tuning. journal/catching-up.md has the measurements.
const (
	// awayAfter is how long a tablet must have been out of touch with the post to count as back from away.
	awayAfter = 2 * time.Second
	// attachTime is the longest that a tablet is taken to have needed to get back in touch.
	attachTime = 6 * time.Second
	scanTime   = time.Second
	// currentLag is the seconds of stream within which a tablet is current, and stuckLag those past
	// which one that is too slow to wait for is left behind.
	currentLag, stuckLag = 1.3, 3.0
	// levelWithin is the seconds of intake, beyond a block, within which two prefixes are level.
	levelWithin = 0.25

	// In seconds from the site's last change: a backlog is planned to be gone at aim, and the post is
	// slowed for it no later than deadline. The plan never spreads it over less than lastStretch.
	aim, deadline, lastStretch = 56.5, 58.0, 3.0
	// That goes for one of up to shortBacklog seconds of intake at the change, unless it would still
	// be late by giveUp. The line is past the promise's 45, since intake is less than max-flow.
	shortBacklog, giveUp = 49.0, 15.0

	// A tablet asks for nothing until it has measured its intake for firstLook seconds, or for warmUp if
	// it has time to spare. The measure then forgets over intakeMemory.
	firstLook, warmUp, intakeMemory = 0.15, 2.0, 2.0
	// Any backlog gets leastShare of the intake and leastGain packets a second, so that it shrinks by
	// more than a block in 20 s. The post keeps keptShare.
	leastShare, leastGain, keptShare = 0.06, 1.5, 0.05
)

// catchUp decides when a tablet's lag should not steer the post: it is back from away, or is allowed to
// fall behind. It then asks for a share of its own intake instead, as a ceiling on the pace.
type catchUp struct {
	active bool
	away   bool // the stream has just leapt ahead of this tablet, or its prefix has fallen

	changed  uint64  // the stamp of the last change that it has allowed for
	atChange float64 // packets that it lacked then

	gained   float64 // packets since the last update
	measured float64 // seconds for which intake has been measured
	intake   float64
	inflow   float64 // what its links carry in all, or 0 until they are measured
	reach    float64 // the most that it is thought able to take in
	inReach  uint64  // a digest of the last scan
}

// Scanned takes in who is in reach. A difference is a change of the site, which nodes' own choices of
// links are not, and it starts every tablet's time for catching up afresh.
func (g *Gauge) Scanned(inReach []radio.Sighting) {
	var digest uint64
	for _, s := range inReach {
		x := (uint64(s.Peer)<<4 + uint64(s.Signal+2)) * 0x9e3779b97f4a7c15
		digest += x ^ x>>32
	}
	if digest != g.catchUp.inReach {
		g.catchUp.inReach = digest
		noteChange(&g.Pulse, 0)
	}
}

// Measured takes in what this node's links carry in all, or 0 if it does not know yet.
func (g *Gauge) Measured(inflow float64) { g.catchUp.inflow = inflow }

// noteChange records that the site changed that long ago, or up to a scan before, unless a later change is known.
func noteChange(own *wire.Pulse, ago time.Duration) {
	if stamp := own.Stamp - min(own.Stamp, uint64(ago/stampUnit)); stamp > own.Changed {
		made := uint64(own.Pace * (ago + scanTime).Seconds())
		own.Changed, own.ChangedHead = stamp, max(own.ChangedHead, own.Head-min(own.Head, made))
	}
}

// leader is the pulse of a neighbour nearer the post that this tablet is level with, or nil. Such a
// tablet gets no more than its leader does, so its intake says nothing of its own links.
func (g *Gauge) leader(now time.Duration) (leader *wire.Pulse) {
	own := &g.Pulse
	for port := range g.ports {
		theirs := &g.ports[port].pulse
		level := math.Abs(float64(theirs.Prefix)-float64(own.Prefix)) <= packet.BlockSize+levelWithin*own.Intake
		if level && g.Uphill(now, control.Port(port)) && (leader == nil || !theirs.CatchingUp) {
			leader = theirs
		}
	}
	return leader
}

// update returns the pace that this tablet asks for, or 0. Of the packets past its prefix it holds ahead.
func (c *catchUp) update(dt float64, lag, ahead uint64, own, leader *wire.Pulse) float64 {
	// In seconds as the post will see them: a second of a fast tablet's intake would make a slow post brake.
	backlog := (float64(lag) - packet.BlockSize/2) / max(own.Pace, min(own.Intake, slowestLink), 1)
	slowest := max(own.MinRate, leastPace/2)
	switch {
	case backlog <= currentLag, leader != nil && !leader.CatchingUp && own.Intake >= own.MinRate:
		c.active = false
	case c.away:
		// Scans miss some faults, such as a link that works one way or a damaged disk.
		noteChange(own, attachTime)
		c.active, c.measured = true, 0
	case !c.active && backlog > stuckLag && own.Intake < slowest:
		c.active, c.measured = true, 0
	}
	lacking := float64(lag - min(lag, ahead))
	// A later change never makes a short backlog long: it may be the same one, seen late.
	if then := lacking - float64(own.Head-own.ChangedHead); c.measured == 0 || c.changed != own.Changed && then < c.atChange {
		c.atChange = then
	}
	c.changed = own.Changed
	c.measure(dt, own.Intake)
	if c.reach = c.intake; leader != nil || c.measured < firstLook {
		c.reach = c.inflow // it cannot tell what it could take, but its links could bring no more
	}
	if c.away = false; !c.active || c.reach < slowest {
		return 0
	}

	owed := lacking / c.reach // seconds, were the post to stop
	calm := secondsBetween(own.Changed, own.Stamp)
	short := calm < deadline && c.atChange < shortBacklog*c.reach && owed < deadline+giveUp-calm
	if pressed := owed+warmUp*own.Pace/c.reach > (aim-calm)/2; c.measured < warmUp && !pressed {
		return 0
	}
	share := leastShare + leastGain/c.reach
	if short {
		share = max(share, owed/max(aim-calm, lastStretch))
	}
	return c.reach * max(1-share, keptShare)
}

// measure averages the intake from the first packet after a return, since a running average would start from 0.
func (c *catchUp) measure(dt, running float64) {
	if c.measured > 0 {
		smooth(&c.intake, c.gained/dt, dt, min(max(c.measured-dt, 0), intakeMemory))
		c.intake = max(c.intake, 0.9*running) // it may have gained a link
	}
	if c.measured > 0 || c.gained > 0 {
		c.measured += dt
	}
	c.gained = 0
}
