package coded

import (
	"slices"

	"tidecast/internal/protocol/schedule/mix"
)

// origin is who answers for the unverified rows of a block. It lives and dies with those rows, so that no
// change of window, link or wariness can lay one neighbour's symbols at another's door.
type origin struct {
	voucher *neighbour // the first to add a row
	mixed   bool       // some row is not on the voucher's word
}

// unvouched is the origin of a row that nobody answers for.
var unvouched = origin{mixed: true}

func (o *origin) add(other origin) {
	if o.voucher == nil {
		o.voucher = other.voucher
	}
	o.mixed = o.mixed || other.mixed || other.voucher != nil && other.voucher != o.voucher
}

// handed is a block of which the store may hold packets that it has not verified.
type handed struct {
	origin
	last uint64 // the newest of those packets
}

// handingOver notes that packet n is going to the store. The store does not say which block failed, so every
// block stays on the list until it is verified or withdrawn.
func (s *Scheduler) handingOver(b *block, n uint64) {
	w := &s.wary
	same := func(h handed) bool { return h.last/mix.Size == b.index }
	if w.handed = slices.DeleteFunc(w.handed, func(h handed) bool { return !same(h) && s.passed(h) }); !slices.ContainsFunc(w.handed, same) {
		w.handed = append(w.handed, handed{last: n})
	}
	h := &w.handed[slices.IndexFunc(w.handed, same)]
	h.add(b.origin)
	h.last = max(h.last, n)
}

func (s *Scheduler) passed(h handed) bool { return s.Store.Verified(h.last-h.last%mix.Size) > h.last }

// forgetSettled drops the blocks that can fail no more.
func (s *Scheduler) forgetSettled() {
	s.wary.handed = slices.DeleteFunc(s.wary.handed, func(h handed) bool {
		return s.passed(h) || s.Store.Packet(h.last, s.buffer[:0]) == nil
	})
}

// culprit is the neighbour that vouched for all that can have failed, or nil.
func (s *Scheduler) culprit() *neighbour {
	var all origin
	for _, h := range s.wary.handed {
		all.add(h.origin)
	}
	if all.mixed || !slices.Contains(s.neighbours, all.voucher) { // its port may be another's by now
		return nil
	}
	return all.voucher
}

// appendVouched appends a mixture of the packets before end, which this node answers for. It is made from the store's verified packets
// alone: a decoded row can be false in its end mark, which no signature covers.
func (s *Scheduler) appendVouched(out []byte, n *neighbour, index uint64, end int) []byte {
	b := n.vouching
	if b == nil {
		b = &block{Block: s.bench.NewBlock()}
		n.vouching = b
	}
	if b.index != index {
		b.clear()
		b.index = index
	}
	s.load(b, int(s.verified(index)))
	return b.AppendMixture(appendHeader(out, index, vouchedMark), end, nil, s.Random)
}
