package cot

import (
	"strings"
	"testing"
)

func TestAnUnconfirmedMarkerSaysSoInItsName(t *testing.T) {
	for detail, name := range map[string]string{
		``: "boat", `<detail/>`: "boat", `<detail><remarks>here</remarks></detail>`: "boat",
		`<!--<detail><contact callsign="decoy"/>--><detail><x><contact/></x></detail>`: "boat",
		`<detail><contact endpoint="*:-1:stcp" callsign="A &amp; B"/></detail>`:        "A & B",
		`<detail><contact callsign='Ann'></contact><remarks>here</remarks></detail>`:   "Ann",
	} {
		e, err := Parse([]byte(`<event uid="boat" type="a-f-G" stale="2100-01-01T00:00:00Z"><point lat="1" lon="2"/>` + detail + `</event>`))
		if err != nil {
			t.Fatal(err)
		}
		text := string(Unconfirmed(e))
		got, err := Parse([]byte(text))
		if err != nil || got.Callsign != "NOT CONFIRMED: "+name || got.Remarks != e.Remarks || got.device != e.device || strings.Count(text, "</detail>") != 1 {
			t.Errorf("%s became %s: %v", detail, text, err)
		}
	}
}
