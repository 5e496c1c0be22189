package voucher

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

const (
	// mostLists take 4 MB.
	mostLists = 4096
	// mostWanted is few, since they go before the stream.
	mostWanted = 16
	// listsCount is a count that no term has.
	listsCount = math.MaxUint32
)

// listID names the list of a voucher's packets within one volume or block, which is that unit's index-th.
type listID struct {
	voucher     *authority.Voucher
	unit, index uint64
}

// name is the term as whose packets the fetcher carries the lists of that voucher and unit.
func (id listID) name() packet.Term {
	return packet.Term{Count: listsCount, Nonce: id.voucher.Name + id.unit}
}

// span is empty if the voucher has no packets there.
func (id listID) span() store.Span {
	if v := id.voucher; id.index < v.From/id.unit || id.index > (v.To-1)/id.unit {
		return store.Span{}
	}
	return around(id.voucher.Span, id.index*id.unit, id.unit)
}

// IsName reports that the fetcher carries lists under a name, and no packets.
func IsName(name packet.Term) bool { return name.Count == listsCount }

func (b *Book) find(name packet.Term, index uint64) (id listID, found bool) {
	for _, v := range b.vouchers {
		if unit := name.Nonce - v.Name; unit == volume || unit == packet.BlockSize {
			return listID{v, unit, index}, true
		}
	}
	return id, false
}

// sumOf is what a list must add up to, if the lists above it are known.
func (b *Book) sumOf(id listID) (_ authority.Sum, known bool) {
	sought, span, sums := id.span(), id.voucher.Span, list(id.voucher.Sums)
	for sought.From < sought.To && unitOf(span) > 1 {
		sum := sums[placeOf(span, sought.From)]
		if span = around(span, sought.From, unitOf(span)); span == sought {
			return sum, true
		}
		if sums = b.lists[span]; !sums.isOf(span, sum) {
			break
		}
	}
	return authority.Sum{}, false
}

// isLacking is false for a list that could not be checked.
func (b *Book) isLacking(id listID) bool {
	sum, known := b.sumOf(id)
	return known && !b.lists[id.span()].isOf(id.span(), sum)
}

func (b *Book) isAbsent(id listID) bool {
	absence, _, _ := b.fetcher.Absent(id.name(), id.index)
	return absence >= fetch.OutOfReach
}

func (b *Book) keep(s store.Span, l list) {
	if len(b.lists) >= mostLists {
		clear(b.lists)
		b.unshelve()
	}
	b.lists[s] = l
}

// readAhead has the lists fetched of the volumes on either side of packet n, since their holder must first read them.
func (b *Book) readAhead(v *authority.Voucher, n uint64) {
	if unitOf(v.Span) != volume {
		return
	}
	b.ahead = slices.DeleteFunc([]listID{{v, volume, n/volume + 1}, {v, volume, n/volume - 1}}, func(id listID) bool {
		return b.holds(id.span()) || !b.isLacking(id)
	})
	if len(b.ahead) > 0 {
		b.fetcher.Review()
	}
}

// Wants yields the lists that the fetcher is to bring.
func (b *Book) Wants(yield func(fetch.Want) bool) {
	var wanted []listID
	for _, d := range b.doubts {
		for _, id := range d.lacks {
			if (d.due || unitOf(id.span()) > 1) && len(wanted) < mostWanted && !slices.Contains(wanted, id) && b.isLacking(id) {
				wanted = append(wanted, id)
			}
		}
	}
	b.ahead = slices.DeleteFunc(b.ahead, func(id listID) bool { return !b.isLacking(id) || b.isAbsent(id) })
	for _, id := range append(wanted, b.ahead...) {
		if !yield(fetch.Want{Stretch: stretch.Stretch{Branch: id.name(), From: id.index, To: id.index + 1}, Priority: fetch.Urgent}) {
			return
		}
	}
}

// Take checks and keeps what has come under such a name.
func (b *Book) Take(now time.Duration, name packet.Term, start uint64, come *fetch.Block) (verdict fetch.Verdict) {
	for i, raw := range come {
		if id, found := b.find(name, start+uint64(i)); found && raw != nil && b.isLacking(id) {
			if sum, _ := b.sumOf(id); decodeList(raw).isOf(id.span(), sum) {
				b.keep(id.span(), decodeList(raw))
				b.shelve(id.span(), decodeList(raw))
			} else {
				verdict = fetch.Forged
			}
		}
	}
	b.siftAgain(now)
	return verdict
}

// Held lists the lists of that name that the node can work out, and those near one that it has.
func (b *Book) Held(name packet.Term, near uint64) stretch.Set {
	id, found := b.find(name, near)
	if !found {
		return nil
	}
	var held []stretch.Stretch
	for from, to := range b.log.Runs {
		if from, to = max(from, id.voucher.From), min(to, id.voucher.To); from >= to {
			continue
		}
		first, last := listID{id.voucher, id.unit, from / id.unit}, listID{id.voucher, id.unit, (to - 1) / id.unit}
		run := stretch.Stretch{Branch: name, From: first.index, To: last.index + 1}
		if first.span().From < from {
			run.From++
		}
		if last.span().To > to {
			run.To--
		}
		if run.Valid() {
			held = append(held, run)
		}
	}
	for id.index = packet.BlockStart(near); id.index < packet.BlockStart(near)+packet.BlockSize; id.index++ {
		if b.lists[id.span()] != nil {
			held = append(held, stretch.Stretch{Branch: name, From: id.index, To: id.index + 1})
		}
	}
	return stretch.Join(held)
}

// Read appends a list, or returns nil. A volume takes too long to read at once, so that is only begun, for when the asker tries again.
func (b *Book) Read(name packet.Term, index uint64, into []byte) []byte {
	id, found := b.find(name, index)
	if !found || id.span().From == id.span().To {
		return nil
	}
	span := id.span()
	l := b.lists[span]
	switch {
	case l != nil || !b.holds(span):
	case unitOf(span) == 1:
		l = listPackets(span, b.read)
	default:
		b.begin(&job{Span: span})
	}
	if l == nil {
		return nil
	}
	return append(into, l.encode()...)
}

func (b *Book) read(n uint64) []byte { return b.log.Read(n, nil) }
