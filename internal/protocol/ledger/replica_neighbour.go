package ledger

import (
	"crypto/ed25519"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/quorum"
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
}

func (n *neighbour) peer() quorum.Peer { return quorum.Peer{Port: n.port, ID: n.id, Key: n.key} }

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
