package livemap

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/standing"
)

const (
	// reportKey begins the key of a crew's report that has no subject. No id can give such a key, so no crew can move the post's features.
	reportKey   = "report "
	callKey     = "report of a call "
	mostReports = 4000
	// largestShape is in bytes. A larger one is listed, and not drawn.
	largestShape = 16 << 10

	marker, photo crew.Kind = "marker", "photo"
)

// report is what the page is told of a crew's report, beside its place.
type report struct {
	crew.Report
	Sender string `json:"sender"`
	// ID is its uid in ATAK. The post removes it as it would a feature with that id.
	ID string `json:"id"`
	// Time is by the post's clock, and Sent by the crew's.
	Time time.Time `json:"time,omitzero"`
	Sent time.Time `json:"sent,omitzero"`
	// Cursor is where the node has a photo.
	Cursor string `json:"cursor,omitzero"`
	// Device is the uid of the TAK client that a position or an alarm is from.
	Device string `json:"device,omitzero"`
	// Alert is the uid that it raises or cancels, unless that is the crew's own SOS.
	Alert string `json:"alert,omitzero"`

	geometry any
	// unplaced is the id of a marker that it gives no place.
	unplaced string
	message  string // as in content
}

// reportOf reads the map's own reports, ATAK's events, GeoJSON, photos and text. One that says nothing has no Kind.
func reportOf(u tidecast.Update) report {
	r := report{Sender: u.Sender, Time: u.Time, Sent: u.Sent}
	var ownID string
	if own, ok := crew.Parse(u.Subject, u.Body); ok {
		if r.Report = own; own.At.IsValid() {
			r.geometry = geojson.GeometryOf("Point", [2]float64{own.At.Lon, own.At.Lat})
		}
		r.Photo = fmt.Sprintf("%.*s", 2*sha256.Size, r.Photo)
		if r.Kind == crew.SOS || r.Kind == crew.Safe {
			ownID = string(crew.SOS)
		}
	} else if !utf8.Valid(u.Body) && isPhoto(u.Body) {
		r.Kind, r.Photo, r.Cursor = photo, digest(u.Body), u.Cursor.String()
	} else if len(u.Body) > 0 {
		c, _ := contentOf(textOf(u.Body))
		var f geojson.Feature
		if r.geometry, f = onlyFeature(c.features); c.event != nil && len(c.features) > 0 {
			if ownID, r.Device = c.event.Subject(), deviceOf(*c.event); c.event.IsOtherAlert() {
				r.Alert = ownID
			} else if f.Unfixed && u.Subject != "" && !c.event.IsEmergency() {
				r.unplaced = ownID
			}
		} else if ownID = f.ID(); ownID == "" || f.Unfixed {
			ownID, r.unplaced = cot.MadeUp(standing.ID(u)+"-0"), ownID
		}
		if c.message != "" {
			r.message = c.event.MessageID(u.Sender)
		}
		r.Kind, r.Text = kindOf(c, r.geometry != nil), wordsOf(textOf(u.Body), c)
	}
	from := cot.Crew(u.Sender)
	if r.Text, r.ID = shortened(r.Text), from.Contact("").UID; r.Kind != crew.Position {
		r.ID = from.Own(cmp.Or(ownID, standing.ID(u)))
	}
	return r
}

func deviceOf(e cot.Event) string {
	if e.IsEmergency() {
		return e.Raiser()
	} else if e.IsDevice() {
		return e.UID
	}
	return ""
}

func (r *report) isOfACall() bool { return r.Kind == crew.SOS || r.Kind == crew.Safe }

func (r *report) isOfAnAlert() bool { return r.isOfACall() || r.Alert != "" }

// unplaces reports that it gives no place to what an earlier report has drawn.
func (r *report) unplaces(drawn *report) bool {
	return r.Kind == crew.Position && r.geometry == nil || r.unplaced != "" && cot.Crew(r.Sender).Own(r.unplaced) == drawn.ID && !drawn.isOfAnAlert()
}

