package check

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/world"
)

// spell is a time in which no link changes and nothing fails. Speed is judged in each one that is long enough.
type spell struct {
	settled, disturbed time.Duration // the last spell is never disturbed
	inReach            []flow.Edge
	// The judged time, in whole seconds from its start. It may be empty.
	judgedFrom    time.Duration
	judgedSeconds int
	// found is the cut of the best links that the checker can find for the judged time.
	found float64
	// trip is how long a large update has to arrive, beyond the time that the cut needs for it.
	trip time.Duration
}

// findSpells returns those that last over a minute, and the last one.
func (j *judge) findSpells(unrest []world.Unrest) (spells []spell) {
	for _, mishap := range j.boxes.mishaps {
		if began := mishap.at; mishap.at < j.scenario.Duration {
			if mishap.kind == boxUnheard {
				began -= longestSilence // it takes that long to notice
			}
			unrest = append(unrest, world.Unrest{From: began, To: mishap.at})
		}
	}
	slices.SortFunc(unrest, func(a, b world.Unrest) int { return cmp.Compare(a.From, b.From) })
	var settled time.Duration
	for _, u := range unrest {
		if u.From > settled+settleTime {
			spells = append(spells, spell{settled: settled, disturbed: u.From})
		}
		settled = max(settled, u.To)
	}
	return append(spells, spell{settled: settled, disturbed: never})
}

// verdicts is how rate, delay and the backlogs of admission were broken.
type verdicts struct{ slow, late, backlogs breaches }

func (v *verdicts) join(other verdicts) {
	v.slow.join(other.slow)
	v.late.join(other.late)
	v.backlogs.join(other.backlogs)
}

func (v *verdicts) kept() bool { return len(v.slow.first)+len(v.late.first)+len(v.backlogs.first) == 0 }

// speed judges rate and delay in every spell, and returns the backlogs that break admission.
func (j *judge) speed() breaches {
	var all verdicts
	for _, s := range j.mesh.spells {
		in := j.during(s)
		if in.judgedSeconds == 0 {
			continue
		}
		figures, found := in.byTheRightRule()
		if all.join(found); in.judgedSeconds >= windowSeconds {
			j.result.Spells = append(j.result.Spells, figures)
		}
	}
	if len(j.result.Spells) > 0 {
		j.result.Settled = worstOfSpells(j.result.Spells)
		j.result.Promises.Rate, j.result.Promises.Delay = j.report("rate", all.slow), j.report("delay", all.late)
	} else if needed := j.mesh.settled + settleTime + windowSeconds*time.Second; needed > min(j.scenario.Duration, j.end) {
		j.note("rate and delay are not judged: that needs publishing to last until %s", clock(needed))
	}
	return all.backlogs
}

// byTheRightRule judges a spell by the rule for catching up that its load demands, or by the one that it keeps where it may choose.
// A spell that is too short for rate and delay always may.
func (j *judge) byTheRightRule() (Settled, verdicts) {
	j.found = j.mesh.at(j.judgedFrom).bestCut(j.inReach, j.scenario.Radio.MaxLinks)
	until := j.lastCurrent()
	if share := j.loadShare(until); until > 0 && share < leastShare {
		notes, findings := j.result.Notes, j.result.Findings
		figures, found := j.whereTheLoadFits(until)
		if found.kept() || share < mustFit && j.judgedSeconds >= windowSeconds && len(j.mesh.at(j.judgedFrom).cells) == 0 {
			return figures, found
		}
		j.result.Notes, j.result.Findings = notes, findings // that rule's notes go with it
	}
	return j.judgeSpell(verdicts{})
}

// judgeSpell adds to what has been found already.
func (j *judge) judgeSpell(found verdicts) (Settled, verdicts) {
	var figures Settled
	if j.judgedSeconds >= windowSeconds {
		figures = j.settledFigures()
		j.trip = time.Duration(figures.FloorS*float64(time.Second)) + markTime
		j.rate(&figures, &found.slow)
		j.delay(&figures, &found.late)
	}
	figures.BacklogS = j.checkBacklog(&found.backlogs)
	return figures, found
}

