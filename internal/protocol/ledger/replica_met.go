package ledger

import (
	"encoding/binary"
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
func (l *replica) meet(n *neighbour) {
	l.history.plan.Told(n.id, keep.Unlimited)
	l.state.Met.Rooms = l.history.plan.Meetings()
	if room := l.room(); room != keep.Unlimited {
		l.tell(n, 1, message.Encode(message.Roll{}, binary.BigEndian.AppendUint32(nil, room)), control.Soon)
	}
}

// heardRoom saves what a neighbour has told, also on an idle site.
func (l *replica) heardRoom(now time.Duration, from *neighbour, room uint32) {
	l.history.plan.Told(from.id, room)
	l.state.Met.Rooms, l.state.stale = l.history.plan.Meetings(), true
	l.choresBy(now + lazyMarkSave)
}

// noteMet tells the keeper of the posts and neighbours since the last forced promotion. What is new is saved with the next mark.
func (l *replica) noteMet() {
	plan, m := l.history.plan, &l.state.Met
	var met []site.ID
	for term := range l.term.Line {
		if met = append(met, term.Holder); !term.Sure {
			if m.Since != term.Term && !m.Since.IsZero() {
				plan.ForgetMet(l.isNeighbour)
			}
			m.Since = term.Term
			break
		}
	}
	for _, id := range met {
		plan.Met(id)
	}
	for _, n := range l.neighbours {
		plan.Met(n.id)
	}
	m.Rooms, l.history.metIn = plan.Meetings(), l.term.ID()
}

func (l *replica) isNeighbour(id site.ID) bool {
	return slices.ContainsFunc(l.neighbours, func(n *neighbour) bool { return n.id == id })
}
