package campaign

import (
	"math/rand/v2"
	"time"

	"tidecast/internal/lab/scenario"
)

// drawFiles begins each just before an event, so that faults meet them on their way.
func drawFiles(s *scenario.Scenario) {
	d := &drawing{Rand: rand.New(s.Random(scenario.ForFiles))}
	for range 1 + d.IntN(4) {
		at := d.between(0, s.Duration)
		if len(s.Events) > 0 && !d.oneIn(4) {
			at = min(max(pick(d, s.Events...).At+d.between(-2*time.Second, time.Second), 0), s.Duration-time.Second)
		}
		s.Files = append(s.Files, scenario.File{At: at, Name: pick(d, "map", "plan"), Bytes: pick(d, 100, 32<<10, 70_000, 300_000)})
	}
}