// during is the run as it stood at a spell's end, so that no later branch takes back what was delivered in it.
func (j *judge) during(s spell) *judge {
	in := *j
	in.spell, in.readers, in.latest = s, slices.Clone(j.readers), nil
	for node, r := range j.readers {
		in.readers[node] = r.upTo(s.disturbed)
		in.readers[node].freezes = j.freezesOf(node)
	}
	for _, r := range j.latest {
		then := &latestReader{r.upTo(s.disturbed), r.node, r.joined, r.placed}
		then.line, in.latest = in.readers[r.node].line, append(in.latest, then)
	}
	in.findJudgedTime()
	return &in
}

// freezesOf returns the times for which a node's reader was frozen. They disturb no other node, so they end no spell.
func (j *judge) freezesOf(node int) (freezes []world.Unrest) {
	for i, fault := range j.run.Faults {
		thaws := func(f record.Fault) bool { return f.Kind == record.Thawed && f.Node == node }
		if fault.Kind != record.Frozen || fault.Node != node {
			continue
		}
		if thaw := slices.IndexFunc(j.run.Faults[i:], thaws); thaw >= 0 {
			freezes = append(freezes, world.Unrest{From: fault.At, To: j.run.Faults[i+thaw].At})
		}
	}
	return freezes
}

// frozenIn reports whether the reader was frozen, or still settling after that, at some time between the two.
func (r reader) frozenIn(from, to time.Duration) bool {
	return slices.ContainsFunc(r.freezes, func(f world.Unrest) bool { return f.From < to && from < f.To+settleTime })
}

// upTo is the reader as it was before the first notice that came from that time on.
func (r reader) upTo(at time.Duration) reader {
	next := slices.IndexFunc(r.notices, func(notice record.Notice) bool { return notice.At >= at })
	if next < 0 {
		return r
	}
	then := reader{notices: r.notices[:next], spans: r.spans}
	if later := slices.IndexFunc(r.spans, func(span record.Span) bool { return span.Began >= at }); later >= 0 {
		then.spans = r.spans[:later]
	}
	if next < len(r.earlier) {
		then.line, then.length = r.earlier[next].line, r.earlier[next].length
	}
	return then
}

// findJudgedTime also finds the tablets that are catching up in it.
func (j *judge) findJudgedTime() {
	j.judgedFrom = j.settled + settleTime
	// It then has what a post with the longest backlog that is not excused would have.
	if from := j.postRefilled() + settleTime - catchUpTime; from > j.judgedFrom {
		j.note("rate and delay are judged only from %v, as the post had a long backlog to fetch first", from)
		j.judgedFrom = from
	}
	stop := min(j.scenario.Duration, j.end, j.disturbed)
	for at := j.judgedFrom; at+time.Second <= stop; at += time.Second {
		if why := j.mesh.whyNotAccepting(at); why != "" {
			j.note("rate and delay are not judged from %v: %s", at, why)
			break
		}
		if m := j.mesh.at(at); m.reachesOnlyObservers() {
			j.note("rate and delay are not judged from %v: the post reaches only observers", at)
			break
		}
		j.judgedSeconds++
	}
	if j.judgedSeconds > 0 {
		j.findCatchingUp()
	}
}

// judgedAt is the time that many seconds into the judged time.
func (s *spell) judgedAt(second int) time.Duration {
	return s.judgedFrom + time.Duration(second)*time.Second
}

// worstOfSpells is the spell with the lowest share, with the longest delay and backlog of any.
func worstOfSpells(spells []Settled) *Settled {
	worst := slices.MinFunc(spells, func(a, b Settled) int { return cmp.Compare(a.Share, b.Share) })
	for _, s := range spells {
		if s.P99S > worst.P99S {
			worst.P99S, worst.P50S, worst.SlowestTablet = s.P99S, s.P50S, s.SlowestTablet
		}
		worst.BacklogS, worst.AcceptShare = max(worst.BacklogS, s.BacklogS), min(worst.AcceptShare, s.AcceptShare)
	}
	return &worst
}
