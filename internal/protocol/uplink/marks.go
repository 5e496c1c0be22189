package uplink

import (
	"sort"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// mostMarks is how many a post remembers before it thins them.
	mostMarks = 2048
	// A mark may be taken for older than it is by this part of its age. That also covers two clocks that run apart.
	ageSlack = 16
)

// marks is the post's memory of when it made its marks, from which it tells a run its horizon. It errs only towards a higher one.
type marks []datedMark

type datedMark struct {
	from time.Duration
	mark packet.Origin
}

func (m marks) lacksNews(stream Stream) bool {
	if !stream.Leads() {
		return len(m) > 0
	}
	return len(m) == 0 || m[len(m)-1].mark != stream.LastMark()
}

func (m *marks) note(now time.Duration, stream Stream) {
	switch {
	case !stream.Leads():
		*m = nil
	case m.lacksNews(stream):
		mark := stream.LastMark()
		if len(*m) == 0 { // the last post may have marked all that this one holds
			*m = marks{{now, packet.Origin{Term: mark.Term, Seq: stream.Missing(mark.Seq)}}}
		}
		if *m = append(*m, datedMark{now, mark}); len(*m) > mostMarks {
			m.thin(now)
		}
	}
}

func (m *marks) thin(now time.Duration) {
	kept := (*m)[:2]
	for _, next := range (*m)[2:] {
		if last := &kept[len(kept)-1]; next.from-last.from <= (now-next.from)/ageSlack {
			last.mark = next.mark
		} else {
			kept = append(kept, next)
		}
	}
	*m = kept
}

// horizonOf is for a run of that age.
func (m marks) horizonOf(now, age time.Duration) packet.Origin {
	began := latestStart(now, age)
	at := sort.Search(len(m), func(i int) bool { return m[i].from > began }) - 1
	if at < 0 || (packet.Tick{Heard: m[at].mark}).Compare(packet.Tick{Heard: m[0].mark}) < 0 {
		at = 0
	}
	return m[at].mark
}

// date answers a run of that age. Until a new site has a mark, the post's start counts as one, which spares a cold start its statements.
func (m marks) date(now, age time.Duration) dating {
	d := dating{m.horizonOf(now, age), m[len(m)-1].mark}
	start := packet.Origin{Seq: m[0].mark.Seq + 1}
	if d.Latest.Term == start.Term {
		d.Latest = start
	}
	if d.Horizon.Term == start.Term && latestStart(now, age) >= m[0].from {
		d.Horizon = start
	}
	return d
}

func latestStart(now, age time.Duration) time.Duration { return now - (age - age/ageSlack) }
