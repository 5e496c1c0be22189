package sim

import (
	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/ledger"
)

var reusedKey = ledger.PublisherID{2}

// keys is the name under which the publisher offers. Its counter is an update's ID less base.
type keys struct {
	id    ledger.PublisherID
	base  uint64
	bases []uint64 // all that there have been
	// due says that the next new update starts reusedKey afresh, once all before it are accepted.
	due, awaitsMove bool
}

// ReuseKey has the publisher go on under one fixed key, counting from 1, as an operator does who runs the same
// command on other input. With atNextPost it first waits for a promotion. It takes a new key if told to.
func (s *Sim) ReuseKey(atNextPost bool) {
	s.publisher.keys.due, s.publisher.keys.awaitsMove = true, atNextPost
}

// letsIn reports whether a new update may be offered, and changes the key if that is due.
func (k *keys) letsIn(p *publisher) bool {
	if k.due && !k.awaitsMove && p.window.Len() == 0 {
		k.due = false
		p.fail(false, record.Unknown)
		p.rekey(reusedKey)
	}
	return !k.due
}

func (p *publisher) rekey(id ledger.PublisherID) {
	k := &p.keys
	k.id, k.base, k.bases = id, p.window.Settled, append(k.bases, p.window.Settled)
}
