package classes

import (
	"encoding/binary"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/lab/baseline/internal/reorder"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/wire"
)

// A report is the node's floor and the row of its prefix, then for each class a byte that counts the
// rows held beyond that one, and a mask of the rows asked of this link. It lists every open request,
// so a lost report is mended by the next.

// reachOf is the widest mask that lets a report fit, at 7 bits to a byte and 8 bytes to a number at most.
func reachOf(classes int) uint64 {
	const header = 2 * 8
	return uint64(7 * min((schedule.MaxReport-header)/classes-1, 8))
}

// tell has the neighbour sent a report within gap of the last frame.
func (n *neighbour) tell(gap time.Duration) { n.gap = min(n.gap, gap) }

// ReportGap implements schedule.Policy.
func (s *Scheduler) ReportGap(port control.Port) time.Duration { return s.ports[port].gap }

// Report implements schedule.Policy.
func (s *Scheduler) Report(_ time.Duration, port control.Port, b []byte) []byte {
	n, base := s.ports[port], s.buffer.Prefix()/s.classes
	n.gap = control.Never
	b = binary.AppendUvarint(binary.AppendUvarint(b, s.Store.Floor()), base)
	for class := range s.classes {
		beyond, asked := s.has[class]-base, n.asked[class]
		if beyond > 0xff { // only with so few classes that the window has more rows than a byte counts
			beyond, asked = 0xff, 0
		}
		b = binary.AppendUvarint(append(b, byte(beyond)), asked)
	}
	return b
}

// Reported implements schedule.Policy.
func (s *Scheduler) Reported(_ time.Duration, port control.Port, report []byte) {
	r := wire.NewReader(report)
	floor, base := r.Uvarint(), r.Uvarint()
	var has rows
	var wants masks
	for class := range s.classes {
		has[class], wants[class] = base+uint64(r.Byte()), r.Uvarint()
	}
	if !r.OK() || r.Len() > 0 {
		return
	}
	n := s.ports[port]
	for class := range s.classes {
		if has[class] == n.has[class] {
			continue
		}
		n.flying[class] >>= has[class] - n.has[class] // clears it if the peer went back
		s.changed = s.changed || max(has[class], n.has[class]) > s.has[class]
		if has[class] < n.has[class] {
			// Requests for what it no longer has must be open to others.
			s.loose[class] |= n.asked[class] &^ reorder.FirstBits(reorder.Beyond(has[class], s.has[class]))
		}
	}
	s.changed = s.changed || floor != n.floor
	n.has, n.wants, n.floor = has, wants, floor
}
