package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

const (
	// feltFrom leaves out the site's cold start.
	feltFrom = 30 * time.Second
	// levelWithin is how near the stream a tablet that returns must be to have caught up.
	levelWithin = 2 * time.Second
	neverAway   = time.Duration(-1)
)

// Felt is what users felt over the whole run, faults included. No promise is owed on it.
type Felt struct {
	// Staleness is the age, from its first offer, of the oldest update that a tablet lacks. Each figure is that of
	// the worst tablet that was never away.
	StaleMedianS float64 `json:"stale_median_s"`
	StaleP95S    float64 `json:"stale_p95_s"`
	StaleWorstS  float64 `json:"stale_worst_s"`
	// PauseS is the longest time in which updates waited and the post accepted none.
	PauseS float64 `json:"pause_s"`
	// CatchUpS is the longest that a tablet took, from its last return, to be within 2 s of the stream.
	CatchUpS float64 `json:"catch_up_s"`
}

// felt is nil if no tablet was there throughout, or if the load was never paced after the start.
func (j *judge) felt() *Felt {
	rows := j.run.Accepted
	if len(rows) == 0 {
		return nil
	}
	until, back := j.pacedUntil(), j.lastReturns()
	someUnaccepted := slices.ContainsFunc(j.run.Updates, func(u record.Update) bool { return u.Offered > rows[len(rows)-1].Offered })
	ages, level := make([][]time.Duration, len(back)), slices.Repeat([]time.Duration{never}, len(back))
	for _, sample := range j.run.Prefixes {
		node, stayed := sample.Node, back[sample.Node] == neverAway
		if node == 0 || slices.Contains(j.scenario.Observers, node) || stayed && (sample.At < feltFrom || sample.At > until) || sample.At <= back[node] || level[node] != never {
			continue
		}
		lacks := rows[sort.Search(len(rows)-1, func(i int) bool { return rows[i].Seq > sample.Seq })]
		switch hasAll := lacks.Seq <= sample.Seq; {
		case stayed && hasAll && !someUnaccepted:
			ages[node] = append(ages[node], 0)
		case stayed:
			ages[node] = append(ages[node], max(0, sample.At-lacks.Offered))
		case hasAll || lacks.At > sample.At-levelWithin:
			level[node] = sample.At
		}
	}
	if ages = slices.DeleteFunc(ages, func(ofOne []time.Duration) bool { return ofOne == nil }); len(ages) == 0 {
		return nil
	}
	felt := &Felt{PauseS: up(longestPause(rows, j.run.Updates, until).Seconds())}
	for _, ofOne := range ages {
		slices.Sort(ofOne)
		at := func(share float64) float64 { return up(ofOne[int(share*float64(len(ofOne)-1))].Seconds()) }
		felt.StaleMedianS, felt.StaleP95S, felt.StaleWorstS = max(felt.StaleMedianS, at(0.5)), max(felt.StaleP95S, at(0.95)), max(felt.StaleWorstS, at(1))
	}
	for node, at := range back {
		if node != 0 && !slices.Contains(j.scenario.Observers, node) && at != neverAway && at <= j.end {
			felt.CatchUpS = max(felt.CatchUpS, up((level[node] - at).Seconds()))
		}
	}
	return felt
}

// pacedUntil is when the load ends or first goes flat out, after which an update has no first offer of its own.
func (j *judge) pacedUntil() time.Duration {
	if i := slices.IndexFunc(j.scenario.Load, func(load scenario.Load) bool { return load.Max }); i >= 0 {
		return min(j.scenario.Load[i].At, j.scenario.Duration)
	}
	return j.scenario.Duration
}

// lastReturns is when each node that was ever off, paused, cut off or sick last came back. A spare never does.
func (j *judge) lastReturns() []time.Duration {
	back := slices.Repeat([]time.Duration{neverAway}, j.scenario.Nodes)
	set := func(at time.Duration, nodes ...int) {
		for _, node := range nodes {
			back[node] = at
		}
	}
	set(never, j.scenario.Spares...)
	var cutOff []int
	for _, event := range j.scenario.Events {
		switch event.Do {
		case scenario.Crash, scenario.PowerLoss, scenario.Pause:
			set(never, event.Nodes...)
		case scenario.Restart, scenario.Resume:
			set(event.At, event.Nodes...)
		case scenario.Partition, scenario.Heal:
			set(event.At, cutOff...)
			cutOff = event.Nodes
			set(never, cutOff...)
		default:
			if event.Spare != nil {
				set(never, *event.Spare)
			}
		}
	}
	for _, fault := range j.run.Faults {
		if fault.Kind == record.Well {
			back[fault.Node] = max(back[fault.Node], fault.At)
		}
	}
	return back
}

// longestPause also counts one that has not ended by until.
func longestPause(rows []record.Accepted, offers []record.Update, until time.Duration) (longest time.Duration) {
	rows = slices.SortedStableFunc(slices.Values(rows), func(a, b record.Accepted) int { return cmp.Compare(a.At, b.At) })
	unaccepted := record.Accepted{Offered: until, At: until}
	for _, offer := range offers {
		if offer.Offered > rows[len(rows)-1].Offered {
			unaccepted.Offered = min(unaccepted.Offered, offer.Offered)
		}
	}
	rows = append(rows, unaccepted)
	for i, row := range rows[1:] {
		if feltFrom <= row.At {
			longest = max(longest, min(row.At, until)-max(row.Offered, rows[i].At))
		}
	}
	return longest
}
