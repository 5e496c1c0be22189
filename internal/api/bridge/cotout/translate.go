package cotout

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/standing"
)

// translator turns updates of any kind into the events that this tablet's clients get.
type translator struct {
	*bridge.Bridge
	// own is this tablet, or empty if its node has yet to answer. atPost says that it is the post or a spare.
	own    cot.Crew
	atPost bool

	recent       recentOrders
	toldOfOthers sync.Once
	mu           sync.Mutex
	lastFix      map[string]tidecast.Update // the times of each crew's last position
}

// wordsIn has last any word that ends the earlier ones of the update's subject.
func (t *translator) wordsIn(u tidecast.Update) []*word {
	if u.Sender != "" {
		return t.reportWords(u)
	}
	plain := wordIn(u)
	if plain.isEvent() || plain.isVoid {
		return []*word{plain}
	}
	text := geojson.Legible(u.Body)
	content, drawn := geojson.Read(text)
	if standing.IsEnding(u.Subject) {
		content.Features = nil
	} else if content.Envelope != nil && !u.Urgent {
		content.Envelope.NameByTopic(content.Features)
	}
	plain.sweep = standing.SweepOf(u, content.Envelope)
	var events [][]byte
	if events, plain.unfixed = t.markers(u, content.Features); content.Unplaced != "" {
		plain.unfixed = []string{content.Unplaced}
	}
	words := t.compose(u, events...)
	switch plain.mark, plain.tenure, plain.ends = standing.Of(u, nil, content.Envelope); {
	case u.Urgent && u.Removes:
		t.recent.note(plain.mark, plain.tenure, true, "")
		words = t.order(u, t.recent.cancellation(u))
		for _, w := range words {
			w.reword = func() string { return t.recent.cancellation(u) }
		}
	case u.Urgent && len(u.Body) > 0:
		text = cmp.Or(content.Describe(text), notText(u))
		t.recent.note(plain.mark, plain.tenure, false, text)
		words = append(words, t.order(u, text)...)
	case !drawn && len(u.Body) > 0:
		t.leaveOut(u)
	}
	for _, w := range words {
		w.mark, w.tenure = plain.mark, plain.tenure
	}
	return append(words, plain)
}

func notText(u tidecast.Update) string {
	return fmt.Sprintf("A photo or other file of %d bytes, which ATAK is not shown. It is update %d.", len(u.Body), u.Cursor.Seq)
}

func (t *translator) leaveOut(u tidecast.Update) {
	t.toldOfOthers.Do(func() {
		t.Say("ATAK is not shown routine updates that have no place, such as update %d: read them with `tidecast subscribe`", u.Cursor.Seq)
	})
}

// timeOf makes one up for a log from before updates had times.
func timeOf(u tidecast.Update) time.Time { return cmp.Or(u.Time, time.Now()) }

func (t *translator) compose(u tidecast.Update, events ...[]byte) (words []*word) {
	sum := sumOf(u)
	for _, xml := range events {
		if event, err := cot.Parse(xml); err != nil {
			t.Count(1, "ATAK cannot be shown a part of update %d: %v", u.Cursor.Seq, err)
		} else {
			words = append(words, newWord(u, event, sum))
		}
	}
	return words
}

func (t *translator) order(u tidecast.Update, text string) []*word {
	m := cot.Message{From: cot.Post, ID: standing.ID(u), Text: text, Time: timeOf(u)}
	words := t.compose(u, m.InRoom())
	for _, w := range words {
		w.private = &m
	}
	return words
}

// markers has only the last of the features that share an id. One that only the map can draw removes what had its id.
func (t *translator) markers(u tidecast.Update, features []json.RawMessage) (events [][]byte, unfixed []string) {
	seen, source := map[string]bool{}, standing.ID(u)
	for i, raw := range slices.Backward(features) {
		f, err := geojson.Parse(raw)
		if f.Unfixed {
			if err = cmp.Or(err, geojson.ErrNoFix); f.ID() != "" {
				unfixed = append(unfixed, f.ID())
			}
		}
		if err != nil {
			t.Count(1, "left out a feature of update %d: %v", u.Cursor.Seq, err)
			continue
		}
		uid := cmp.Or(f.ID(), cot.MadeUp(fmt.Sprint(source, "-", i)))
		if seen[uid] || f.Removes && f.ID() == "" {
			continue
		}
		m := f.Marker()
		seen[uid], m.UID, m.Time = true, uid, timeOf(u)
		event := m.Event()
		for name := m.Name; len(event) > cot.MaxEvent && len(m.Path) > fewCorners; event = m.Event() {
			m.Name, m.Path = name+" (rough outline)", everyOther(m.Path)
		}
		if len(event) > cot.MaxEvent || m.Path == nil && !f.Removes {
			t.Count(1, "left out the feature %q of update %d: ATAK is shown only one point, line or area, in up to 64 KiB", uid, u.Cursor.Seq)
			m.Path = nil
			event = m.Event()
		}
		events = append(events, event)
	}
	slices.Reverse(events)
	return events, unfixed
}

const fewCorners = 100

// everyOther keeps both ends.
func everyOther(path []cot.Point) (kept []cot.Point) {
	for pair := range slices.Chunk(path[:len(path)-1], 2) {
		kept = append(kept, pair[0])
	}
	return append(kept, path[len(path)-1])
}
