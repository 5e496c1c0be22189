package uplink

import (
	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
)

const (
	// A node keeps this many pieces of one neighbour's urgent reports, and mostWardPieces of all.
	wardPieces, mostWardPieces = 4 * mostUrgentPieces, 1 << 13
	// wardKeys sets these messages' keys apart from the relay's.
	wardKeys = 1 << 63
)

// wards has neighbours keep each other's urgent reports, so that an SOS outlives its tablet.
type wards struct {
	*Config
	custody    *custody
	neighbours [control.MaxPorts]*neighbour
	keys       uint64
}

type neighbour struct {
	id       site.ID
	partial  map[ID]*assembly
	reminded map[reminder]bool
}

func (w *wards) joined(port control.Port, peer site.ID) {
	w.neighbours[port] = &neighbour{id: peer}
	w.share(port, nil)
}

func (w *wards) shareWithAll(r *kept) {
	for port, n := range w.neighbours {
		if n != nil {
			w.share(control.Port(port), r)
		}
	}
}

// share sends one of the node's urgent reports, or with nil all, as far as a neighbour would keep them. Their last pieces ask,
// since a keeper cannot sign a question of its own.
func (w *wards) share(port control.Port, only *kept) {
	var after ID
	pieces := 0
	for _, r := range w.custody.reportsOf(lane{w.Identity.ID, true}) {
		if pieces += r.count; pieces > wardPieces || !r.saved {
			return
		}
		for i := 0; i < r.count && (only == nil || r == only); i++ {
			w.keys++
			w.Outbox.Tell(port, wardKeys|w.keys, append([]byte{kindWard}, w.custody.cut(r, i, after, i == r.count-1).raw...), control.Now)
		}
		after = r.ID
	}
}

func (w *wards) heard(port control.Port, p *piece) {
	n := w.neighbours[port]
	if p.name().Lane != (lane{n.id, true}) || n.id == w.Identity.ID || w.custody.unread != nil || w.custody.find(p.name()) != nil {
		return
	}
	if n.partial == nil || len(n.partial) > wardPieces {
		n.partial = map[ID]*assembly{}
	}
	if n.partial[p.ID] == nil {
		n.partial[p.ID] = new(newAssembly(p.Count))
	}
	if a := n.partial[p.ID]; a.add(p) {
		if delete(n.partial, p.ID); w.hasRoom(n.id, len(a.pieces)) {
			r := ward(a.pieces)
			w.custody.save(r, nil, func(error) {}) // its sender still has it
			w.custody.await(r)
		}
	}
}

func (w *wards) hasRoom(sender site.ID, pieces int) bool {
	all, theirs := pieces, pieces
	for _, q := range w.custody.queues {
		for _, r := range q.reports {
			if all += len(r.pieces); q.Sender == sender {
				theirs += len(r.pieces)
			}
		}
	}
	return theirs <= wardPieces && all <= mostWardPieces
}
