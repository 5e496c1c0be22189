package ledger

import "tidecast/internal/protocol/ledger/message"

// These let the post sign, in a search, that it lacks some packets.

func (h historyHost) SignAsPost(term TermID, fields message.Fields) []byte {
	return h.l.keys.SignAsPost(term, fields, nil)
}

func (h historyHost) SignedByPost(term TermID, raw []byte) bool {
	return h.l.keys.SignedByPost(term, raw)
}
