package link

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestOnlyLossesThatComeInRunsAreFading(t *testing.T) {
	const loss = 0.2
	for _, run := range []float64{1 / (1 - loss), 9} {
		var d Departures
		random, lost := rand.New(rand.NewPCG(1, 2)), false
		for range 10_000 {
			odds := loss / run / (1 - loss)
			if lost {
				odds = 1 - 1/run
			}
			lost = random.Float64() < odds
			d.loss.count(lost)
		}
		if want := loss * (run - 1/(1-loss)); math.Abs(d.Fading()-want) > 0.05+want/2 {
			t.Errorf("runs of %.2f read as a fading of %.2f, want %.2f", run, d.Fading(), want)
		}
	}
}
