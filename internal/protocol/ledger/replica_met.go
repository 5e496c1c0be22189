package ledger

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/keep"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/savefile"
	"tidecast/internal/protocol/store"
)

const metName = "met"

// meetings keeps on disk whom the node has met, so that a member which is off still counts as room for a second copy after any restarts.
type meetings struct {
	Version int
	// Since is the last forced promotion, by which an operator gave up on all who were silent.
	Since TermID
	Rooms map[site.ID]uint32

	value  *store.Value
	failed bool // the last save
}

func (l *replica) openMeetings() (err error) {
	m := &l.history.met
	m.value, err = savefile.Open(l.folder, l.disk, metName, m, &m.Version)
	m.Version = savefile.Version
	return err
}

// meet tells a new neighbour this node's room, which it takes for unlimited until then.
func (l *replica) meet(n *neighbour) {
	l.history.plan.Told(n.id, keep.Unlimited)
	if room := l.room(); room != keep.Unlimited {
		l.tell(n, 1, message.Encode(message.Roll{Room: room}, nil), control.Soon)
	}
}

// noteMet tells the keeper of the posts and neighbours since the last forced promotion, and saves what is new.
func (l *replica) noteMet() {
	plan, m := l.history.plan, &l.history.met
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
	if rooms := plan.Meetings(); m.failed || since != m.Since || !maps.Equal(rooms, m.Rooms) {
		m.Since, m.Rooms, m.failed = since, rooms, false
		m.value.Set(savefile.Encode(m), func(_ time.Duration, err error) { m.failed = m.failed || err != nil })
	}
}

func (l *replica) isNeighbour(id site.ID) bool {
	return slices.ContainsFunc(l.neighbours, func(n *neighbour) bool { return n.id == id })
}
