package ledger

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// quorum is how many nodes besides the post must hold an update.
	quorum = 2
	// maxReceipts bounds the witnesses that a node keeps track of.
	maxReceipts = 64
)

// receipt is the most that one witness has vouched for in the current term. marked never exceeds held.
type receipt struct {
	witness      site.ID
	held, marked uint64
	hops         uint8
	via          *neighbour
	signed       []byte // at a relay, the message to pass on
}

// receipts has at most one receipt for each witness.
type receipts []receipt

func (rs *receipts) forget(gone func(receipt) bool) { *rs = slices.DeleteFunc(*rs, gone) }

func (rs receipts) of(witness site.ID) int {
	return slices.IndexFunc(rs, func(r receipt) bool { return r.witness == witness })
}

// isNews reports whether r says more than its witness has said, or says it by a shorter way.
func (rs receipts) isNews(r receipt) bool {
	at := rs.of(r.witness)
	if at < 0 {
		return true
	}
	old := rs[at]
	return r.held > old.held || r.marked > old.marked || r.held == old.held && r.marked == old.marked && r.hops < old.hops
}

func (rs *receipts) add(r receipt) {
	at := rs.of(r.witness)
	if at < 0 && len(*rs) == maxReceipts {
		at = rs.of(slices.MinFunc(*rs, func(a, b receipt) int { return cmp.Compare(a.held, b.held) }).witness)
	}
	if at < 0 {
		*rs = append(*rs, r)
	} else {
		(*rs)[at] = r
	}
}

func held(r receipt) uint64   { return r.held }
func marked(r receipt) uint64 { return r.marked }

// agreed is the most that a quorum of different witnesses has reached, if there are that many.
func (rs receipts) agreed(measure func(receipt) uint64) (uint64, bool) {
	var best, second uint64
	for _, r := range rs {
		value := measure(r)
		best, second = max(best, value), max(second, min(best, value))
	}
	return second, len(rs) >= quorum
}

// adds reports whether r raises what the best two witnesses have vouched for.
func (rs receipts) adds(r receipt) bool {
	var asHeld, asMarked int
	for _, other := range rs {
		if other.witness != r.witness && other.held >= r.held {
			asHeld++
		}
		if other.witness != r.witness && other.marked >= r.marked {
			asMarked++
		}
	}
	return min(asHeld, asMarked) < quorum
}

func (l *acceptance) heardReceipt(now time.Duration, from *neighbour, raw []byte) {
	heard, _, ok := message.Decode[message.Receipt](raw)
	if !ok || l.post == nil || heard.Term != l.term.Term || !from.key.Equal(l.tabletKey(from.id)) {
		return
	}
	r := receipt{witness: from.id, held: heard.Held, marked: min(heard.Held, heard.Marked), hops: 1, via: from}
	if l.post.receipts.isNews(r) {
		l.countReceipt(now, r)
	}
}

// heardRelayed counts a signed receipt at the post, and elsewhere passes it on if it can matter.
func (l *acceptance) heardRelayed(now time.Duration, from *neighbour, raw []byte) {
	signed, hops := raw[:len(raw)-1], raw[len(raw)-1]
	heard, _, ok := message.Decode[message.Relayed](signed)
	if !ok || hops >= maxReach || heard.Nonce != l.Epoch() {
		return
	}
	r := receipt{witness: heard.Witness, held: heard.Held, hops: hops + 1, via: from}
	r.marked = r.held - min(r.held, uint64(heard.Unmarked))
	if l.post != nil {
		if l.post.receipts.isNews(r) && l.notary.Check(l.tabletKey(r.witness), signed) {
			l.countReceipt(now, r)
		}
		return
	}
	w := &l.witness
	if r.witness == l.me.ID || !w.relayed.isNews(r) {
		return
	}
	r.signed = append(slices.Clone(signed), r.hops)
	if w.upstream != nil && w.relayed.adds(r) {
		l.tell(w.upstream, uint64(r.witness), r.signed, control.Soon)
	}
	w.relayed.add(r)
}

// relayAgain gives a new upstream the best of the receipts that have passed through.
func (l *acceptance) relayAgain() {
	w := &l.witness
	var told receipts
	for _, r := range w.relayed {
		if told.adds(r) {
			told = append(told, r)
			l.tell(w.upstream, uint64(r.witness), r.signed, control.Soon)
		}
	}
}
