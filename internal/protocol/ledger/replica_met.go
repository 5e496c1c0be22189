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
	// Returned has the former posts that count as any other member.
	Returned []site.ID `json:",omitempty"`
}

// meet tells a new neighbour this node's room, which it takes for unlimited until then.
func (l *replica) meet(n *neighbour) {
	l.history.plan.Told(n.id, keep.Unlimited)
	l.state.Met.Rooms = l.history.plan.Meetings()
	l.tellRoom(n)
}

func (l *replica) tellRoom(n *neighbour) {
	room := l.room()
	if room == keep.Unlimited {
		return
	}
	tail := binary.BigEndian.AppendUint32(nil, room)
	if told := l.history.told; told.isNewsTo(n) {
		tail, _ = binary.Append(tail, binary.BigEndian, told) // it is of a fixed size
	}
	l.tell(n, 1, message.Encode(message.Roll{}, tail), control.Soon)
}

// hearsay names the roomiest member that a node knows of, so that a small one which leaves does not take the only word of it along.
type hearsay struct {
	ID   site.ID
	Room uint32
	// Since is the epoch of the teller's last forced promotion, so that those who were given up on stay forgotten.
	Since uint64
}

func (h hearsay) isNewsTo(n *neighbour) bool { return h.Room > 0 && h.ID != n.id }

// shareRoomiest takes in the neighbours' hearsay, and tells them this node's if that has changed.
func (l *replica) shareRoomiest() {
	h, since := &l.history, l.state.Met.Since.Nonce
	for _, n := range l.neighbours {
		if word := h.heard[n.id]; word.Room > 0 && word.Since == since && !l.keys.Revoked(word.ID) {
			h.plan.HeardOf(word.ID, word.Room)
		}
	}
	if id, room := h.plan.Roomiest(l.room()); h.told != (hearsay{id, room, since}) {
		h.told = hearsay{id, room, since}
		for _, n := range l.neighbours {
			if h.told.isNewsTo(n) {
				l.tellRoom(n)
			}
		}
	}
}

// heardRoom saves what a neighbour has told, also on an idle site.
func (l *replica) heardRoom(now time.Duration, from *neighbour, tail []byte) {
	h := &l.history
	h.plan.Told(from.id, binary.BigEndian.Uint32(tail))
	var word hearsay
	if _, err := binary.Decode(tail[4:], binary.BigEndian, &word); err == nil {
		if h.heard == nil {
			h.heard = map[site.ID]hearsay{}
		}
		h.heard[from.id] = word
	}
	l.shareRoomiest()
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
	if l.term != nil {
		plan.Leads(l.term.Holder)
	}
	for _, id := range met {
		plan.Met(id)
	}
	for _, n := range l.neighbours {
		plan.Met(n.id)
	}
	l.shareRoomiest()
	m.Rooms, m.Returned, l.history.metIn = plan.Meetings(), plan.Returned(), l.term.ID()
}

// noteBackInPlace has a former post count as room again once it stands by. No roll is called until a disk is nearly full.
func (l *replica) noteBackInPlace(now time.Duration, id site.ID) {
	if l.term == nil || id == l.term.Holder || slices.Contains(l.state.Met.Returned, id) || !l.terms.HasLed(id) {
		return
	}
	l.history.plan.Returns(id)
	l.noteMet()
	l.state.stale = true
	l.choresBy(now + lazyMarkSave)
}

func (l *replica) isNeighbour(id site.ID) bool {
	return slices.ContainsFunc(l.neighbours, func(n *neighbour) bool { return n.id == id })
}
