package core

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/quorum"
	"tidecast/internal/protocol/wire"
)

const (
	// observersLife is how often the post reads the observers from its state, and looks at who depends on them.
	observersLife = time.Second
	// neededAfter is how long it must have heard too few other tablets to wait for them. A lost link briefly hides those beyond it.
	neededAfter = 3 * time.Second
)

// observers outlasts a term, so that a new post goes by the old one's word until it has read the state.
type observers struct {
	wire.Observers
	readAt   time.Duration
	enoughAt time.Duration // when this node last heard enough other tablets, or was not the post
}

// reviewObservers decides at the post, and elsewhere takes its word.
func (n *Node) reviewObservers(leads bool) {
	o, pulse := &n.observers, &n.gauge.Pulse
	if n.ledger.NoteObservers(o.IDs); !leads {
		if o.enoughAt = n.now; pulse.Stamp > 0 {
			o.Observers = pulse.Added.Observers()
		}
		return
	}
	if n.now < o.readAt+observersLife {
		return
	}
	before := o.Observers
	o.IDs, o.readAt = n.Observers(), n.now
	o.Needed = n.neededObservers()
	if slices.ContainsFunc(o.Excused(), func(id site.ID) bool { return !before.Excuse(id) }) {
		n.gauge.NoteChange() // the cut may now be wider
	}
}

// neededObservers are some tablet's only way, or make up the witnesses that each update needs.
func (n *Node) neededObservers() []site.ID {
	o := &n.observers
	if len(o.IDs) == 0 {
		o.enoughAt = n.now
		return nil
	}
	working, failing := n.Watch().Disks(n.now, o.IDs)
	others := int(math.Round(n.gauge.Pulse.Tablets)) - 1 - failing // the pulse counts the post, and no observer
	if others >= quorum.Size {
		o.enoughAt = n.now
	}
	needed := n.Watch().OnlyWays(n.now, o.IDs)
	if n.now > o.enoughAt+neededAfter {
		needed = append(needed, working[:min(len(working), quorum.Size-max(others, 0))]...)
	}
	return needed
}

// Observers is the post's last word on them. The post itself reads them afresh.
func (n *Node) Observers() []site.ID { return n.ledger.Observers(n.observers.IDs) }
