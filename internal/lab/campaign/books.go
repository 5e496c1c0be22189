package campaign

import (
	"math/rand/v2"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// drawBooks makes most loads text. It sets a book early, and others just before events, so that faults meet them on their way.
func drawBooks(t *Trial) {
	s := t.Scenario
	random := rand.New(rand.NewPCG(s.Seed, withBooks))
	for i := range s.Load {
		if load := &s.Load[i]; load.Feed == nil && !load.Max && random.IntN(4) > 0 {
			load.Feed, load.PPS, load.LeastBytes, load.MostBytes = &scenario.Feed{Name: scenario.ChatterAndPhotos}, min(3*load.PPS, feedRate), 0, 0
		}
	}
	if len(s.Events) == 0 {
		return
	}
	t.Faults = append(t.Faults, Fault{At: min(3*time.Second, s.Events[len(s.Events)-1].At), Do: SetBook, Book: 1})
	for range 1 + random.IntN(4) {
		lead := time.Duration(random.Int64N(int64(50*time.Millisecond) << random.IntN(7)))
		t.Faults = append(t.Faults, Fault{At: max(s.Events[random.IntN(len(s.Events))].At-lead, 0), Do: SetBook, Book: random.IntN(sim.Books)})
	}
}
