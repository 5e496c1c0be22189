package coded

import "testing"

func TestWhereLinksFadeOnlyAGapInEveryBlockIsAShortfall(t *testing.T) {
	for _, c := range []struct {
		fading  float64
		pattern []uint8
		counts  bool
	}{{1, []uint8{0, 9, 7, 4}, false}, {1, []uint8{3}, true}, {0, []uint8{0, 1}, true}} {
		var g gaps
		for i := range 100 {
			g.add(c.pattern[i%len(c.pattern)], c.fading)
		}
		if got := g.lasting(); c.counts && got < 0.9 || !c.counts && got > 0 {
			t.Errorf("%+v: %.2f of the repairs count", c, got)
		}
	}
}
