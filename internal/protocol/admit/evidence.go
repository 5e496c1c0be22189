package admit

import (
	"cmp"
	"time"
)

// A tablet may slow the post only on evidence that its links are full: it is there to take what they bring, and those from neighbours
// that hold what it lacks bring about all that they can. Any other falls behind alone. journal/evidence-to-slow-the-post.md has the figures.
const (
	// Radios' queues cover a node that is late by up to lateGrace. One spell counts for longestSpell at most, since a lone freeze is an absence.
	lateGrace, longestSpell = 40 * time.Millisecond, 500 * time.Millisecond
	// A node is starved from when it has been late for starvedShare of the last few seconds, until that has halved.
	starvedShare = 0.25
	// Links are full if they bring fullShare of their rates, which allows for error in those and for wasted frames.
	fullShare = 0.5
	// A starved tablet's links are full from when they have brought brimShare over the last few seconds, until that is under ebbShare.
	// Its bursts alone pass fullShare.
	brimShare, ebbShare = 0.85, 0.8
	// Frames that overflow a frozen node's queues talk its links' rates down to what it takes. A fall is believed only if it was late for under punctualShare.
	punctualShare = 0.05
	// Links have narrowed once they send under narrowedShare of their best.
	narrowedShare = 0.7
	// Evidence lapses after provenFor seconds without it. New links are given linking seconds to show it.
	provenFor = 3.0
)

// Trouble says why a tablet that is behind may not slow the post. Its numbers are on the wire.
type Trouble uint8

const (
	// NoTrouble is that of a tablet which is current, or whose links are full.
	NoTrouble Trouble = iota
	// Starved nodes are not run in time, for want of a processor or because the disk holds them up.
	Starved
	// Slack links have room for more than the tablet takes.
	Slack
	// Following tablets have all that their neighbours do, and those are behind.
	Following
	// Strained relays are starved but keep up, so it is the tablets behind them that lag. It is only reported, and decides nothing.
	Strained
)

// evidence is what a tablet has seen of what holds it back.
type evidence struct {
	wokeAt  time.Duration
	missed  time.Duration // since the last update
	late    float64       // the share of the time
	starved bool

	punctual float64 // seconds for which it has been run in time
	rated    float64 // the most that its links have been rated at since it last was, or since its start
	ratedOut float64 // the same for what it sends
	filled   float64 // the share of its links' rates that it takes in
	brimming bool

	doubted float64 // seconds for which its links have not been full, less those for which they have
	lapsed  Trouble
}

// Woke says that the node has only now seen to something that was due at that time.
func (g *Gauge) Woke(now, due time.Duration) {
	e := &g.catchUp.evidence
	if now-lateGrace > due {
		e.missed += min(now-max(due+lateGrace, e.wokeAt), longestSpell)
	}
	e.wokeAt = now
}

// followLateness reports that the node has just ceased to be starved.
func (e *evidence) followLateness(dt float64) (recovered bool) {
	dt = min(dt, longestSpell.Seconds())
	Smooth(&e.late, e.missed.Seconds()/dt, dt, slow)
	was := e.starved
	e.missed, e.starved = 0, e.late > starvedShare || was && e.late > starvedShare/2
	return was && !e.starved
}

// followRates keeps the best that links have been rated at since the node was run in time. What it can send on them does not
// depend on its queues, so a collapse of that is the links' own.
func (e *evidence) followRates(dt float64, self Own) {
	if e.punctual += dt; e.late > punctualShare {
		e.punctual = 0
	}
	switch {
	case self.Inflow == 0:
	case e.punctual > provenFor:
		e.rated, e.ratedOut = self.Inflow, self.Outflow
	case self.Outflow < narrowedShare*e.ratedOut:
		e.rated, e.ratedOut = min(e.rated, self.Outflow), self.Outflow
	default:
		e.rated, e.ratedOut = max(e.rated, self.Inflow), max(e.ratedOut, self.Outflow)
	}
}

// followFill goes by all the links while no neighbour is ahead, since a post that has slowed for the tablet leaves it level.
// Links that it could win count too. The rates of those that share a channel prove nothing.
func (e *evidence) followFill(dt, intake float64, self Own) {
	dt = min(dt, longestSpell.Seconds())
	e.followRates(dt, self)
	share := 0.0
	if e.rated > 0 && self.Inflow > 0 && !self.InCrowd && !self.Overhears && self.Sharers == 0 {
		room := cmp.Or(self.Supply, self.Inflow) * max(e.rated/self.Inflow, 1)
		share = min(intake/max(room, self.CurrentInflow), 1)
	}
	Smooth(&e.filled, share, dt, slow)
	e.brimming = e.filled > brimShare || e.brimming && e.filled > ebbShare
}

// followLinks takes in what the tablet gains, and what the links from neighbours that hold more could bring.
func (e *evidence) followLinks(dt, intake, supply float64, following bool) {
	doubt := NoTrouble
	if intake < fullShare*min(supply, fastestRadios) {
		doubt = Slack
	} else if supply == 0 && following {
		doubt = Following
	}
	if doubt == NoTrouble {
		if e.doubted = max(e.doubted-dt, min(e.doubted+dt, 0)); e.doubted <= 0 {
			e.lapsed = NoTrouble
		}
	} else if e.doubted = min(e.doubted+dt, provenFor); e.doubted == provenFor {
		e.lapsed = doubt
	}
}

// relink forgets the links of a tablet that has been away.
func (e *evidence) relink() { e.doubted, e.lapsed = provenFor-linking, NoTrouble }

// trouble is none for a tablet that outruns any radios. On cables it is always processors that set the pace.
func (e *evidence) trouble(intake float64) Trouble {
	if e.starved && !e.brimming && intake < fastestRadios {
		return Starved
	}
	return e.lapsed
}
