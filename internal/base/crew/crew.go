// Package crew is the form in which the map sends a crew's position, call for help or note: a GeoJSON feature.
package crew

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"
)

// Kind says what a report is.
type Kind string

// Position and SOS are also the subjects of their reports. Safe ends an SOS, on the same subject.
const Position, SOS, Safe, Note Kind = "position", "sos", "safe", "note"

// Prefix begins the subjects of all reports.
const Prefix = "crews/"

// Place is in degrees.
type Place struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
	// Accuracy is in metres, or 0 if it is not known.
	Accuracy float64 `json:"accuracy_m,omitzero"`
}

// IsValid is false at 0, 0, which is what a device gives when it has no fix.
func (p Place) IsValid() bool {
	return math.Abs(p.Lat) <= 90 && math.Abs(p.Lon) <= 180 && (p.Lat != 0 || p.Lon != 0) && p.Accuracy >= 0 && !math.IsInf(p.Accuracy, 0)
}

// Report is what a crew says.
type Report struct {
	Kind Kind   `json:"kind,omitzero"`
	Text string `json:"text,omitzero"`
	// Photo is the SHA-256, in hex, of a picture that follows as a report of its own.
	Photo string `json:"photo,omitzero"`
	// FixAge is how many seconds old At was when the report was made, if it was not fresh.
	FixAge float64 `json:"fix_age_s,omitzero"`
	// Made is when the crew pressed the button, by its tablet's clock, in milliseconds since 1970. Its node may have got it later.
	Made int64 `json:"made_ms,omitzero"`
	// At is zero if the crew does not know where it is.
	At Place `json:"-"`
}

type point struct {
	Type        string    `json:"type"`
	Coordinates []float64 `json:"coordinates"`
}

type feature struct {
	Type       string `json:"type"`
	Properties struct {
		Report
		Accuracy float64 `json:"accuracy_m,omitzero"`
	} `json:"properties"`
	Geometry *point `json:"geometry"`
}

// Encode gives the body of the report.
func (r Report) Encode() []byte {
	f := feature{Type: "Feature"}
	if f.Properties.Report = r; r.At.IsValid() {
		f.Properties.Accuracy, f.Geometry = r.At.Accuracy, &point{"Point", []float64{r.At.Lon, r.At.Lat}}
	}
	body, _ := json.Marshal(f) // its numbers are finite
	return body
}

// Subject is that of a crew's report, as readers see it.
func Subject(sender string, own Kind) string {
	return Prefix + escaper.Replace(sender) + "/" + string(own)
}

var escaper = strings.NewReplacer("%", "%25", "/", "%2F")

// OwnSubject is a report's subject as its sender gave it.
func OwnSubject(subject string) string {
	_, own, _ := strings.Cut(strings.TrimPrefix(subject, Prefix), "/")
	return own
}

// Parse reads what Encode gives, or "LAT,LON" on the subject of a position. The subject is as readers see it.
func Parse(subject string, body []byte) (r Report, ok bool) {
	if north, east, found := strings.Cut(string(body), ","); found && OwnSubject(subject) == string(Position) {
		lat, latErr := strconv.ParseFloat(strings.TrimSpace(north), 64)
		lon, lonErr := strconv.ParseFloat(strings.TrimSpace(east), 64)
		if latErr == nil && lonErr == nil {
			return Report{Kind: Position}.at(Place{Lat: lat, Lon: lon}), true
		}
	}
	var f feature
	if json.Unmarshal(body, &f) != nil || f.Type != "Feature" {
		return r, false
	}
	if r = f.Properties.Report; r.Kind != Position && r.Kind != SOS && r.Kind != Safe && r.Kind != Note {
		return Report{}, false
	}
	if g := f.Geometry; g != nil && g.Type == "Point" && len(g.Coordinates) >= 2 {
		r = r.at(Place{g.Coordinates[1], g.Coordinates[0], f.Properties.Accuracy})
	}
	return r, true
}

func (r Report) at(p Place) Report {
	if p.IsValid() {
		r.At = p
	}
	return r
}
