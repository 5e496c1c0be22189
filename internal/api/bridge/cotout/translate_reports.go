package cotout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/standing"
)

const (
	// fixLife is that of a position which does not give one. The map repeats its own every two minutes.
	fixLife = 5 * time.Minute
	// A message that took longer than lateAfter to reach the post says when it was sent.
	lateAfter = time.Minute
)

// reportWords leaves out what this tablet's own client has sent, which has that already.
func (t *translator) reportWords(u tidecast.Update) (words []*word) {
	from := cot.Crew(u.Sender)
	if e, err := cot.Parse(u.Body); err == nil {
		if from != t.own {
			words = t.eventWords(u, e)
		}
		return words
	}
	if r, ok := crew.Parse(u.Subject, u.Body); ok {
		return t.mapWords(u, r)
	}
	text := geojson.Legible(u.Body)
	content, drawn := geojson.Read(text)
	var events [][]byte
	markers, unfixed := t.markers(u, content.Features)
	for _, w := range t.compose(u, markers...) {
		events = append(events, from.Attribute(w.Event, from.Own(w.Subject()), timeOf(u)))
	}
	switch words = t.compose(u, events...); {
	case len(u.Body) == 0:
	case u.Urgent || !drawn && u.Subject == "":
		words = append(words, t.say(u, cot.Message{From: from.Contact(""), Text: cmp.Or(content.Describe(text), notText(u))})...)
	case !drawn:
		t.leaveOut(u)
	}
	if len(unfixed) > 0 {
		doubt := newWord(u, cot.Event{}, sumOf(u))
		for _, uid := range unfixed {
			doubt.unfixed = append(doubt.unfixed, from.Own(uid))
		}
		words = append(words, doubt)
	}
	return words
}

func (t *translator) eventWords(u tidecast.Update, e cot.Event) []*word {
	from := cot.Crew(u.Sender)
	if e.IsChat() {
		return t.chatWords(u, e)
	}
	uid, since := from.Own(e.Subject()), timeOf(u)
	isFix := crew.OwnSubject(u.Subject) == string(crew.Position) && e.IsPosition()
	if isFix {
		uid, since = from.Contact("").UID, t.timeOfFix(u)
	}
	event := from.Attribute(e, uid, since)
	if event == nil {
		t.Count(1, "left out update %d from the crew %q: no crew may send ATAK an event of the type %.40q", u.Cursor.Seq, u.Sender, e.Type)
		return nil
	}
	words := t.compose(u, event)
	for _, w := range words {
		if w.To = t.addressees(e); isFix {
			w.Arrived = since
		}
	}
	return words
}

// addressees has none, which means every client here, for an event that is addressed to this tablet.
func (t *translator) addressees(e cot.Event) []string {
	if slices.ContainsFunc(e.To, t.own.IsCalled) || t.atPost && cot.IsFor(e.To, []string{cot.Post.UID, cot.Post.Callsign}) {
		return nil
	}
	return e.To
}

func (t *translator) chatWords(u tidecast.Update, e cot.Event) []*word {
	m := cot.Crew(u.Sender).Message(e)
	if len(e.To) > 0 && e.Partner == "" { // which may come in several reports
		m.ID = e.MessageID(u.Sender)
	}
	if e.Partner == cot.Post.UID {
		m.Text = "To the command post: " + m.Text
	}
	words := t.say(u, m)
	for _, w := range words {
		if w.To = t.addressees(e); e.Partner != "" {
			w.private = new(dated(u, m))
		}
	}
	return words
}

func dated(u tidecast.Update, m cot.Message) cot.Message {
	if m.ID, m.Time = cmp.Or(m.ID, standing.ID(u)), timeOf(u); u.Time.Sub(u.Sent) > lateAfter {
		m.Text = fmt.Sprintf("(Sent at %s UTC, by its tablet's clock.) %s", u.Sent.UTC().Format("Jan 2 15:04"), m.Text)
	}
	return m
}

func (t *translator) say(u tidecast.Update, m cot.Message) []*word {
	words := t.compose(u, dated(u, m).InRoom())
	for _, w := range words {
		w.tenure = standing.OfWords(u)
	}
	return words
}

// mapWords are for what the map sends, and for a position from `tidecast send`.
func (t *translator) mapWords(u tidecast.Update, r crew.Report) (words []*word) {
	from, at := cot.Crew(u.Sender), cot.Point{Lat: r.At.Lat, Lon: r.At.Lon}
	unit, call := from.Contact(""), from.Own(string(crew.SOS))
	if r.Photo != "" {
		r.Text += " (Its photo is on the map.)"
	}
	switch r.Kind {
	case crew.Position:
		if since := t.timeOfFix(u).Add(-time.Duration(min(max(r.FixAge, 0), fixLife.Seconds())) * time.Second); r.At.IsValid() && from != t.own {
			words = t.compose(u, unit.Position(at, since, fixLife))
			for _, w := range words {
				w.Arrived = since
			}
		}
		return words
	case crew.SOS:
		if words = t.compose(u, unit.Alarm(call, at, timeOf(u), r.Text)); !r.At.IsValid() {
			r.Text += " (It has no GPS fix.)"
		}
		r.Text = "SOS. " + r.Text
	case crew.Safe:
		words, r.Text = t.compose(u, cot.Cancellation(call, timeOf(u))), "Our SOS is over. "+r.Text
	default:
		if r.At.IsValid() {
			note := cot.Marker{UID: from.Own(standing.ID(u)), Name: from.Contact("note").Callsign, Remarks: r.Text, Path: []cot.Point{at}, Colour: geojson.UsualColour, Time: timeOf(u)}
			words = t.compose(u, note.Event())
		}
	}
	return append(words, t.say(u, cot.Message{From: unit, Text: strings.TrimSpace(r.Text)})...)
}

// timeOfFix is when a position was sent, by the post's clock. One that seems late has waited on its way,
// unless the crew's last seemed as late: its clock is then slow.
func (t *translator) timeOfFix(u tidecast.Update) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, known := t.lastFix[u.Sender]
	if t.lastFix == nil {
		t.lastFix = map[string]tidecast.Update{}
	}
	t.lastFix[u.Sender] = tidecast.Update{Time: u.Time, Sent: u.Sent}
	lag := u.Time.Sub(u.Sent)
	if change := (lag - last.Time.Sub(last.Sent)).Abs(); lag <= 0 || known && change < min(u.Sent.Sub(last.Sent)/2, lateAfter) {
		return timeOf(u)
	}
	return u.Sent
}
