package distress

import (
	"strings"
	"testing"

	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
)

func event(kind, detail string) string {
	return `<event uid="a" type="` + kind + `" time="2000-01-01T00:00:00Z" stale="2000-01-01T00:01:00Z"><point lat="1" lon="2"/><detail>` + detail + `</detail></event>`
}

func feature(kind crew.Kind, text string) string {
	return string(crew.Report{Kind: kind, Text: text}.Encode())
}

var forms = map[string]Kind{
	"SOS: taking water": Raise, " \n mayday caf\xe9": Raise, "\ufeffSOS": Raise, "\u00a0SOS": Raise, "\xff\xfeS\x00O\x00S\x00\r\x00\n\x00": Raise,
	"tres casos de fiebre": None, "sosiego": None, "no SOS here": None, "": None, "\xff\xd8\xff\xe0 sos": None,

	feature(crew.SOS, ""): Raise, feature(crew.Note, "Mayday, engine fire"): Raise, feature(crew.Safe, "SOS is over"): End,
	feature(crew.Note, "the school is safe"): None, feature(crew.Position, ""): None,
	`{"type":"Feature","properties":{"kind":"note","text":"\u0053OS"}}`: Raise,

	event("b-a-o-tbl", ""): Raise, event("b-a-o", ""): Raise, event("a-f-G", `<emergency type="911 Alert"/>`): Raise,
	event("b-a-o-can", ""): End, event("a-f-G", `<emergency cancel="true"/>`): End,
	event("b-t-f", "<remarks>&#83;OS</remarks>"): Raise, event("b-t-f", "<remarks>casos</remarks>"): None,
	event("b-a-g", ""): None, event("a-f-G", "<remarks>SOS</remarks>"): None,
}

func TestEachFormOfACallAndOfItsEndIsKnown(t *testing.T) {
	for body, want := range forms {
		if got := Of([]byte(body)); got != want {
			t.Errorf("%q is of kind %d, and should be of %d", body, got, want)
		}
	}
}

func FuzzNoCallIsPassedOverUnparsed(f *testing.F) {
	for body := range forms {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if e, err := cot.Parse(body); err == nil && Of(body) != OfEvent(&e) {
			t.Errorf("the event %q is judged in two ways", body)
		} else if r, isMaps := crew.Parse("", body); isMaps && Of(body) != OfReport(r) {
			t.Errorf("the report %q is judged in two ways", body)
		}
	})
}

func TestEachFormOfARemovalIsKnownWhateverItsLength(t *testing.T) {
	for _, remarks := range []string{"", strings.Repeat("a duplicate ", 1000)} {
		for body, want := range map[string]bool{
			event("t-x-d-d", `<link uid="crews/Boat/sos"/><__forcedelete/><remarks>`+remarks+`</remarks>`):        true,
			event("t-x-d-d", `<link uid='crews/Boat/sos'/><__forcedelete/><remarks>`+remarks+`</remarks>`):        true,
			event("t-x-d-d", `<link uid="tent"/><__forcedelete/><remarks>`+remarks+`</remarks>`):                  false,
			`{"id":"crews/Boat/sos","geometry":null,"properties":{"why":"` + remarks + `"}}`:                      true,
			`{"id": "crews\/Boat\/sos", "geometry" :` + "\n" + ` null, "properties": {"why": "` + remarks + `"}}`: true,
			`{"id":"crews/Boat/sos","geometry":{},"properties":{"by":null,"why":"` + remarks + `"}}`:              false,
			`{"id":"tent","geometry":null,"properties":{"why":"` + remarks + `"}}`:                                false,
		} {
			if MayRemoveAReport([]byte(body)) != want {
				t.Errorf("%.200s, of %d bytes, should give %v", body, len(body), want)
			}
		}
	}
}
