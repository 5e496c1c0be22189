// Package distress is the one answer to whether a report calls for help, in whichever form it comes: words, the map's report, or an event from ATAK.
package distress

import (
	"bytes"
	"regexp"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/packet"
)

// Kind is what a report does to a call for help.
type Kind uint8

// A call stands from its Raise until its End, or until the post removes it.
const (
	None Kind = iota
	Raise
	End
)

var (
	inWords = regexp.MustCompile(`(?i)^[\s\pZ\x{FEFF}]*(SOS|Mayday)\b`)
	// Every event and feature that bears on a call has one of these, or an escape that may spell one. Positions have none, and are never parsed.
	signs = bytes.Fields([]byte(`sos ſ mayday safe b-a emergency \u &#`))

	noGeometry = regexp.MustCompile(`"geometry"\s*:\s*null`)
	// escapedPrefix is as PHP and Android write it in JSON.
	escapedPrefix = strings.ReplaceAll(crew.Prefix, "/", `\/`)
)

// Of judges a report by its body.
func Of(body []byte) Kind {
	if mayBeParsed(body) {
		if event, err := cot.ParseAt(body, time.Time{}); err == nil {
			return OfEvent(&event)
		} else if report, isMaps := crew.Parse("", body); isMaps {
			return OfReport(report)
		}
	}
	const opening = 256
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), body[:min(len(body), opening)]) // it replaces what it cannot decode
	return OfWords(string(text))
}

func mayBeParsed(body []byte) bool {
	if at := bytes.IndexAny(body, "<{"); at < 0 || bytes.ContainsFunc(body[:at], func(r rune) bool { return r > ' ' && r != '\ufeff' }) {
		return false
	}
	body = bytes.ToLower(body)
	for _, sign := range signs {
		if bytes.Contains(body, sign) {
			return true
		}
	}
	return false
}

// MayRepeat is true of the subjects under which cot-out sends events. ATAK sends an alarm again every few seconds, and only its first goes as urgent.
func MayRepeat(ownSubject string) bool { return strings.HasPrefix(ownSubject, "cot/") }

// OfWords takes what a person has typed.
func OfWords(text string) Kind {
	if inWords.MatchString(text) {
		return Raise
	}
	return None
}

// OfReport takes the map's form.
func OfReport(r crew.Report) Kind {
	switch r.Kind {
	case crew.SOS:
		return Raise
	case crew.Safe:
		return End
	}
	return OfWords(r.Text)
}

// OfEvent takes ATAK's form. A geofence's breach is an alert, but no person has called.
func OfEvent(e *cot.Event) Kind {
	switch {
	case e.IsChat():
		return OfWords(e.Remarks)
	case e.Kind() == cot.Alarm:
		return Raise
	case e.Kind() == cot.Cancel:
		return End
	}
	return None
}

// Concerns picks the routine updates that may raise, mark or end a call. Skips lead to them, so the post lists its calls without reading all of its log.
func Concerns(label packet.Label, body []byte) bool {
	return packet.BearsOnCalls(label.Subject) || label.Sender != "" && Of(body) != None || label.Sender == "" && MayRemoveAReport(body)
}

// MayRemoveAReport knows the two ways in which the post can take a call off every screen by its id: a feature with no geometry, and ATAK's deletion.
func MayRemoveAReport(body []byte) bool {
	has := func(part string) bool { return bytes.Contains(body, []byte(part)) }
	return (has(crew.Prefix) || has(escapedPrefix)) && (has(cot.DeleteType) || noGeometry.Match(body))
}
