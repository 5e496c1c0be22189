package cotout

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
	"tidecast/internal/api/geojson"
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
	if plain != nil && plain.isEvent() {
		return []*word{plain}
	}
	text := geojson.Legible(u.Body)
	content, drawn := geojson.Read(text)
	words := t.compose(u, t.markers(u, content.Features)...)
	for _, w := range words {
		if w.timing = (cot.Timing{}); content.Envelope != nil {
			w.timing = content.Envelope.Timing(u.Time)
		}
	}
	switch {
	case slices.ContainsFunc(words, t.removesOwnCall):
		words = append(words, t.order(u, callRemoved)...)
	case u.Urgent && u.Removes:
		words = append(words, t.order(u, t.recent.cancellation(u))...)
	case u.Urgent && len(u.Body) > 0:
		text = cmp.Or(content.Describe(text), notText(u))
		t.recent.note(u, text)
		words = append(words, t.order(u, text)...)
	case !drawn && len(u.Body) > 0:
		t.leaveOut(u)
	}
	for _, w := range words {
		if w.label = u.Subject; u.Expires > 0 {
			w.expires = u.Time.Add(u.Expires)
		}
	}
	if plain != nil {
		words = append(words, plain)
	}
	return words
}

const callRemoved = "The command post has taken your SOS off every map. Send it again if you still need help."

// removesOwnCall knows an SOS by the uid that the map or ATAK gives it.
func (t *translator) removesOwnCall(w *word) bool {
	uid, isOwn := strings.CutPrefix(w.Deletes, t.own.Own(""))
	return isOwn && (uid == string(crew.SOS) || strings.HasSuffix(uid, "-9-1-1"))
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

// idOf is the same when an update is recovered. It has no dot, and cursorIn reads it.
func idOf(u tidecast.Update) string {
	return strings.ReplaceAll(cmp.Or(u.Place(), u.Cursor).String(), ".", "_")
}

func cursorIn(id string) (_ tidecast.Cursor, found bool) {
	cursor, err := tidecast.ParseCursor(strings.ReplaceAll(id, "_", "."))
	return cursor, err == nil && !cursor.Term.IsZero()
}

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
	m := cot.Message{From: cot.Post, ID: idOf(u), Text: text, Time: timeOf(u)}
	words := t.compose(u, m.InRoom())
	for _, w := range words {
		w.private = &m
	}
	return words
}

// markers has only the last of the features that share an id. One that cannot be drawn removes what had its id.
func (t *translator) markers(u tidecast.Update, features []json.RawMessage) (events [][]byte) {
	seen, source := map[string]bool{}, idOf(u)
	if u.Sender != "" {
		source = reportID(u) // as the map has it
	}
	for i, raw := range slices.Backward(features) {
		f, err := geojson.Parse(raw)
		if err == nil && f.Unfixed {
			err = geojson.ErrNoFix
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
		if len(event) > cot.MaxEvent || m.Path == nil && !f.Removes {
			t.Count(1, "left out the feature %q of update %d: ATAK is shown only one point, line or area, of up to about 1,500 corners", uid, u.Cursor.Seq)
			m.Path = nil
			event = m.Event()
		}
		events = append(events, event)
	}
	slices.Reverse(events)
	return events
}
