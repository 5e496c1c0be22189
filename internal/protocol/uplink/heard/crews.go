package heard

import (
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
)

// Neighbours tell each other all the members that they know to hold an urgent report. A union counts nobody twice, however links change.
const (
	// MostCrews is where the count stops.
	MostCrews = 255
	// crewsGap is the time in which a link takes a frame of such messages, whatever the number of reports.
	crewsGap = 100 * time.Millisecond
	// crewsWrapping is about what a frame adds to each.
	crewsWrapping = 8
)

// sendCrews serves first the sets that go towards their authors. It starts among them by the time, so that none waits for good.
func (b *Board) sendCrews(now time.Duration, l *link, all []*entry) {
	if now < l.crewsFreeAt {
		return
	}
	owed := slices.DeleteFunc(slices.Clone(all), func(e *entry) bool { return !e.crewsOwed.has(l.port) || e.owed.has(l.port) })
	if len(owed) == 0 {
		return
	}
	first := int(now/crewsGap) % len(owed)
	owed, room := slices.Concat(owed[first:], owed[:first]), control.MaxMessage
	for _, homeward := range []bool{true, false} {
		for _, e := range owed {
			if e.homeward == l.port != homeward {
				continue
			}
			m, last := &message{urgent: true}, site.ID(0)
			m.add(hashOf(e.Try))
			for _, id := range e.crews {
				m.data, last = binary.AppendUvarint(m.data, uint64(id-last)), id
			}
			if room -= len(m.fields().Append(nil)) + crewsWrapping; room < 0 || b.config.Outbox.Waiting(l.port) >= mostSpare {
				return
			}
			b.tell(l.port, kindCrews, m)
			e.crewsOwed.set(l.port, false)
			l.crewsFreeAt = now + crewsGap
		}
	}
}

func (b *Board) heardCrews(now time.Duration, port control.Port, m *message) {
	e := b.byHash[m.hash(0)]
	if e == nil || !e.Urgent || len(e.crews) == MostCrews {
		return
	}
	crews, told := slices.Clone(e.crews), 0
	for id, steps := uint64(0), m.data; len(steps) > 0; told++ {
		step, size := binary.Uvarint(steps)
		if id += step; size <= 0 || step > site.MaxMembers || id > site.MaxMembers {
			return
		}
		crews, steps = append(crews, site.ID(id)), steps[size:]
	}
	slices.Sort(crews)
	crews = slices.Compact(crews)
	if crews = slices.Clone(crews[:min(len(crews), MostCrews)]); len(crews) > len(e.crews) {
		e.crews, e.crewsOwed = crews, allPorts
		b.touch(e)
	}
	e.crewsOwed.set(port, len(e.crews) > told)
	b.urgent.hurry(max(now, b.links[port].crewsFreeAt))
}
