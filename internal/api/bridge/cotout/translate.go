package cotout

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

// translator turns words of any form into the events that this tablet's clients get. Its screen's lock guards it.
type translator struct {
	*bridge.Bridge
	// own is this tablet, or empty if its node has yet to answer. atPost says that it is the post or a spare.
	own     cot.Crew
	atPost  bool
	lastFix map[string]fix
}

// eventOf reports false for a word that ATAK is not shown.
func (s *screen) eventOf(w *picture.Word) (_ cot.Event, isShown bool) {
	var xml []byte
	switch {
	case w.Form == picture.Event && w.Sender == "":
		e := w.Event.Listable().Fitted()
		e.To = s.addressees(w)
		return e, w.Kind != picture.Message || w.Event.IsChat()
	case w.Kind == picture.Message:
		if m, isSaid := s.messageOf(w); isSaid {
			xml = m.InRoom()
		}
	case w.Sender != "":
		xml = s.crewsEvent(w)
	case w.Form == picture.Feature:
		xml = s.marker(w, w.UID)
	}
	if xml == nil {
		return cot.Event{}, false
	}
	e, err := cot.Parse(xml)
	if err != nil {
		s.Count(1, "ATAK cannot be shown a part of update %d: %v", w.Cursor.Seq, err)
	} else if e.To = s.addressees(w); s.isFix(w) {
		e.Arrived = e.Time
	}
	return e.Fitted(), err == nil
}

// privateMessage is one that each device gets in its own conversation with the sender.
func (s *screen) privateMessage(w *picture.Word) (_ cot.Message, isPrivate bool) {
	if w.Sender == "" && w.Form != picture.Event || w.Sender != "" && w.Form == picture.Event && w.Event.Partner != "" {
		return s.messageOf(w)
	}
	return cot.Message{}, false
}

func (s *screen) messageOf(w *picture.Word) (_ cot.Message, isSaid bool) {
	if w.Sender != "" {
		m, isSaid := s.crewsMessage(w)
		if former := picture.FormerID(w.Update); s.served.lines[former] {
			m.ID = former
		}
		return m, isSaid
	}
	m := cot.Message{From: cot.Post, ID: w.ID, Text: describe(w), Time: timeOf(w.Update)}
	if w.Removes {
		m.Text = "CANCELLED: " + cmp.Or(picture.Quote(s.picture.Cancelled(w), func(order *picture.Word) string {
			return fmt.Sprintf("%.*s", quotedLetters, describe(order))
		}), fmt.Sprintf("%q no longer stands.", w.Subject))
	}
	return m, w.Removes || len(w.Body)+w.Size > 0
}

const quotedLetters = 500

func describe(w *picture.Word) string {
	text := geojson.Legible(w.Body)
	content, _ := geojson.Read(text)
	if _, isEnding := picture.Ending(w.Subject); isEnding {
		content.Features = nil
	}
	return picture.Addressed(w, cmp.Or(content.Describe(strings.TrimSpace(text)),
		fmt.Sprintf("A photo or other file of %d bytes, which ATAK is not shown. It is update %d.", len(w.Body)+w.Size, w.Cursor.Seq)))
}

// timeOf makes one up for a log from before updates had times.
func timeOf(u tidecast.Update) time.Time { return cmp.Or(u.Time, time.Now()) }

// marker is a deletion for a feature that only the map can draw.
func (t *translator) marker(w *picture.Word, uid string) []byte {
	f, err := geojson.Parse(w.Body)
	if err != nil || f.Unfixed {
		return nil
	}
	m := f.Marker()
	m.UID, m.Time = uid, timeOf(w.Update)
	event := m.Event()
	for name := m.Name; len(event) > cot.MaxEvent && len(m.Path) > fewCorners; event = m.Event() {
		m.Name, m.Path = name+" (rough outline)", everyOther(m.Path)
	}
	if len(event) > cot.MaxEvent || m.Path == nil && !f.Removes {
		t.Count(1, "left out the feature %q of update %d: ATAK is shown only one point, line or area, in up to 64 KiB", uid, w.Cursor.Seq)
		m.Path = nil
		event = m.Event()
	}
	return event
}

const fewCorners = 100

// everyOther keeps both ends.
func everyOther(path []cot.Point) (kept []cot.Point) {
	for i := 0; i < len(path)-1; i += 2 {
		kept = append(kept, path[i])
	}
	return append(kept, path[len(path)-1])
}
