package livemap

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"time"
	"unicode"

	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
)

const (
	// largestShape is in bytes. A larger one is listed, and not drawn.
	largestShape = 16 << 10

	marker, photo crew.Kind = "marker", "photo"
)

// report is what the page is told of a crew's report, beside its place.
type report struct {
	crew.Report
	Sender   string `json:"sender"`
	CallSign string `json:"call_sign,omitzero"`
	// ID is its uid in ATAK. The post removes it as it would a feature with that id.
	ID string `json:"id"`
	// Time is by the post's clock, and Sent by the crew's.
	Time time.Time `json:"time,omitzero"`
	Sent time.Time `json:"sent,omitzero"`
	// Cursor is where the node has a photo.
	Cursor string `json:"cursor,omitzero"`
	// Alert is the uid that it raises or cancels, unless that is the crew's own SOS.
	Alert string `json:"alert,omitzero"`
	// MayBeOlder is as in its word.
	MayBeOlder bool `json:"may_be_older,omitzero"`

	geometry any
}

// reportOf reads the map's own reports, ATAK's events, GeoJSON, photos and text.
func reportOf(w *picture.Word) report {
	r := report{Sender: w.Sender, CallSign: w.CallSign, ID: w.UID, Time: w.Time, Sent: w.Sent, MayBeOlder: w.MayBeOlder()}
	own, isOwn := crew.Parse(w.Subject, w.Body)
	switch {
	case w.Form == picture.Report && isOwn:
		if r.Report = own; own.At.IsValid() {
			r.geometry = geojson.GeometryOf("Point", [2]float64{own.At.Lon, own.At.Lat})
		}
		r.Photo, r.Text = fmt.Sprintf("%.*s", 2*sha256.Size, r.Photo), shortened(r.Text)
	case w.Photo != "":
		r.Kind, r.Photo, r.Cursor = photo, w.Photo, w.Cursor.String()
	default:
		r.geometry, r.Text = geometryOf(featureOf(w)), textOf(w)
		if r.Kind = kindOf(w, r.geometry != nil); w.Event != nil && w.Event.IsOtherAlert() {
			r.Alert = w.Event.UID
		}
	}
	if r.Kind == crew.Position && w.Subject == "" { // nothing could ever replace it
		r.Kind, r.Text = crew.Note, strings.TrimSpace("POSITION "+r.Text)
	}
	return r
}

func (r *report) isOfACall() bool { return r.Kind == crew.SOS || r.Kind == crew.Safe }

func kindOf(w *picture.Word, isDrawn bool) crew.Kind {
	switch e := w.Event; {
	case e != nil && e.IsCancel():
		return crew.Safe
	case e != nil && e.IsEmergency() && !e.IsBreach():
		return crew.SOS
	case e != nil && e.IsPosition() && e.IsDevice():
		return crew.Position
	case isDrawn:
		return marker
	}
	return crew.Note
}

// geometryOf is nil unless a feature can be drawn.
func geometryOf(feature json.RawMessage) any {
	var members geojson.Object
	if f, err := geojson.Parse(feature); err != nil || f.Removes || f.Unfixed || json.Unmarshal(f.JSON, &members) != nil || len(members["geometry"]) > largestShape {
		return nil
	}
	return members["geometry"]
}

// words quote the crew's own, which can then not pass for an order.
func (r report) words() string {
	who := quoted(cmp.Or(r.CallSign, r.Sender))
	words := "From the crew " + who
	switch r.Kind {
	case crew.SOS:
		words = "SOS from the crew " + who
	case crew.Safe:
		if words = "The crew " + who + " has ended "; r.MayBeOlder {
			words = "It is NOT KNOWN whether the crew " + who + " has ended "
		}
		if r.Alert == "" {
			words += "its SOS"
		} else {
			words += "the alert " + quoted(r.Alert)
		}
	case photo:
		words = "A photo from the crew " + who
	}
	if r.Text != "" {
		return words + ": " + quoted(r.Text)
	}
	return words
}

// quoted keeps words on one line, and lets none of them close the quotation or turn what follows it around.
func quoted(words string) string {
	return `"` + strings.Map(func(r rune) rune {
		switch {
		case r == '"':
			return '\''
		case unicode.Is(unicode.Bidi_Control, r) && r > '\u200f': // the marks only join a letter's side
			return -1
		case unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp):
			return ' '
		}
		return r
	}, words) + `"`
}
