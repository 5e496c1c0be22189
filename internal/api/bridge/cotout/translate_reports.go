package cotout

import (
	"fmt"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
)

const (
	// fixLife is that of a position which does not give one. The map repeats its own every two minutes.
	fixLife = 5 * time.Minute
	// A message that took longer than lateAfter to reach the post says when it was sent.
	lateAfter = time.Minute
)

func (t *translator) isFix(w *picture.Word) bool {
	return w.Sender != "" && w.UID == cot.Crew(w.Sender).Contact("").UID
}

func (t *translator) isOwnPosition(w *picture.Word) bool {
	return t.isFix(w) && w.Sender == string(t.own)
}

// crewsEvent is nil for a word that ATAK is not shown.
func (t *translator) crewsEvent(w *picture.Word) []byte {
	from, since := cot.Crew(w.Sender).Called(w.CallSign), timeOf(w.Update)
	if t.isFix(w) {
		since = t.timeOfFix(w.Update)
	}
	switch w.Form {
	case picture.Event:
		return from.Attribute(*w.Event, w.UID, since)
	case picture.Feature:
		if e, err := cot.Parse(t.marker(w, w.UID)); err == nil {
			return from.Attribute(e, w.UID, since)
		}
	case picture.Report:
		r := reportOf(w)
		switch at := (cot.Point{Lat: r.At.Lat, Lon: r.At.Lon}); {
		case r.Kind == crew.SOS:
			return from.Contact("").Alarm(w.UID, at, since, r.Text)
		case r.Kind == crew.Safe:
			return cot.Cancellation(w.UID, since)
		case r.Kind == crew.Position && r.At.IsValid():
			return from.Contact("").Position(at, since.Add(-time.Duration(min(max(r.FixAge, 0), fixLife.Seconds()))*time.Second), fixLife)
		case r.At.IsValid():
			return cot.Marker{UID: w.UID, Name: from.Contact("note").Callsign, Remarks: r.Text, Path: []cot.Point{at}, Colour: geojson.UsualColour, Time: since}.Event()
		}
	}
	return nil
}

func reportOf(w *picture.Word) crew.Report {
	r, _ := crew.Parse(w.Subject, w.Body) // the picture has read it once
	if r.Photo != "" {
		r.Text += " (Its photo is on the map.)"
	}
	return r
}

// recipient is a client of this tablet's that goes by these names.
func (s *screen) recipient(names ...string) cot.Recipient {
	r := cot.Recipient{Names: names, IsPost: s.atPost}
	if s.own != "" {
		r.Crew = s.own.Called(s.picture.CallSign(string(s.own)))
	}
	return r
}

// addressees has none, which means every client here, for an event that is addressed to this tablet.
func (s *screen) addressees(w *picture.Word) []string {
	if len(w.To) == 0 || w.Event != nil && s.recipient().Gets(w.Event) {
		return nil
	}
	return w.To
}

func (t *translator) crewsMessage(w *picture.Word) (m cot.Message, isSaid bool) {
	from := cot.Crew(w.Sender).Called(w.CallSign)
	switch m.From = from.Contact(""); w.Form {
	case picture.Event:
		if m = from.Message(*w.Event); w.Footing == picture.Heard && w.Event.IsAlarm() { // which has no room to say when
			m = cot.Message{From: from.Contact(""), Text: strings.TrimSpace("ALARM. " + w.Event.Remarks)}
		} else if w.AllClear && w.MayBeOlder() { // whose event no client is sent
			m = cot.Message{From: from.Contact(""), Text: "Our alarm is over."}
		} else if !w.Event.IsChat() {
			return m, false
		} else if w.Event.Partner == cot.Post.UID {
			m.Text = "To the command post: " + m.Text
		}
	case picture.Report:
		r := reportOf(w)
		if r.Kind == crew.SOS && !r.At.IsValid() {
			r.Text += " (It has no GPS fix.)"
		}
		if m.Text = strings.TrimSpace(map[crew.Kind]string{crew.SOS: "SOS. ", crew.Safe: "Our SOS is over. "}[r.Kind] + r.Text); r.Kind == crew.Position {
			return m, false
		}
	default:
		m.Text = describe(w)
	}
	if w.MayBeOlder() && w.AllClear {
		m.Text = "NOT CONFIRMED, so the call stands. This may be an old report, sent again: " + m.Text
	} else if w.MayBeOlder() && w.Call != "" {
		m.Text += " (This may be an old report, sent again.)"
	}
	if m.ID, m.Time = w.ID, timeOf(w.Update); w.Footing == picture.Heard { // a client cannot change a message, so this must stay true
		m.Text += fmt.Sprintf(" (Sent at %s UTC, by its tablet's clock. When it came here, it was not known to have reached the command post.)", sentAt(w))
	} else if w.Time.Sub(w.Sent) > lateAfter {
		m.Text = fmt.Sprintf("(Sent at %s UTC, by its tablet's clock.) %s", sentAt(w), m.Text)
	}
	return m, true
}

func sentAt(w *picture.Word) string { return w.Sent.UTC().Format("Jan 2 15:04") }

// fix is a crew's last position, and when it was sent by the post's clock.
type fix struct {
	name              tidecast.Name
	time, sent, since time.Time
}

// noteFix takes any thing that has changed, so that a crew's last lag is known though no client was sent that position.
func (t *translator) noteFix(thing *picture.Said) {
	if thing != nil && t.isFix(thing.Word) {
		t.timeOfFix(thing.Update)
	}
}

// timeOfFix takes a position that seems late to have waited on its way, unless the crew's last seemed as late: its clock is then slow.
func (t *translator) timeOfFix(u tidecast.Update) time.Time {
	last, known := t.lastFix[u.Sender]
	if known && last.name == u.Name {
		return last.since
	} else if t.lastFix == nil {
		t.lastFix = map[string]fix{}
	}
	lag, since := u.Time.Sub(u.Sent), u.Sent
	if change := (lag - last.time.Sub(last.sent)).Abs(); lag <= 0 || known && change < min(u.Sent.Sub(last.sent)/2, lateAfter) {
		since = timeOf(u)
	}
	t.lastFix[u.Sender] = fix{u.Name, u.Time, u.Sent, since}
	return since
}
