package coded

import (
	"encoding/binary"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/protocol/wire"
)

// A report is a byte of flags, the inflow, and then each open lane: its base, how far before that its whole
// blocks start, a count, and a rank and a credit for that many blocks.
const (
	flagEager = 1 << iota
	flagSole
	flagRoomy
	flagStarved
	flagTwoLanes
)

// Data is a block's index, then a packet's place in it and the packet, or a mark and a mixture.
const (
	mixtureMark = 0xff
	closingMark = 0xfe // the last of a narrow link's quota
)

func parseData(data []byte) (index uint64, which int, closing bool, content []byte, ok bool) {
	r := wire.NewReader(data)
	index, which = r.Uvarint(), int(r.Byte())
	if closing = which == closingMark; closing || which == mixtureMark {
		which = mix.NotPlain
	}
	content = r.Bytes(r.Len())
	return index, which, closing, content, r.OK() && which < mix.Size
}

// Report implements schedule.Policy.
func (s *Scheduler) Report(now time.Duration, port control.Port, b []byte) []byte {
	n := s.ports[port]
	n.news, n.urgent, n.mixturesIn = false, false, false
	var flags byte
	for i, set := range [...]bool{
		n.supply.eager, n.supply.eager && s.suppliers() == 1,
		s.View.Pace < roomyLoad*n.link.Goodput, s.starved(now), s.lanes[1].open,
	} {
		if set {
			flags |= 1 << i
		}
	}
	b = binary.AppendUvarint(append(b, flags), uint64(s.inflow()))
	for i := range s.lanes {
		l := &s.lanes[i]
		if !l.open {
			break
		}
		start := l.start
		if i == 0 {
			start = min((s.Store.Floor()+mix.Size-1)/mix.Size, l.base)
		}
		count := min(l.top-l.base, s.width(l))
		b = append(binary.AppendUvarint(binary.AppendUvarint(b, l.base), l.base-start), byte(count))
		for index := l.base; index < l.base+count; index++ {
			slot, credit := l.slot(index), uint8(unlimited)
			if slot.block != nil {
				credit = s.creditFor(slot.block, port)
			}
			b = append(b, slot.rank, credit)
		}
	}
	return b
}

// ReportGap implements schedule.Policy.
func (s *Scheduler) ReportGap(port control.Port) time.Duration {
	switch n := s.ports[port]; {
	case n.urgent:
		return 0
	case n.mixturesIn && s.suppliers() > 1 && s.View.HoldingBack:
		return mixtureGap
	case !n.news:
		return control.Never
	case n.supply.eager:
		return eagerGap
	}
	return restingGap
}

// Reported implements schedule.Policy.
func (s *Scheduler) Reported(now time.Duration, port control.Port, report []byte) {
	p := &s.ports[port].peer
	r := wire.NewReader(report)
	flags := r.Byte()
	p.inflow = float64(r.Uvarint())
	invited := !p.eager && flags&flagEager != 0
	p.eager, p.sole = flags&flagEager != 0, flags&flagSole != 0
	p.roomy, p.starved, p.idle = flags&flagRoomy != 0, flags&flagStarved != 0, false
	if flags&flagTwoLanes != 0 {
		s.readWindow(now, &r, p, &p.windows[0], narrowBlocks)
		s.readWindow(now, &r, p, &p.windows[1], windowBlocks)
		return
	}
	s.readWindow(now, &r, p, &p.windows[0], windowBlocks)
	if invited {
		p.resume()
	}
	second := &p.windows[1]
	second.start, second.base, second.width = 0, 0, 0
}

func (s *Scheduler) readWindow(now time.Duration, r *wire.Reader, p *peerState, w *window, width uint64) {
	base, whole := r.Uvarint(), r.Uvarint()
	pairs := r.Bytes(2 * int(r.Byte()))
	if !r.OK() {
		return
	}
	if base != w.base || width != w.width {
		for index := base; index < base+width; index++ {
			if index-w.base >= w.width {
				*w.queue(index) = s.newQueue(index, p, 2*(index-base) >= uint64(len(pairs)))
			}
		}
	}
	count := uint64(len(pairs) / 2)
	stale := w.base + w.reported
	w.start, w.base, w.width, w.reported = base-min(whole, base), base, width, count
	for i := uint64(0); i < width && (i < count || base+i < stale); i++ {
		q, rank, credit := w.queue(base+i), uint8(0), uint8(unlimited)
		if i < count {
			rank, credit = min(pairs[2*i], mix.Size), pairs[2*i+1]
		}
		if rank != q.theirs {
			q.movedAt = now
		}
		q.theirs, q.credit = rank, credit
	}
}

// newQueue starts the queue of a block that has come into the peer's window.
func (s *Scheduler) newQueue(index uint64, p *peerState, untouched bool) queue {
	q := queue{credit: unlimited, mine: s.rank(index)}
	q.novel = int16(q.mine)
	if p.sole && untouched && q.mine > 0 {
		q.fresh = firstBits(q.mine)
		if b := s.blocks[index]; b != nil {
			q.fresh = b.Plain()
		}
	}
	return q
}