func kindOf(c content, drawn bool) crew.Kind {
	switch e := c.event; {
	case e != nil && e.IsCancel():
		return crew.Safe
	case e != nil && e.IsEmergency() && !e.IsBreach():
		return crew.SOS
	case e != nil && e.IsPosition() && e.IsDevice():
		return crew.Position
	case drawn:
		return marker
	case e == nil || e.IsChat() || len(c.features) > 0 && e.Deletes == "":
		return crew.Note
	}
	return ""
}

// onlyFeature gives nothing unless there is just one feature, and no geometry unless that can be drawn.
func onlyFeature(features []json.RawMessage) (geometry any, f geojson.Feature) {
	if len(features) != 1 {
		return nil, f
	}
	var checked geojson.Object
	f, err := geojson.Parse(features[0])
	if err != nil || f.Removes || f.Unfixed || json.Unmarshal(f.JSON, &checked) != nil || len(checked["geometry"]) > largestShape {
		return nil, f
	}
	return checked["geometry"], f
}

func isPhoto(data []byte) bool { return strings.HasPrefix(http.DetectContentType(data), "image/") }

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// words quote the crew's own, which can then not pass for an order.
func (r report) words() string {
	who := quoted(r.Sender)
	words := "From the crew " + who
	switch r.Kind {
	case crew.SOS:
		words = "SOS from the crew " + who
	case crew.Safe:
		if words = "The crew " + who + " has ended its SOS"; r.Alert != "" {
			words = "The crew " + who + " has ended the alert " + quoted(r.Alert)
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

// entry has none of the crew's own properties: the page names and colours it by its sender and its kind.
func (r report) entry(u tidecast.Update) entry {
	e := entry{mark: standing.MarkOf(u), Report: &r}
	if r.geometry != nil {
		e.Feature = geojson.NewFeature(r.Sender, geojson.Object{}, r.geometry)[0]
	}
	return e
}

// addReport returns the key under which the page has it. The judge says which to show of those that have a subject.
func (a *atlas) addReport(u tidecast.Update) (key string) {
	if u.Subject != "" {
		return u.Subject
	}
	r := reportOf(u)
	if r.Kind == crew.Position { // nothing could ever replace it
		r.Kind, r.Text, r.ID = crew.Note, strings.TrimSpace("POSITION "+r.Text), cot.Crew(u.Sender).Own(standing.ID(u))
	}
	if key = reportKey + r.ID; r.isOfACall() { // which its device's next position must not replace
		key = callKey + r.ID
	}
	e, old := r.entry(u), a.state.Features[key]
	if e.Doubt = old.Doubt.outlasting(e.mark); len(u.Body) > 0 && !e.Before(old.mark) {
		a.putReport(key, e)
	}
	if r.unplaced != "" {
		a.addDoubt(reportKey+cot.Crew(u.Sender).Own(r.unplaced), doubt{unplaced, e.mark})
	}
	if a.reports > mostReports {
		a.forgetReports()
	}
	return key
}

// learnName silences this crew's own calls.
func (a *atlas) learnName(name string) {
	if name == "" || name == a.name {
		return
	}
	a.name = name
	for _, call := range a.board.byClaim() {
		if call.Sender == name {
			a.changeAlert(call.dismissed())
		}
	}
}

// forgetReports keeps each crew's newest, so that no crew can crowd out the others'.
func (a *atlas) forgetReports() {
	var keys []string
	for key, e := range a.state.Features {
		if e.Report != nil && !isCrewsSubject(key) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(x, y string) int { return cmp.Compare(a.state.Features[y].Seq, a.state.Features[x].Seq) })
	sent, newer := map[string]int{}, map[string]int{}
	for _, key := range keys {
		sender := a.state.Features[key].Report.Sender
		newer[key] = sent[sender]
		sent[sender]++
	}
	slices.SortStableFunc(keys, func(x, y string) int { return cmp.Compare(newer[x], newer[y]) })
	for _, key := range keys[mostReports*3/4:] {
		a.forget(key)
	}
	a.state.OldReportsGone, a.forgottenAt = true, a.revision
}
