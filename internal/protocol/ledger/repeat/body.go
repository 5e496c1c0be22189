package repeat

import (
	"time"

	"tidecast/internal/base/packet"
)

// Body is the update that a publisher's counter stands for, if that is Present.
func (x *Indexer) Body(now time.Duration, publisher packet.Publisher, counter uint64) (body []byte, seq uint64, s Standing) {
	seq, s = x.Find(now, packet.Record{Publisher: publisher, Counter: counter}, func(found packet.Record) bool {
		if body == nil || !found.Recovered {
			_, body, _ = found.CutLabel()
		}
		return !found.Recovered // one that is recovered counts only if there is no other
	})
	if s == Outdone || s == Different {
		s = Present
	}
	return body, seq, s
}
