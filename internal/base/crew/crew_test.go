package crew

import "testing"

func TestReportsAreReadAsPeopleAndTheMapSendThem(t *testing.T) {
	sos := Report{Kind: SOS, Text: "<b>water</b>", At: Place{51.5, -0.12, 8}}
	for _, c := range []struct {
		subject, body string
		want          Report
	}{
		{"crews/Boat 7/position", " 51.50, -0.12\n", Report{Kind: Position, At: Place{Lat: 51.5, Lon: -0.12}}},
		{"crews/Boat 7/position", "0,0", Report{Kind: Position}},
		{"crews/Boat 7/position", "NaN,200", Report{Kind: Position}},
		{"crews/Boat 7/depth", "1,5", Report{}},
		{"", string(sos.Encode()), sos},
		{"", string(Report{Kind: Safe}.Encode()), Report{Kind: Safe}},
		{"", `{"type":"Feature","properties":{"kind":"tree"},"geometry":null}`, Report{}},
	} {
		if got, ok := Parse(c.subject, []byte(c.body)); got != c.want || ok != (c.want.Kind != "") {
			t.Errorf("%q on %q gave %+v, %t", c.body, c.subject, got, ok)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("51.5,-0.12"))
	f.Add(Report{Kind: Note, Text: "levee", Photo: "ab", At: Place{1, 2, 3}}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if r, ok := Parse("crews/a/position", body); ok {
			if again, _ := Parse("", r.Encode()); again != r {
				t.Errorf("%+v came back as %+v", r, again)
			}
		}
	})
}
