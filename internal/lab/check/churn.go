package check

import (
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// churn has figures but no verdict, since nothing settles while it lasts.
func (j *judge) churn() (worst *Churn) {
	p99 := 0.0
	for _, event := range j.scenario.Events {
		from := event.At + churnWarmUp
		seconds := int((min(event.At+event.For, j.scenario.Duration, j.end) - from) / time.Second)
		if event.Do != scenario.Churn || seconds < 1 {
			continue
		}
		w, stayed := j.window(from, seconds), j.presentThrough(from, seconds)
		if w.due == 0 || !slices.Contains(stayed, true) {
			continue
		}
		present := func(node int) bool { return stayed[node] }
		for node, c := range j.curves(present) {
			w.enter(node, packets(c.bytesAt(w.to)-c.bytesAt(from)), w.due)
		}
		slowest, _ := worstOf(j.delaysOf(j.takenBetween(from, w.to), 0, j.curves(present), nil))
		p99 = max(p99, slowest)
		if worst == nil || w.share < worst.Share {
			worst = &Churn{
				MeanCutPPS: down(w.cut), WorstPPS: down(w.got / float64(seconds)), Share: down(w.share),
				MeanBoundPPS: down(w.bound), FromS: from.Seconds(), ToS: w.to.Seconds(), WorstTablet: w.tablet,
			}
		}
		worst.P99S = p99
	}
	return worst
}

// presentThrough marks the tablets that ran for all of some seconds and were connected for most.
func (j *judge) presentThrough(from time.Duration, seconds int) []bool {
	present := make([]bool, len(j.readers))
	moments := j.mesh.moments[j.mesh.second(from):][:seconds]
	for node := range present {
		connected := 0
		for _, m := range moments {
			if !m.running[node] {
				connected = 0
				break
			}
			if m.timed(node) {
				connected++
			}
		}
		present[node] = 2*connected > seconds
	}
	return present
}
