package packet

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func TestASkipReachesBackToTheLastUrgentUpdateOrTheTermsStart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		body := func(*rand.Rand) []byte { return noise(random, random.IntN(200)) }
		orders := series(1, 10, body)
		for i := range orders {
			orders[i].Urgent, orders[i].Recovered = true, i%3 == 0
		}
		var want uint64
		for n, raw := range interleave(NewPacker(64, testTerm), 1000, 0, false, func() int { return min(random.IntN(8), 1) }, orders, series(2, 60, body)).packets {
			p, _ := Parse(raw)
			if p.Skip != want {
				t.Fatalf("packet %d has the skip %d, not %d", n, p.Skip, want)
			}
			if want++; p.EndsUrgent() {
				want = 0
			}
		}
	})
}

func TestASkipThatIsTooLongForItsFieldIsShortened(t *testing.T) {
	packer := NewPacker(Capacity, testTerm)
	packer.Start(0, 0)
	packer.Start(1<<23+5, 0)
	if p, err := Parse(packer.Append(nil)); err != nil || p.Skip != longestSkip || p.Page {
		t.Errorf("%+v, %v", p, err)
	}
}
