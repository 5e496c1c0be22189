package cot

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"time"
)

// compose makes an event that is at no place.
func compose(uid, kind string, now time.Time, life time.Duration, detail func(*bytes.Buffer)) []byte {
	return composeAt(Point{}, uid, kind, now, life, detail)
}

func eventTag(uid, kind, how string, now time.Time, life time.Duration) *tag {
	return newTag("event", "version", "2.0", "uid", uid, "type", kind, "how", how, "time", formatTime(now), "start", formatTime(now), "stale", formatTime(now.Add(life)))
}

func composeAt(at Point, uid, kind string, now time.Time, life time.Duration, detail func(*bytes.Buffer)) []byte {
	var out bytes.Buffer
	eventTag(uid, kind, "h-g-i-g-o", now, life).write(&out, ">")
	newTag("point", "lat", degrees(at.Lat), "lon", degrees(at.Lon), "hae", unknown, "ce", unknown, "le", unknown).write(&out, "/>")
	if detail != nil {
		out.WriteString("<detail>")
		detail(&out)
		out.WriteString("</detail>")
	}
	return append(out.Bytes(), end...)
}

// Pong is the event that answers a ping.
func Pong(now time.Time) []byte { return compose("takPong", pongType, now, 20*time.Second, nil) }

// Withdrawal tells a client that what it holds under an event's uid has expired. A unit is greyed out,
// and anything else is removed, as ATAK itself does when their time is up.
func Withdrawal(now time.Time, expired Event) []byte {
	return deletion(now, expired, !expired.IsPosition())
}

// Retraction undoes, as far as a client allows, an event that has turned out to be no part of the stream.
// It is nil for one that leaves nothing to undo.
func Retraction(now time.Time, e Event) []byte {
	switch {
	case e.Disconnects != "" || e.IsReceipt():
		return nil
	case e.Deletes != "" || e.IsCancel(): // a client that missed it may have what its branch had put there before
		return e.XML
	case e.IsChat():
		return Chat(now, fmt.Sprintf("WITHDRAWN: the command post does not confirm the message \"%.500s\"", e.Remarks))
	case e.IsAlarm():
		return Cancellation(e.UID, now)
	}
	return deletion(now, e, true)
}

// Confirmation undoes the Retraction of a chat message.
func Confirmation(now time.Time, chat Event) []byte {
	return Chat(now, fmt.Sprintf("CONFIRMED: the command post has now confirmed the message \"%.500s\"", chat.Remarks))
}

const notConfirmed = "NOT CONFIRMED: "

// Doubt is a chat message which says that nobody can vouch for an event. A marker has Unconfirmed instead.
func Doubt(now time.Time, e Event) []byte {
	what := fmt.Sprintf("the alarm from %.100s", cmp.Or(e.Callsign, e.UID))
	switch {
	case e.IsChat():
		what = fmt.Sprintf("the message \"%.500s\"", e.Remarks)
	case e.IsCancel():
		what = "the cancellation of " + what
	case e.Deletes != "":
		what = fmt.Sprintf("the deletion of %.100s", e.Deletes)
	}
	return Chat(now, notConfirmed+what+" came by a command post that this tablet no longer knows. Check it by voice radio.")
}

// Unconfirmed is a marker or a drawing, under a name which says that nobody can vouch for it.
func Unconfirmed(e Event) []byte { return renamed(e, notConfirmed, "") }

// Outdated is a marker whose source has since said something that has no place.
func Outdated(e Event) []byte { return renamed(e, "", " (last known)") }

// NotAtPost is a crew's alarm or marker that has come only from tablet to tablet.
func NotAtPost(e Event) []byte { return renamed(e, "", " (not known to have reached the post)") }

// MayBeOld is a crew's alarm or marker that may be an old one, sent again. Its name stays, since chat is addressed by that.
func MayBeOld(e Event) []byte { return withWarning(e, "THIS MAY BE AN OLD REPORT, SENT AGAIN. ") }

// MayHaveChanged is an alarm or a marker of which another bridge may have heard a later event.
func MayHaveChanged(e Event) []byte {
	return withWarning(e, "THIS MAY HAVE CHANGED OR ENDED: two bridges have heard of it, in an order that is not known. ")
}

// MayBeLate is an event that its sender may have written before the last that was heard of its uid.
func MayBeLate(e Event) []byte {
	return withWarning(e, "THIS MAY HAVE CHANGED OR ENDED: it came over its sender's earlier connection, and may be out of turn. ")
}

