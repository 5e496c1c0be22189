package check

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/lab/record"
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
			found.add("update %d was delivered at %s, before three disks had held it", u.ID, clock(u.delivered))
		}
		for _, answer := range u.answers {
			if answer.Verdict == record.Acknowledged && answer.Seq != u.ack.Seq && !j.mayFork(u.ack.Term, answer.Term) {
				found.add("update %d was accepted twice, as numbers %d and %d", u.ID, u.ack.Seq, answer.Seq)
			}
		}
	}
	j.checkSamples(&found)
	return found
}

func (j *judge) checkNumber(seq uint64, found *breaches) {
	claims := j.stream.claims[seq]
	for i, c := range claims {
		differs := func(other claim) bool { return other.update != c.update && !j.mayFork(c.term, other.term) }
		switch {
		case seq == 0:
			found.add("an update was given the number 0")
		case c.update == nil:
			found.add("number %d was delivered with bytes that nobody published", seq)
		case slices.ContainsFunc(claims[:i], differs):
			found.add("number %d holds both update %d and another, with no branch to allow it", seq, c.update.ID)
		case c.recovered && j.stream.born[c.term]+j.slack < j.recoverableFrom(c):
			found.add("number %d is marked as recovered, with no branch to recover it from", seq)
		}
	}
}

// recoverableFrom is the first time at which a term may have to publish that update again. One that no other
// term acknowledged needs no branch: a tablet may have had it when the post lost it.
func (j *judge) recoverableFrom(c claim) time.Duration {
	if c.update.ack == nil || c.update.ack.Term == c.term {
		return min(j.mesh.branchFrom, j.mesh.tailFrom)
	}
	return j.mesh.branchFrom
}

// mayFork reports whether two terms may give one number to different updates.
func (j *judge) mayFork(a, b record.Term) bool {
	return a != b && max(j.stream.born[a], j.stream.born[b])+j.slack >= j.mesh.branchFrom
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
		return !slices.ContainsFunc(j.readers[node].notices, movesCursor)
	}
	for node, c := range j.curves(plain) {
		var last uint64
		for _, i := range samples[node] {
			row := j.run.Prefixes[i]
			if row.Seq < last || row.Seq < c.seqAt(row.At-sampleSlack) || !j.boxes.died && row.Seq > c.seqAt(row.At+sampleSlack) {
				found.add("node %d's prefix is %d at %s, when its reader had %d", node, row.Seq, clock(row.At), c.seqAt(row.At))
				break
			}
			last = row.Seq
		}
	}
}
