package check

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// prefix: each reader gets consecutive numbers with the published bytes, each update once, and every
// reader gets the same under each number.
func (j *judge) prefix() breaches {
	found := j.misread
	for _, seq := range slices.Sorted(maps.Keys(j.stream.claims)) {
		j.checkNumber(seq, &found)
	}
	for _, u := range j.stream.updates {
		if j.run.Boxes[0].SeesDisks && u.delivered < u.third {
			found.add("update %d was delivered at %v, before three disks had held it", u.ID, u.delivered)
		}
		for _, answer := range u.answers {
			if answer.Verdict == record.Acknowledged && answer.Seq != u.ack.Seq && !j.mayFork(claim{term: u.ack.Term, at: u.ack.At}, claim{term: answer.Term, at: answer.At}) {
				found.add("update %d was accepted twice, as numbers %d and %d", u.ID, u.ack.Seq, answer.Seq)
			}
		}
	}
	j.checkForcedTerms(&found)
	j.checkSamples(&found)
	return found
}

func (j *judge) checkNumber(seq uint64, found *breaches) {
	claims := j.stream.claims[seq]
	for i, c := range claims {
		differs := func(other claim) bool {
			return other.update != c.update && !j.mayFork(c, other)
		}
		switch {
		case seq == 0:
			found.add("an update was given the number 0")
		case c.update == nil:
			found.add("number %d was delivered with bytes that nobody published", seq)
		case slices.ContainsFunc(claims[:i], differs):
			found.add("number %d holds both update %d and another, with no branch to allow it", seq, c.update.ID)
		case c.Again && c.isTry(): // the fold of the state judges it
		case c.Again && !j.mayHaveBranched(c.at):
			found.add("number %d gives update %d again, with no branch to allow it", seq, c.update.ID)
		case c.Recovered && !j.isFromALostTail(c) && !j.mayHaveBranched(j.stream.branchedBy(c)):
			found.add("number %d is marked as recovered, with no branch to recover it from", seq)
		}
	}
}

// branchedBy is when the branch of a recovered update must have existed. That can be after both terms began, since a forced term
// accepts what its parent had left unaccepted, and those updates keep the parent's term.
func (s *stream) branchedBy(c claim) time.Duration {
	born, shown := max(s.born[c.term], s.born[c.origin.term]), never
	for _, origin := range s.claims[c.origin.seq] {
		if origin.term == c.origin.term && origin.update == c.update {
			shown = min(shown, origin.at)
		}
	}
	if shown >= c.at {
		return born
	}
	return max(born, shown)
}

// sampleSlack is how late a loaded box may take a sample.
const sampleSlack = 2 * time.Second

// checkSamples holds prefixes.csv against the deliveries, for readers whose cursor never moved otherwise.
func (j *judge) checkSamples(found *breaches) {
	samples := make([][]int32, len(j.readers))
	for i, row := range j.run.Prefixes {
		samples[row.Node] = append(samples[row.Node], int32(i))
	}
	plain := func(node int) bool {
		return !slices.ContainsFunc(j.readers[node].notices, j.movesCursor)
	}
	for node, c := range j.curves(plain) {
		var last uint64
		for _, i := range samples[node] {
			row := j.run.Prefixes[i]
			if row.Seq < last || row.Seq < c.seqAt(row.At-sampleSlack) || !j.boxes.died && row.Seq > c.seqAt(row.At+sampleSlack) {
				found.add("%v's prefix is %d at %v, when its reader had %d", oneNode(node), row.Seq, row.At, c.seqAt(row.At))
				break
			}
			last = row.Seq
		}
	}
}

// isFromALostTail needs a post that has been replaced or damaged, or could not read its disk. Any other has its whole tail, and goes on from it.
func (j *judge) isFromALostTail(c claim) bool {
	born := j.stream.born[c.term]
	return c.fromTail && (j.mesh.postDamaged <= born+j.slack || j.startedBlind(born))
}

// startedBlind reports that the first post started while its reads failed, and that the term which was born at that time was its next.
func (j *judge) startedBlind(born time.Duration) bool {
	return slices.ContainsFunc(j.scenario.Events, func(e scenario.Event) bool {
		isBlind := false
		for _, f := range j.run.Faults {
			if f.Node == 0 && f.At <= e.At && (f.Kind == record.Unreadable || f.Kind == record.Readable) {
				isBlind = f.Kind == record.Unreadable
			}
		}
		isBetween := func(other time.Duration) bool { return e.At < other && other < born }
		return isBlind && e.Do == scenario.Restart && slices.Contains(e.Nodes, 0) && e.At <= born &&
			!slices.ContainsFunc(slices.Collect(maps.Values(j.stream.born)), isBetween)
	})
}
