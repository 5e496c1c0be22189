package classes

import (
	"math/bits"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/lab/baseline/internal/reorder"
	"tidecast/internal/protocol/link"
)

// Next implements schedule.Policy. It sends the oldest packet that the peer asks for, tagged with its number plus 1.
func (s *Scheduler) Next(_ time.Duration, port control.Port, out []byte) (data []byte, tag uint64) {
	n := s.ports[port]
	for {
		var bestClass, bestRow uint64
		for class := range s.classes {
			due := n.wants[class] &^ n.flying[class] & reorder.FirstBits(reorder.Beyond(s.has[class], n.has[class]))
			if due == 0 {
				continue
			}
			row := uint64(bits.TrailingZeros64(due))
			if number := (n.has[class]+row)*s.classes + class; tag == 0 || number+1 < tag {
				tag, bestClass, bestRow = number+1, class, 1<<row
			}
		}
		if tag == 0 {
			return out, 0
		}
		if data = s.buffer.AppendData(out, tag-1); data != nil {
			n.flying[bestClass] |= bestRow
			return data, tag
		}
		n.wants[bestClass] &^= bestRow // the peer will lose patience and ask another
		tag = 0
	}
}

// Settled implements schedule.Policy. The fate does not matter: the report that comes with it still
// asks for the packet if it was lost.
func (s *Scheduler) Settled(_ time.Duration, port control.Port, tag uint64, _ link.Fate) {
	n, class := s.ports[port], (tag-1)%s.classes
	n.flying[class] &^= 1 << ((tag-1)/s.classes - n.has[class])
}
