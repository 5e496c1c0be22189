package check

import (
	"slices"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// settledFigures has those that belong to no promise.
func (j *judge) settledFigures() Settled {
	from, to := j.judgedFrom, j.judgedAt(j.judgedSeconds)
	figures := Settled{FromS: from.Seconds(), ToS: to.Seconds(), FloorS: j.floorAt(from)}
	for second := range j.judgedSeconds {
		figures.Unattached = max(figures.Unattached, j.mesh.at(j.judgedAt(second)).unattached)
	}
	for _, r := range j.readers {
		if r.current > 0 {
			figures.CatchingUp++
		}
	}
	// A link made or let go is one change, however many boxes recorded it.
	held, changes := map[[2]int]bool{}, 0
	for _, hold := range j.run.Holds {
		pair := [2]int{hold.A, hold.B}
		if held[pair] != hold.Up && from <= hold.At && hold.At < to {
			changes++
		}
		held[pair] = hold.Up
	}
	figures.LinkChanges = up(float64(changes) / float64(j.scenario.Nodes) / (to - from).Minutes())
	return figures
}

func (j *judge) floorAt(at time.Duration) float64 {
	return down(j.mesh.lastServing(at).floor())
}

func (j *judge) wholeRunFigures() {
	whole := &j.result.Whole
	whole.EndS, whole.FloorS = j.end.Seconds(), j.floorAt(j.scenario.Duration)
	for _, answer := range j.run.Answers {
		if answer.Verdict == record.Refused {
			whole.Refused++
		} else if answer.Verdict != record.Acknowledged {
			whole.Unknown++
		}
	}
	for _, content := range j.run.Contents {
		if content.Recovered {
			whole.Recovered++
		}
	}
	var waits []time.Duration
	for _, u := range j.stream.accepted {
		waits = append(waits, u.ack.At-u.Offered)
	}
	whole.WaitP99S, whole.WaitMaxS = p99AndMax(waits)

	// A post that reaches nobody at the end must not leave nobody to measure, which would read as no delay.
	last, serving := j.mesh.at(j.end+time.Second), j.mesh.lastServing(j.end+time.Second)
	measured := serving.tablet
	if serving.tablets == 0 {
		measured = func(node int) bool { return node != last.post }
	}
	unaccepted := 0
	if len(j.stream.accepted) == 0 && j.anyOffered() {
		unaccepted, whole.WaitP99S, whole.WaitMaxS = 1, Never, Never
	}
	all := j.delaysOf(j.takenBetween(0, never), unaccepted, j.curves(measured), nil)
	whole.P99S, whole.MaxS = worstOf(all)
	moments := slices.Compact(slices.Clone(j.mesh.moments))
	whole.SteadyP99S, whole.SteadyMaxS = worstOf(slices.DeleteFunc(all, func(d delays) bool {
		return slices.ContainsFunc(moments, func(m *moment) bool { return !m.running[d.tablet] || m.tablets > 0 && !m.connected[d.tablet] })
	}))
	j.airFigures()
	j.returnFigures()
}

// airFigures counts a delivery as a packet's worth of updates, or one update if that is more, at a tablet.
func (j *judge) airFigures() {
	var frames, deliveries, data, wasted float64
	for _, row := range j.run.Traffic {
		frames += float64(row.Frames)
	}
	for node, r := range j.readers {
		if node != j.mesh.moments[0].post {
			deliveries += max(float64(r.length), packets(r.line.bytes[r.length]))
		}
	}
	for _, beat := range j.run.Beats {
		data, wasted = data+float64(beat.DataFrames), wasted+float64(beat.Wasted)
	}
	if deliveries > 0 {
		j.result.FramesPerDelivery = new(up(frames / deliveries))
	}
	if data > 0 {
		j.result.WastedDataShare = new(up(wasted / data))
	}
}

func (j *judge) returnFigures() {
	seconds := j.result.Timeline.Seconds
	add := func(at time.Duration, event string) {
		first := int((at + time.Second - 1) / time.Second)
		until := func(done func(Second) bool) (wait float64, connected int) {
			for second := first; second < len(seconds); second++ {
				if seconds[second].Connected > 0 && done(seconds[second]) {
					return up(float64(second) - at.Seconds()), seconds[second].Connected
				}
			}
			return Never, seconds[len(seconds)-1].Connected
		}
		if list := j.result.Returns; at <= j.end && (len(list) == 0 || list[len(list)-1].AtS != at.Seconds()) {
			attached, connected := until(func(s Second) bool { return s.Unattached == 0 })
			current, _ := until(func(s Second) bool { return s.Unattached == 0 && s.WorstLagS < delayLimit.Seconds() })
			j.result.Returns = append(list, Return{at.Seconds(), event, attached, current, len(j.readers) - 1 - connected})
		}
	}
	add(0, "start")
	for _, event := range j.scenario.Events {
		if event.Do == scenario.Heal || event.Do == scenario.Restart || event.Do == scenario.Resume {
			add(event.At, string(event.Do))
		}
	}
}
