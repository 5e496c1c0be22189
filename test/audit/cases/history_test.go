package cases

import (
	"math"
	"testing"
)

func TestALumpNeitherHidesAGainNorMakesOne(t *testing.T) {
	const accepted, lump = 275, 1000
	for _, gain := range []float64{-10, 0, 22} {
		var leads trend
		for at := 70.0; at < 130; at += 0.25 {
			leads.add(at, math.Floor((accepted+gain)*at/lump)*lump-accepted*at-52000)
		}
		if got := leads.slope(); math.Abs(got-gain) >= 1 {
			t.Errorf("a gain of %v was taken for %.1f", gain, got)
		}
	}
}
