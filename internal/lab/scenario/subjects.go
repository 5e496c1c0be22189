package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const mostSubjects = 10_000_000

// Subjects says which labels a load's updates have. The zero value gives them none.
type Subjects struct {
	Count int
	// Removals is the share of updates that remove their subject. Half of the rest expire, unless Expires is 0.
	Removals float64
	Expires  time.Duration
	// Stamps, unless 0, gives stamps to the updates of every second subject, which then never expire. One may pass so many others.
	Stamps int
}

// UsesSubjects reports that some of the updates have them.
func (s *Scenario) UsesSubjects() bool { return len(s.Observers) > 0 || s.LoadHasSubjects() }

// LoadHasSubjects leaves out the updates that mark observers.
func (s *Scenario) LoadHasSubjects() bool {
	return slices.ContainsFunc(s.Load, func(load Load) bool { return load.Subjects.Count > 0 })
}

func readSubjects(item value) Subjects {
	s := Subjects{item.key("subjects").whole(0, 0, mostSubjects), item.key("removals").number(0, 0, 1), item.key("expires").duration(0), item.key("stamps").whole(0, 0, mostSubjects)}
	if s.Count == 0 && s != (Subjects{}) {
		item.fail("removals, expires and stamps need subjects")
	}
	return s
}

func (s Subjects) text() string {
	if s.Count == 0 {
		return ""
	}
	text := fmt.Sprintf(", subjects: %d, removals: %s, expires: %v", s.Count, decimal(s.Removals), s.Expires)
	if s.Stamps > 0 {
		text += fmt.Sprint(", stamps: ", s.Stamps)
	}
	return text
}

// label makes a few subjects far busier than the rest.
func (s Subjects) label(seed, counter uint64) (label packet.Label) {
	if s.Count == 0 {
		return label
	}
	share := func(key uint64) float64 { return float64(Draw(seed, ForSubjects, counter, key)>>11) / (1 << 53) }
	subject := int(math.Pow(share(0), 2) * float64(s.Count))
	label.Subject, label.Removes = fmt.Sprint("s/", subject), share(1) < s.Removals
	if s.Stamps > 0 && subject%2 == 0 {
		label.Stamp = packet.Stamp{Clock: packet.Clock{Low: counter + uint64(share(3)*float64(s.Stamps+1))}, Run: uint32(counter)}
	} else if !label.Removes && share(2) < 0.5 {
		label.Expires = s.Expires.Round(time.Millisecond)
	}
	return label
}
