package ledger

import (
	"time"

	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// These let the post sign, in a search, that it lacks some packets.

func (h historyHost) SignAsPost(term TermID, fields message.Fields) []byte {
	return h.l.keys.SignAsPost(term, fields, nil)
}

func (h historyHost) SignedByPost(term TermID, raw []byte) bool {
	return h.l.keys.SignedByPost(term, raw)
}

// lackPatience is how long a post lets readers wait for what it has only failed to read. It must end, or one bad
// sector would stop them for good.
const lackPatience = time.Minute

// doubt is the packets of that kind which have been searched for, and when the wait for the latest of them ends.
type doubt struct {
	packets store.Spans
	until   time.Duration
}

func (h historyHost) MayYetRead(now time.Duration, from, to uint64) bool {
	d, sought := &h.l.history.doubt, h.l.log.Doubtful().Clip(store.Span{From: from, To: to})
	if len(sought.Without(d.packets)) > 0 {
		*d = doubt{d.packets.With(sought), now + lackPatience}
	}
	return len(sought) > 0 && now < d.until
}

// forgetDoubts gives a packet that has been read since a wait of its own, should it fail again.
func (l *replica) forgetDoubts() {
	d := &l.history.doubt
	d.packets = d.packets.Intersect(l.log.Doubtful())
}
