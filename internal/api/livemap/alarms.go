package livemap

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/api/standing"
)

const (
	// An alarm is a new one if nothing was heard of its id for quietTime, however long the last word said that it was good for.
	quietTime  = 10 * time.Minute
	mostSpells = 16

	alarmKey, astrayKey = "alarm ", "astray alarm "
)

// alarm is what tells a repeat of an alarm that was dismissed from a new one under the same id. Its alert has
// the latest word. Like all else here it is the same in any order of reading. It is never changed in place.
type alarm struct {
	// Break is the latest word with another text, such as a cancellation.
	Break mark `json:"break,omitzero"`
	// Seen is the word that was dismissed.
	Seen     mark   `json:"seen,omitzero"`
	SeenText string `json:"seen_text,omitzero"`
	// Arrived and Sent are when it was sounding, by each of the two clocks.
	Arrived spells `json:"arrived,omitzero"`
	Sent    spells `json:"sent,omitzero"`
}

func (b *board) knows(id string) bool { return b.alerts[alarmKey+id].Alarm != nil }

// hear takes a word on an alarm.
func (b *board) hear(id string, word alert) {
	latest := b.alerts[alarmKey+id]
	record := *cmp.Or(latest.Alarm, new(alarm))
	other := word
	if !word.Before(latest.mark) {
		word.Dropped = latest.Dropped && word.Place == latest.Place
		latest, other = word, latest
	}
	if other.Text != latest.Text && other.Place != latest.Place && record.Break.Before(other.mark) {
		record.Break = other.mark
	}
	record.note(word.mark, latest.mark)
	latest.Key, latest.Alarm = alarmKey+id, &record
	if latest.Dismissed = record.wasSeen(latest); latest.Dismissed {
		latest.Dropped = false
	}
	if left, found := b.alerts[astrayKey+id]; found && left.Astray != "" && (!word.Before(left.mark) || word.isCopyOf(left)) && (word.Place == left.Place || left.Astray == unconfirmed) {
		b.put(alert{Key: left.Key, Dismissed: true})
	}
	b.show(latest)
}

func (r *alarm) note(word, latest mark) {
	length := quietTime.Milliseconds()
	r.Arrived = r.Arrived.with(word.Timing.Arrived, length, latest.Timing.Arrived)
	r.Sent = r.Sent.with(word.Timing.Sent, length, latest.Timing.Sent)
}

func (r *alarm) wasSeen(latest alert) bool {
	then, now := r.Seen.Timing, latest.Timing
	return r.SeenText == latest.Text && r.Break.Before(r.Seen) && r.Arrived.join(then.Arrived, now.Arrived) && r.Sent.join(then.Sent, now.Sent)
}

func (r *alarm) seen(latest alert) *alarm {
	record := *r
	record.Seen, record.SeenText = latest.mark, latest.Text
	return &record
}

// strandAlarm gives a branch's word an alert of its own, so that neither it nor the stream's word hides the other.
func (b *board) strandAlarm(a alert, shared uint64) {
	record := *a.Alarm
	if record.Break.Seq > shared || a.Seq > shared {
		record.Break = mark{}
	}
	if record.Seen.Seq > shared {
		record.Seen.Strand()
	}
	if a.Seq > shared {
		if left := a; a.Fate == standing.Stands {
			left.Key, left.Astray, left.Alarm = astrayKey+a.Key[len(alarmKey):], unconfirmed, nil
			left.Strand()
			b.put(left)
		}
		a = alert{Key: a.Key, Dismissed: true}
	}
	a.Alarm = &record
	b.put(a)
}

// spells are stretches of time in order, each from its first millisecond to its last.
type spells [][2]int64

// with adds one, unless its time is unknown. If they are then too many, it keeps those nearest to a time.
func (s spells) with(from, length, near int64) spells {
	if from == 0 {
		return s
	}
	added := [2]int64{from, from + length}
	s = slices.DeleteFunc(slices.Clone(s), func(old [2]int64) bool {
		touches := old[0] <= from+length && from <= old[1]
		if touches {
			added = [2]int64{min(added[0], old[0]), max(added[1], old[1])}
		}
		return touches
	})
	s = append(s, added)
	if slices.SortFunc(s, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) }); len(s) <= mostSpells {
		return s
	} else if near > s[0][1] {
		return s[1:]
	}
	return s[:mostSpells]
}

// join reports whether two times are of one spell, as far as is known.
func (s spells) join(a, b int64) bool {
	return a == b || a == 0 || b == 0 || slices.ContainsFunc(s, func(one [2]int64) bool { return one[0] <= min(a, b) && max(a, b) <= one[1] })
}

// isCopyOf reports that two bridges have heard one event. After a split the stream has only one of their copies.
func (a alert) isCopyOf(other alert) bool {
	return a.Timing.Sent != 0 && a.Timing.Sent == other.Timing.Sent && a.Text == other.Text
}
