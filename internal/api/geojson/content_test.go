package geojson

import (
	"strings"
	"testing"
)

func TestAReadingThatMayRepeatSaysSoInItsWordsAndFeatures(t *testing.T) {
	const point = `{"type":"Feature","geometry":{"type":"Point","coordinates":[1,2]}}`
	for _, payload := range []string{`"text":"Cross"`, `"base64":"Q3Jvc3M="`, `"json":{"lat":1,"lon":2}`, `"json":` + point} {
		for mark, isMarked := range map[string]bool{"": false, `,"may_repeat":true`: true} {
			c, _ := Read(`{"topic":"t",` + payload + mark + "}")
			if c.Envelope == nil || strings.Contains(c.Describe(""), mayRepeat) != isMarked {
				t.Errorf("%s%s is told as %q", payload, mark, c.Describe(""))
			}
			for _, raw := range c.Features {
				if f, err := Parse(raw); err != nil || strings.Contains(f.Marker().Remarks, mayRepeat) != isMarked {
					t.Errorf("%s%s is drawn as %s: %v", payload, mark, raw, err)
				}
			}
		}
	}
}
