package cot

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

// A stamp is a comment at the very end of an event, which says when a bridge read it.
const (
	stampOpening, stampClosing = "<!--arrived ", "-->" + end
	StampBytes                 = len(stampOpening) + len(timeLayout) + len(stampClosing)
	// passedOpening is as long, so that an event is the same up to its stamp whichever bridge has read it.
	passedOpening = "<!--belated "
)

// heldAfter is the wait in a bridge from which later events may have gone ahead by another.
const heldAfter = time.Second

// Stamp returns an event's XML with the time at which a bridge read it. Parse takes the stamp off again.
func Stamp(xml []byte, arrived time.Time) []byte { return stamp(xml, stampOpening, arrived) }

// Stamped is Stamp, and also says whether the event was passed.
func (e Event) Stamped(arrived time.Time) []byte {
	if e.Passed {
		return stamp(e.XML, passedOpening, arrived)
	}
	return Stamp(e.XML, arrived)
}

func stamp(xml []byte, opening string, arrived time.Time) []byte {
	return slices.Concat(bytes.TrimSuffix(xml, []byte(end)), []byte(opening+formatTime(arrived)+stampClosing))
}

func cutStamp(text []byte) (xml []byte, arrived time.Time, passed bool) {
	at := max(len(text)-StampBytes, 0)
	for _, opening := range []string{stampOpening, passedOpening} {
		if arrived, err := time.Parse(opening+timeLayout+stampClosing, string(text[at:])); err == nil {
			return slices.Concat(text[:at], []byte(end)), arrived, opening == passedOpening
		}
	}
	return text, time.Time{}, false
}

// Timing is what two clocks say of an event in the stream, in milliseconds since 1970, or 0 where one says nothing.
type Timing struct {
	// Arrived is by the clock of the bridge, or else of the post. Sent is by the sender's.
	Arrived int64 `json:"arrived,omitzero"`
	Sent    int64 `json:"sent,omitzero"`
	// Held says that it waited in its bridge, and Stranded that it was first accepted on a branch.
	Held     bool `json:"held,omitzero"`
	Stranded bool `json:"stranded,omitzero"`
	// Urgent says that it is an alert or chat, which one bridge may send while another is still sending what came before it.
	Urgent bool `json:"urgent,omitzero"`
}

// Waited is how long the event took from its bridge into the stream, given the time of its update.
func (e Event) Waited(published time.Time) time.Duration {
	if e.Arrived.IsZero() || published.IsZero() {
		return 0
	}
	return published.Sub(e.Arrived)
}

// Timing takes the time of the event's update, and whether that was recovered.
func (e Event) Timing(published time.Time, recovered bool) Timing {
	t := Timing{Held: e.Waited(published) >= heldAfter, Stranded: recovered, Urgent: e.IsUrgent()}
	if arrived := cmp.Or(e.Arrived, published); !arrived.IsZero() {
		t.Arrived = arrived.UnixMilli()
	}
	if e.HasTime() {
		t.Sent = e.Time.UnixMilli()
	}
	return t
}

// mayTrail reports that an event may have been passed by one that is before it in the stream.
func (t Timing) mayTrail(first Timing) bool {
	return t.Held || first.Urgent && !t.Urgent && first.Arrived-t.Arrived < heldAfter.Milliseconds()
}

// Compare orders two events of one uid, given how their places in the stream compare.
//
// The stream's order can be wrong only if the later event may have been passed, or the two were on different sides of a
// split. It then gives way to the bridges' clocks, unless the sender's agrees with it. So no one clock decides anything.
func (t Timing) Compare(other Timing, byPlace int) int {
	inDoubt := t.Stranded || other.Stranded || byPlace > 0 && t.mayTrail(other) || byPlace < 0 && other.mayTrail(t)
	byClock := func(a, b int64) int {
		if a == 0 || b == 0 {
			return 0
		}
		return cmp.Compare(a, b)
	}
	if inDoubt && byClock(t.Arrived, other.Arrived) == -byPlace && byClock(t.Sent, other.Sent) != byPlace {
		return -byPlace
	}
	return byPlace
}
