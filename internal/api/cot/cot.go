// Package cot reads and frames Cursor on Target events, as ATAK does.
package cot

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// Declaration comes before each event of a stream.
	Declaration = `<?xml version="1.0" encoding="UTF-8" standalone="yes"?>` + "\n"
	// MaxEvent is in bytes. With its declaration, an event must fit ATAK's buffer.
	MaxEvent = 64<<10 - len(Declaration)
	// MaxUID is in bytes.
	MaxUID = 256

	end = "</event>"
	// padding is what senders put between events.
	padding = " \t\r\n\x00\ufeff"

	pingType, pongType, deleteType, negotiationTypes = "t-x-c-t", "t-x-c-t-r", "t-x-d-d", "t-x-takp"
)

// Errors of input that is no event.
var (
	ErrTooLong = fmt.Errorf("an event is longer than the limit of %d bytes", MaxEvent)
	ErrNotXML  = errors.New("it is not XML; set the sender to plain CoT, with no TLS and no protobuf")
)

// Event is one event, and the parts of it that decide where it goes.
type Event struct {
	XML               []byte // from <event to </event>
	UID, Type         string
	Stale             time.Time
	Lat, Lon          float64
	Callsign, Remarks string
	// Deletes is the uid of the event that this one withdraws, if any.
	Deletes string
}

type element struct {
	XMLName xml.Name `xml:"event"`
	UID     string   `xml:"uid,attr"`
	Type    string   `xml:"type,attr"`
	Stale   string   `xml:"stale,attr"`
	Point   struct {
		Lat string `xml:"lat,attr"`
		Lon string `xml:"lon,attr"`
	} `xml:"point"`
	Contact struct {
		Callsign string `xml:"callsign,attr"`
	} `xml:"detail>contact"`
	Link struct {
		UID string `xml:"uid,attr"`
	} `xml:"detail>link"`
	Remarks string `xml:"detail>remarks"`
}

// Parse reads one event, with or without a declaration. The Event's XML may be part of text.
func Parse(text []byte) (Event, error) {
	if text = bytes.Trim(text, padding); !bytes.HasPrefix(text, []byte("<")) {
		return Event{}, ErrNotXML
	}
	if bytes.HasPrefix(text, []byte("<?xml")) {
		_, text, _ = bytes.Cut(text, []byte("?>"))
		text = bytes.TrimLeft(text, padding)
	}
	if len(text) > MaxEvent {
		return Event{}, ErrTooLong
	}
	// A client cuts its stream at the first end tag, even inside a comment.
	if !bytes.HasPrefix(text, []byte("<event")) || bytes.Index(text, []byte(end)) != len(text)-len(end) {
		return Event{}, errors.New("it is not one <event>…</event>")
	}
	event, err := decode(text)
	if errors.As(err, new(*xml.SyntaxError)) {
		if mended := attribute.ReplaceAllFunc(text, escapeBare); len(mended) <= MaxEvent {
			event, err = decode(mended)
		}
	}
	if err != nil {
		return Event{}, fmt.Errorf("%.400s", err.Error())
	}
	return event, nil
}

var (
	attribute = regexp.MustCompile(`\s[\w:.-]+="[^"]*"`)
	markup    = regexp.MustCompile(`<|&(#\d+;|#x[[:xdigit:]]+;|(amp|lt|gt|quot|apos);)?`)
)

// escapeBare mends a callsign such as "S&R <1>", which node-cot writes as it is and no XML parser reads.
func escapeBare(text []byte) []byte {
	return markup.ReplaceAllFunc(text, func(found []byte) []byte {
		if len(found) > 1 {
			return found
		}
		return []byte(html.EscapeString(string(found)))
	})
}

func decode(text []byte) (Event, error) {
	var e element
	decoder := xml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&e); err != nil {
		return Event{}, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return Event{}, errors.New("something follows the event")
	}
	return e.checked(text)
}

func (e *element) checked(text []byte) (Event, error) {
	stale, staleErr := parseTime(e.Stale)
	lat, latErr := strconv.ParseFloat(strings.TrimSpace(e.Point.Lat), 64)
	lon, lonErr := strconv.ParseFloat(strings.TrimSpace(e.Point.Lon), 64)
	event := Event{XML: text, UID: e.UID, Type: e.Type, Stale: stale, Lat: lat, Lon: lon, Callsign: e.Contact.Callsign, Remarks: e.Remarks}
	if e.Type == deleteType {
		event.Deletes = e.Link.UID
	}
	switch {
	case event.IsControl():
	case e.UID == "" || e.Type == "" || max(len(e.UID), len(event.Deletes)) > MaxUID:
		return Event{}, fmt.Errorf("an event needs a type, and a uid of 1 to %d bytes", MaxUID)
	case staleErr != nil:
		return Event{}, fmt.Errorf("event %q: stale is %.40q, not a time such as 2030-01-31T09:00:00Z", e.UID, e.Stale)
	case latErr != nil || lonErr != nil || !(math.Abs(lat) <= 90 && math.Abs(lon) <= 180):
		return Event{}, fmt.Errorf("event %q has no point with lat and lon in degrees", e.UID)
	}
	return event, nil
}

// parseTime takes a time with no zone as UTC, which all of CoT's are.
func parseTime(text string) (time.Time, error) {
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return at, nil
	}
	return time.Parse("2006-01-02T15:04:05", text)
}

// IsPing reports that the sender wants a Pong.
func (e Event) IsPing() bool { return e.Type == pingType }

// IsControl reports that the event is about its connection, and for nobody beyond.
func (e Event) IsControl() bool {
	return e.IsPing() || e.Type == pongType || strings.HasPrefix(e.Type, negotiationTypes)
}

// Pong is the event that answers a ping.
func Pong(now time.Time) []byte {
	const layout = "2006-01-02T15:04:05.000Z"
	return fmt.Appendf(nil, `<event version="2.0" uid="takPong" type="%s" how="h-g-i-g-o" time="%s" start="%[2]s" stale="%s">`+
		`<point lat="0" lon="0" hae="0" ce="9999999" le="9999999"/></event>`,
		pongType, now.UTC().Format(layout), now.Add(20*time.Second).UTC().Format(layout))
}

// Split cuts a stream into events for a bufio.Scanner. It ends a stream that is not XML, so that
// a web page cannot slip events in behind the headers of a request.
func Split(data []byte, atEOF bool) (advance int, token []byte, err error) {
	rest := bytes.TrimLeft(data, padding)
	skipped := len(data) - len(rest)
	switch length := bytes.Index(rest, []byte(end)); {
	case len(rest) >= len("\ufeff") && rest[0] != '<':
		return 0, nil, ErrNotXML
	case length >= 0:
		return skipped + length + len(end), rest[:length+len(end)], nil
	case len(rest) > 2*MaxEvent:
		return 0, nil, ErrTooLong
	case atEOF && len(rest) > 0:
		return 0, nil, errors.New("the stream ended inside an event")
	}
	return skipped, nil, nil
}
