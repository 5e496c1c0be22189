package ledger

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/keep"
	"tidecast/internal/protocol/ledger/message"
)

// meetings is saved, so that a member which is off still counts as room for a second copy after any restarts.
type meetings struct {
	// Since is the last forced promotion, by which an operator gave up on all who were silent.
	Since TermID             `json:",omitzero"`
	Rooms map[site.ID]uint32 `json:",omitempty"`
}

// meet tells a new neighbour this node's room, which it takes for unlimited until then.
func (l *replica) meet(now time.Duration, n *neighbour) {
	l.history.plan.Told(n.id, keep.Unlimited)
	l.saveMet(now, l.state.Met.Since)
	if room := l.room(); room != keep.Unlimited {
		l.tell(n, 1, message.Encode(message.Roll{Room: room}, nil), control.Soon)
	}
}

// noteMet tells the keeper of the posts and neighbours since the last forced promotion, and saves what is new.
func (l *replica) noteMet(now time.Duration) {
	plan, m := l.history.plan, &l.state.Met
	since := m.Since
	var met []site.ID
	for term := range l.term.Line {
		if met = append(met, term.Holder); !term.Sure {
			since = term.Term
			break
		}
	}
	if since != m.Since && !m.Since.IsZero() {
		plan.ForgetMet(l.isNeighbour)
	}
	for _, id := range met {
		plan.Met(id)
	}
	for _, n := range l.neighbours {
		plan.Met(n.id)
	}
	l.saveMet(now, since)
}

func (l *replica) saveMet(now time.Duration, since TermID) {
	m := &l.state.Met
	if rooms := l.history.plan.Meetings(); since != m.Since || !maps.Equal(rooms, m.Rooms) {
		*m, l.state.stale = meetings{since, rooms}, true
		l.choresBy(now + lazyMarkSave)
	}
}

func (l *replica) isNeighbour(id site.ID) bool {
	return slices.ContainsFunc(l.neighbours, func(n *neighbour) bool { return n.id == id })
}
