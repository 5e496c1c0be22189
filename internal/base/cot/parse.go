package cot

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	end = "</event>"
	// padding is what senders put between events.
	padding = " \t\r\n\x00\ufeff"
	// unknown is CoT's value for a height or an error that was not measured.
	unknown = "9999999"
	// reference matches an & and, if it begins one, the rest of a reference to a character.
	reference  = `&(#\d+;|#x[[:xdigit:]]+;|(amp|lt|gt|quot|apos);)?`
	timeLayout = "2006-01-02T15:04:05.000Z"
)

// ATAK reads a time into 32 bits of seconds.
var firstTime, lastTime = time.Unix(0, 0).UTC(), time.Date(2106, 1, 1, 0, 0, 0, 0, time.UTC)

// Errors of input that is no event.
var (
	ErrTooLong = fmt.Errorf("an event is longer than the limit of %d bytes", LongestEvent)
	ErrNotXML  = errors.New("it is not XML; set the sender to plain CoT, with no TLS")

	errNotOne = errors.New("it is not one <event>…</event>")
)

var (
	// prologue is what may come before a document's first element.
	prologue  = regexp.MustCompile(`^(?s:[\s\x00\x{feff}]|<\?.*?\?>|<!--.*?-->|<!DOCTYPE[^<>]*>)*`)
	attribute = regexp.MustCompile(`\s[\w:.-]+=("[^"]*"|'[^']*')`)
	markup    = regexp.MustCompile(`<|` + reference)
	ampersand = regexp.MustCompile(`(?s)<!\[CDATA\[.*?\]\]>|` + reference)
	zuluTime  = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z$`)
)

// Parse reads one event. Where ATAK would drop it and its meaning is plain, the Event's XML is mended.
// Otherwise that is the event byte for byte, in memory of its own.
func Parse(text []byte) (Event, error) { return ParseAt(text, time.Now()) }

// ParseAt is Parse with the time to give an event that has none.
func ParseAt(text []byte, now time.Time) (Event, error) {
	if text = bytes.Trim(text, padding); !bytes.HasPrefix(text, []byte("<")) {
		return Event{}, ErrNotXML
	}
	opening := prologue.Find(text)
	text, stamped := cutStamp(text[len(opening):])
	if len(text) > LongestEvent {
		return Event{}, ErrTooLong
	} else if !bytes.HasPrefix(text, []byte("<event")) {
		return Event{}, errNotOne
	}
	text = joinSurrogates(asDeclared(opening, text))
	event, err := decode(text, now)
	if errors.As(err, new(*xml.SyntaxError)) {
		event, err = decode(escapeAmpersands(attribute.ReplaceAllFunc(text, escapeBare)), now)
	}
	if errors.As(err, new(*xml.SyntaxError)) {
		event, err = decode(escapeAmpersands(attribute.ReplaceAllFunc(mendWords(text), escapeBare)), now)
	}
	switch {
	case err != nil:
		return Event{}, fmt.Errorf("%.400s", err.Error())
	case len(event.XML) > LongestEvent:
		return Event{}, ErrTooLong
	case !event.IsControl() && bytes.Index(event.XML, []byte(end)) != len(event.XML)-len(end):
		return Event{}, errNotOne // a client cuts its stream at the first end tag, even inside a comment
	}
	event.Arrived, event.Bridge, event.Passed = stamped.Arrived, stamped.Bridge, stamped.Passed && (event.IsCancel() || event.Deletes != "")
	return event, nil
}

// escapeBare mends a callsign such as "S&R <1>", which node-cot writes as it is and no XML parser reads.
func escapeBare(text []byte) []byte { return escapeLone(markup, text) }

// escapeAmpersands mends such a name in an element's text, where an alert and a chat message have it.
func escapeAmpersands(text []byte) []byte { return escapeLone(ampersand, text) }

// escapeLone escapes each match that is a single character.
func escapeLone(pattern *regexp.Regexp, text []byte) []byte {
	return pattern.ReplaceAllFunc(text, func(found []byte) []byte {
		if len(found) > 1 {
			return found
		}
		return []byte(html.EscapeString(string(found)))
	})
}

// reading is an event that has been read up to some tag.
type reading struct {
	Event
	now    time.Time
	open   []string       // the names of the elements around this point
	seen   map[string]int // how often each path has begun
	stale  string         // as written, if it is no time
	placed bool
	forced bool
	all    bool // it is addressed to everybody, whoever else is named
}

func decode(text []byte, now time.Time) (Event, error) {
	r, decoder := reading{now: now, seen: map[string]int{}}, xml.NewDecoder(bytes.NewReader(text))
	out := bytes.NewBuffer(make([]byte, 0, len(text)))
	for from := int64(0); from == 0 || len(r.open) > 0; from = decoder.InputOffset() {
		token, err := decoder.RawToken()
		if errors.Is(err, io.EOF) {
			return Event{}, errors.New("the event has no end")
		} else if err != nil {
			return Event{}, err
		}
		if err := r.take(token, text[from:decoder.InputOffset()], out); err != nil {
			return Event{}, err
		}
	}
	if decoder.InputOffset() < int64(len(text)) || r.seen["event"] == 0 {
		return Event{}, errNotOne
	}
	r.XML = out.Bytes()
	return r.finish()
}

// take notes what a token says, and writes it out. Declarations have no place inside an event, and are dropped.
func (r *reading) take(token xml.Token, text []byte, out *bytes.Buffer) error {
	switch token := token.(type) {
	case xml.StartElement:
		r.open = append(r.open, qualified(token.Name))
		t := readTag(token, text)
		if r.start(t); !t.changed {
			out.Write(text)
		} else if bytes.HasSuffix(text, []byte("/>")) {
			t.write(out, "/>")
		} else {
			t.write(out, ">")
		}
	case xml.EndElement:
		last := r.open[len(r.open)-1]
		if last != qualified(token.Name) {
			return &xml.SyntaxError{Msg: fmt.Sprintf("element <%s> closed by </%s>", last, qualified(token.Name)), Line: 1 + bytes.Count(out.Bytes(), []byte("\n"))}
		}
		if r.open = r.open[:len(r.open)-1]; len(text) > 0 {
			out.WriteString("</" + last + ">")
		}
	case xml.CharData:
		if strings.Join(r.open[:min(len(r.open), 3)], "/") == "event/detail/remarks" {
			r.Remarks += string(token)
		}
		out.Write(text)
	case xml.Comment:
		out.Write(text)
	}
	return nil
}

// path is empty below the depth at which anything matters here.
func (r *reading) path() string {
	if len(r.open) > 4 {
		return ""
	}
	return strings.Join(r.open, "/")
}

// start reads and mends a tag. Of two with one name, ATAK heeds the first.
func (r *reading) start(t *tag) {
	path := r.path()
	if r.seen[path]++; r.seen[path] > 1 && path != "event/detail/marti/dest" {
		return
	}
	switch path {
	case "event":
		r.startEvent(t)
	case "event/point":
		r.startPoint(t)
	case "event/detail/contact":
		r.Callsign, r.device = t.get("callsign"), r.device || t.get("endpoint") != ""
	case "event/detail/takv":
		r.device = true
	case "event/detail/__group":
		r.device, r.team, r.role = true, t.get("name"), t.get("role")
	case "event/detail/link":
		if r.link = t.get("uid"); r.Type == DeleteType {
			t.set("relation", cmp.Or(t.get("relation"), "none"))
			t.set("type", cmp.Or(t.get("type"), "none"))
		}
	case "event/detail/archive":
		r.Archived = true
	case "event/detail/__forcedelete":
		r.forced = true
	case "event/detail/emergency":
		r.emergency, r.cancel = true, strings.EqualFold(t.get("cancel"), "true")
	case "event/detail/__chat":
		r.chat, r.room.id, r.room.name, r.room.sender = true, t.get("id"), t.get("chatroom"), t.get("senderCallsign")
	case "event/detail/__chat/chatgrp":
		// A message to one person has their uid as its room's id, and their callsign as its name.
		if r.room.id == t.get("uid1") && r.room.id != r.room.name {
			if r.address(r.room.id); !isEverybody(r.room.id) {
				r.Partner = r.room.id
			}
		}
	case "event/detail/marti/dest":
		r.address(t.get("uid"))
		r.address(t.get("callsign"))
	}
}

func isEverybody(name string) bool { return name == allChat || name == "All Streaming" }

func (r *reading) address(name string) {
	if isEverybody(name) {
		r.all = true
	} else if name != "" {
		r.To = append(r.To, name)
	}
}

func (r *reading) startEvent(t *tag) {
	r.UID, r.Type = t.get("uid"), t.get("type")
	var ok bool
	if r.Stale, ok = mendTime(t, "stale", time.Time{}); !ok {
		r.stale = t.get("stale")
	}
	r.Time, ok = mendTime(t, "time", slices.MinFunc([]time.Time{r.now, r.Stale}, time.Time.Compare))
	r.timeless = !ok
	mendTime(t, "start", r.Time)
	if strings.TrimSpace(t.get("how")) == "" {
		t.set("how", "h-g-i-g-o") // CoT's "garbage in, garbage out": of unknown origin
	}
}

func (r *reading) startPoint(t *tag) {
	lat, hasLat := mendNumber(t, "lat")
	lon, hasLon := mendNumber(t, "lon")
	r.Lat, r.Lon, r.placed = lat, lon, hasLat && hasLon && math.Abs(lat) <= 90 && math.Abs(lon) <= 180
	for _, name := range []string{"hae", "ce", "le"} {
		if _, ok := mendNumber(t, name); !ok {
			t.set(name, unknown)
		}
	}
}

func mendNumber(t *tag, name string) (float64, bool) {
	text := strings.TrimSpace(t.get(name))
	t.set(name, text)
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil && !math.IsNaN(number) && !math.IsInf(number, 0)
}

// mendTime has a time written in UTC with a Z, and within ATAK's range. One with no zone is in UTC, as all of CoT's are.
// It reports whether there was a time, and otherwise uses the fallback, if that is not zero.
func mendTime(t *tag, name string, fallback time.Time) (time.Time, bool) {
	text := strings.Replace(strings.ToUpper(strings.TrimSpace(t.get(name))), " ", "T", 1)
	for _, zone := range []string{"Z07:00", "Z0700", "Z07", ""} {
		if at, err := time.Parse("2006-01-02T15:04:05"+zone, text); err == nil {
			if at = at.UTC(); at.Before(firstTime) { // a spool could not encode a zone of +24:00
				at = firstTime
			} else if at.After(lastTime) {
				at = lastTime
			} else if zuluTime.MatchString(t.get(name)) {
				return at, true
			}
			t.set(name, formatTime(at))
			return at, true
		}
	}
	if !fallback.IsZero() {
		t.set(name, formatTime(fallback))
	}
	return fallback, false
}

func formatTime(at time.Time) string { return at.UTC().Format(timeLayout) }

func (r *reading) finish() (Event, error) {
	if r.Type == DeleteType && r.forced {
		r.Deletes = r.link
	} else if r.Type == DeleteType {
		r.Disconnects = r.link
	}
	if r.To = slices.Compact(slices.Sorted(slices.Values(r.To))); r.all {
		r.To = nil
	}
	switch {
	case r.IsControl():
	case strings.TrimSpace(r.UID) == "" || strings.TrimSpace(r.Type) == "" || max(len(r.UID), len(r.Subject())) > MaxUID:
		return Event{}, fmt.Errorf("an event needs a type, and a uid of 1 to %d bytes", MaxUID)
	case r.Stale.IsZero():
		return Event{}, fmt.Errorf("event %q: stale is %.40q, not a time such as 2030-01-31T09:00:00Z", r.UID, r.stale)
	case !r.placed:
		return Event{}, fmt.Errorf("event %q has no point with lat and lon in degrees", r.UID)
	}
	return r.Event, nil
}
