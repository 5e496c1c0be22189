package picture

import (
	"testing"

	"tidecast"
)

func FuzzPlainText(f *testing.F) {
	f.Add("gauges/weir", "Weir level 0.88 m")
	f.Add("files/plan.pdf", "")
	f.Add("seen/x/y", "[")
	f.Add("", `<?xml version="1.0" encoding="latin1"?><a b="c">d</a>`)
	f.Add("", `[{"a":1}]`)
	f.Fuzz(func(t *testing.T, subject, text string) {
		p := New()
		p.Early(Read(tidecast.Update{Cursor: tidecast.Cursor{Seq: 1}, Label: tidecast.Label{Subject: subject}, Body: []byte(text)}))
		if all := p.Plain(); len(all) > 1 {
			t.Errorf("one update gave %d messages", len(all))
		}
	})
}
