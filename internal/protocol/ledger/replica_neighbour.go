package ledger

import (
	"crypto/ed25519"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// neighbour is the other end of a joined link.
type neighbour struct {
	port control.Port
	id   site.ID
	key  ed25519.PublicKey // says who it is, where two members have been given one id
	// marked is how far its best mark reaches in this node's term, as told or heard.
	marked uint64
	// mark is its newest, which may count for more once this node knows more.
	mark []byte
	// earlyCall is a call that has overtaken its ballot.
	earlyCall []byte
	// asks is the duty that it gives this node, and asked the duty that it was given.
	asks, asked message.Duty
}

// tell sends raw in place of any earlier message of the same kind and subject.
func (l *replica) tell(to *neighbour, subject uint64, raw []byte, urgency control.Urgency) {
	l.outbox.Tell(to.port, subject<<8|uint64(message.KindOf(raw)), raw, urgency)
}

// tellOthers tells every neighbour but one, which may be nil.
func (l *replica) tellOthers(except *neighbour, subject uint64, raw []byte, urgency control.Urgency) {
	for _, n := range l.neighbours {
		if n != except {
			l.tell(n, subject, raw, urgency)
		}
	}
}

func (l *replica) neighbourIDs() []site.ID {
	ids := make([]site.ID, len(l.neighbours))
	for i, n := range l.neighbours {
		ids[i] = n.id
	}
	return ids
}
