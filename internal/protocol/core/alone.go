package core

import (
	"math"
	"time"

	"tidecast/internal/protocol/ledger/quorum"
	"tidecast/internal/protocol/wire"
)

// A tablet whose links are not full falls behind alone. But where most are in that trouble, it is the site that cannot carry the stream.
// The post then says in its pulse that it waits for all, until the load has fitted for a while.
const (
	waitsForAllTag = 4
	waitsForAllFor = 30 * time.Second
	// troubledSeconds is the time that tablets behind a few sick ones have to find other links.
	troubledSeconds = 10
)

type alone struct {
	countedAt, allUntil time.Duration
	seconds             int // for which most have been in trouble
}

func waitsForAll(pulse *wire.Pulse) bool { return pulse.Added.Field(waitsForAllTag).Number != 0 }

// withWaitsForAll is for the post.
func (n *Node) withWaitsForAll(added wire.Added) wire.Added {
	a, pulse := &n.alone, &n.gauge.Pulse
	if n.now < a.allUntil && pulse.HoldingBack {
		a.allUntil = n.now + waitsForAllFor
	} else if n.now >= a.countedAt+time.Second {
		if a.countedAt, a.seconds = n.now, a.seconds+1; !n.mostAreTroubled() {
			a.seconds = 0
		} else if a.seconds >= troubledSeconds {
			a.allUntil = n.now + waitsForAllFor
		}
	}
	if n.now < a.allUntil {
		return added.WithNumber(waitsForAllTag, 1)
	}
	return added
}

// mostAreTroubled also holds where the others are too few to save an update.
func (n *Node) mostAreTroubled() bool {
	pulse := &n.gauge.Pulse
	if pulse.Behind == 0 {
		return false
	}
	troubled := len(n.Watch().Troubled(n.now, n.observers.IDs))
	others := int(math.Round(pulse.Tablets)) - 1 - troubled // the pulse counts the post
	return troubled > 0 && (troubled > others || others < quorum.Size)
}

// supply is what the links could bring from neighbours that hold what this node lacks, or 0 where their rates do not add up.
func (n *Node) supply(holdsAwaited uint64) (rate float64) {
	if n.view.ChannelFull || n.crowd.only {
		return 0
	}
	for _, p := range n.ports {
		if p == nil || !p.trading {
			continue
		}
		view := &n.view.Links[p.number]
		if view.Overhears {
			return 0
		}
		if n.gauge.Ahead(n.now, p.number) || holdsAwaited>>p.number&1 != 0 && !view.CatchingUp {
			rate += view.GoodputIn
		}
	}
	return rate
}