func withWarning(e Event, words string) []byte {
	remarks, from, to := findTag(e.XML, "event/detail/remarks")
	if remarks == nil {
		return withDetail(e.XML, []byte("<remarks>"+words+"</remarks>"))
	} else if e.XML[to-2] == '/' {
		return slices.Concat(e.XML[:from], []byte("<remarks>"+words+"</remarks>"), e.XML[to:])
	}
	return slices.Concat(e.XML[:to], []byte(words), e.XML[to:])
}

func renamed(e Event, before, after string) []byte {
	name := before + cmp.Or(e.Callsign, e.UID) + after
	if contact, from, to := findTag(e.XML, "event/detail/contact"); contact != nil {
		contact.set("callsign", name)
		return rewriteTag(e.XML, contact, from, to)
	}
	var contact bytes.Buffer
	newTag("contact", "callsign", name).write(&contact, "/>")
	return withDetail(e.XML, contact.Bytes())
}

// rewriteTag takes what findTag has returned.
func rewriteTag(text []byte, t *tag, from, to int) []byte {
	var out bytes.Buffer
	if text[to-2] == '/' {
		t.write(&out, "/>")
	} else {
		t.write(&out, ">")
	}
	return slices.Concat(text[:from], out.Bytes(), text[to:])
}

// withDetail puts elements first in an event's detail.
func withDetail(text, elements []byte) []byte {
	detail, from, to := findTag(text, "event/detail")
	switch {
	case len(elements) == 0:
		return text
	case detail == nil:
		from, to = len(text)-len(end), len(text)-len(end)
	case text[to-2] != '/':
		return slices.Concat(text[:to], elements, text[to:])
	}
	return slices.Concat(text[:from], []byte("<detail>"), elements, []byte("</detail>"), text[to:])
}

// findTag returns the first start tag at a path, and where that is, or nil.
func findTag(text []byte, path string) (_ *tag, from, to int) {
	var open []string
	for decoder := xml.NewDecoder(bytes.NewReader(text)); ; from = to {
		token, err := decoder.RawToken()
		if to = int(decoder.InputOffset()); err != nil {
			return nil, 0, 0
		}
		switch token := token.(type) {
		case xml.StartElement:
			if open = append(open, qualified(token.Name)); strings.Join(open, "/") == path {
				return &tag{StartElement: token}, from, to
			}
		case xml.EndElement:
			open = open[:len(open)-1]
		}
	}
}

func deletion(now time.Time, e Event, forced bool) []byte {
	return compose(MadeUp(rand.Text()), DeleteType, now, time.Minute, func(out *bytes.Buffer) {
		newTag("link", "uid", e.UID, "relation", "none", "type", e.Type).write(out, "/>")
		if forced {
			out.WriteString("<__forcedelete/>")
		}
	})
}

// Outline is as much of an event as its Retraction needs.
type Outline struct {
	UID     string    `json:"uid"`
	Type    string    `json:"type"`
	Stale   time.Time `json:"stale"`
	To      []string  `json:"to,omitzero"`
	Deletes string    `json:"deletes,omitzero"`
	Alarm   bool      `json:"alarm,omitzero"`
	Cancel  bool      `json:"cancel,omitzero"`
	Chat    bool      `json:"chat,omitzero"`
	Remarks string    `json:"remarks,omitzero"`
	XML     []byte    `json:"xml,omitzero"`
}

// Outline shares no memory with a large event.
func (e Event) Outline() Outline {
	o := Outline{UID: strings.Clone(e.UID), Type: strings.Clone(e.Type), Stale: e.Stale, To: e.To, Deletes: e.Deletes, Alarm: e.IsAlarm(), Cancel: e.IsCancel(), Chat: e.IsChat()}
	if o.Deletes != "" || o.Cancel {
		o.XML = e.XML
	} else if o.Chat {
		o.Remarks = fmt.Sprintf("%.500s", e.Remarks)
	}
	return o
}

// Event is good only for a Retraction.
func (o Outline) Event() Event {
	return Event{XML: o.XML, UID: o.UID, Type: o.Type, Stale: o.Stale, To: o.To, Deletes: o.Deletes, Remarks: o.Remarks, emergency: o.Alarm, cancel: o.Cancel, chat: o.Chat}
}
