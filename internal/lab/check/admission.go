package check

import (
	"slices"
	"time"

	"tidecast/internal/lab/record"
)

// admission: every offer gets an answer that turns out true, the post does accept when it can, and
// it takes in no more than the mesh is carrying.
func (j *judge) admission(backlogs breaches) (found breaches) {
	for _, u := range j.stream.updates {
		j.checkAnswers(u, &found)
	}
	if from, idle := j.couldAccept(); idle && len(j.stream.accepted) == 0 {
		found.add("the post could accept for %s from %v, and accepted nothing", clock(patience), from)
	}
	j.checkTakeovers(&found)
	found.join(backlogs)
	return found
}

func (j *judge) checkAnswers(u *update, found *breaches) {
	if len(u.answers) == 0 {
		if !j.boxes.died && len(j.result.Problems) == 0 {
			found.add("update %d was sent, and no answer is recorded", u.ID)
		}
		return
	}
	for _, answer := range u.answers {
		switch answer.Verdict {
		case record.Acknowledged, record.Unknown, record.Refused:
		default:
			if answer.At-max(answer.Sent, j.mesh.settled) > patience && j.mesh.at(answer.At).running[answer.Post] {
				found.add("update %d was sent at %v and never answered", u.ID, answer.Sent)
			}
		}
	}
	// Offers that died with the publisher's box have no row, and any of them may have been taken.
	if u.delivered == never || j.boxes.died {
		return
	}
	last := u.answers[len(u.answers)-1]
	inTime := func(a record.Answer) bool { return a.Verdict != record.Refused && a.Sent <= u.delivered+j.slack }
	overlaps := func(a record.Answer) bool { return a.Verdict != record.Refused && a.At > last.Sent }
	// A post on a new branch cannot know what the stranded one took in.
	forgivable := j.mayHaveBranched(last.At)
	if !slices.ContainsFunc(u.answers, inTime) || last.Verdict == record.Refused && !forgivable && !slices.ContainsFunc(u.answers, overlaps) {
		found.add("update %d was refused, and yet delivered at %v", u.ID, u.delivered)
	}
}

// couldAccept finds the first 30 s in which the post may accept and has something to.
func (j *judge) couldAccept() (from time.Duration, found bool) {
	for at := time.Duration(0); at <= min(j.scenario.Duration, j.end); at += time.Second {
		load := j.offered(0, at+time.Second)
		if j.mesh.whyNotAccepting(at) != "" || load.updates == 0 && load.flatOut == 0 {
			from = at + time.Second
		} else if at-from >= patience {
			return from, true
		}
	}
	return 0, false
}

// checkBacklog looks just before each delivery and each freeze, where a backlog peaks. It returns the longest, in seconds of the cut.
func (j *judge) checkBacklog(found *breaches) float64 {
	cuts := make([]float64, j.judgedSeconds+1)
	for second := range cuts {
		start := max(0, min(second, j.judgedSeconds-windowSeconds))
		cuts[second], _ = j.mesh.mean(j.judgedAt(start), min(windowSeconds, j.judgedSeconds))
		cuts[second] = j.cutInUse(cuts[second], j.judgedAt(start), j.judgedAt(start+min(windowSeconds, j.judgedSeconds)))
	}
	to, most := j.judgedAt(j.judgedSeconds), 0.0
	for node, c := range j.curves(j.mesh.at(j.judgedFrom).timed) {
		from := max(j.judgedFrom, j.readers[node].current)
		var worst float64
		var worstAt, last time.Duration
		have, unreachable := int64(0), j.outOfReach(c.line)
		look := func(at time.Duration) {
			if at > from && !j.readers[node].frozenIn(at, at) {
				seconds := packets(j.stream.acceptedBy(at)-unreachable-have) / cuts[(at-j.judgedFrom)/time.Second]
				if seconds > worst {
					worst, worstAt = seconds, at
				}
			}
		}
		for _, s := range append(c.steps, step{at: to}) {
			at := min(s.at, to)
			for _, freeze := range j.readers[node].freezes {
				if last <= freeze.From && freeze.From < at {
					look(freeze.From)
				}
			}
			look(at)
			if last, have = at, c.line.bytes[s.seq]; s.at >= to {
				break
			}
		}
		if most = max(most, worst); worst >= delayLimit.Seconds() {
			found.add("%v lacked %.1f s of the cut in accepted updates at %v", oneNode(node), worst, worstAt)
		}
	}
	return up(most)
}

// outOfReach is the bytes that were accepted before the last judged time, and that no node in reach could bring to a line.
func (j *judge) outOfReach(l *line) (bytes int64) {
	for _, u := range j.elsewhere {
		if j.disturbed == never && u.ack.At < j.judgedFrom && l.seqOf[u.index] == 0 {
			bytes += u.size()
		}
	}
	return bytes
}
