package check

import (
	"iter"
	"slices"
	"time"

	"tidecast/internal/lab/record"
)

// A reader from the latest wants only what is new, so it may start at any number. From there it is held to the
// same promises as its node's other reader.

// linkTime is how long after the last fault a node has to be in touch with the post.
const linkTime = 15 * time.Second

// latestReader is the last one that a node had, if it is still open at the end.
type latestReader struct {
	reader
	node   int
	joined time.Duration
	placed bool
}

func (j *judge) readLatestReaders() {
	readers := make([]reader, j.scenario.Nodes)
	for _, span := range j.run.Spans {
		if span.Latest {
			readers[span.Node].spans = append(readers[span.Node].spans, span)
		}
	}
	for _, notice := range j.run.Notices {
		if notice.Latest {
			readers[notice.Node].notices = append(readers[notice.Node].notices, notice)
		}
	}
	for node, r := range readers {
		if open := j.followLatest(node, r); open != nil {
			j.latest = append(j.latest, open)
			j.checkLatestBranch(open)
		}
	}
}

func (j *judge) followLatest(node int, all reader) (open *latestReader) {
	r, line := &latestReader{}, j.readers[node].line
	all.replay(func(notice record.Notice) {
		switch notice.Kind {
		case record.Joined:
			r = &latestReader{node: node, joined: notice.At, reader: reader{line: line}}
			open = r
		case record.Left:
			open = nil
		case record.Placed:
			r.length, r.placed = notice.After, true
			j.checkPlace(r, notice)
		case record.Skipped:
			r.notices, r.length = append(r.notices, notice), notice.After
		default:
			if !r.placed { // older records do not show its place, which is among what had been offered
				_, offered := j.offeredBetween(0, notice.At)
				r.length = uint64(offered)
			}
			j.checkNotice(node, notice, r.length)
			r.notices, r.length, r.placed = append(r.notices, notice), notice.After, true
		}
	}, func(span record.Span) {
		if r.placed && span.First != r.length+1 {
			j.misread.add("%v's reader from the latest got number %d after %d, at %v", oneNode(node), span.First, r.length, span.Began)
		}
		r.spans, r.placed = append(r.spans, span), true
		for _, r.length = range span.Steps() {
		}
	})
	return open
}

// checkPlace finds a reader that was placed beyond an update which was new. A node that is out of touch cannot know
// what is, so it has until the links of a calm site are up.
func (j *judge) checkPlace(r *latestReader, place record.Notice) {
	inTouch := max(r.joined, j.mesh.settled+linkTime)
	claims := j.stream.claims[place.After]
	if len(claims) > 0 && !slices.ContainsFunc(claims, func(c claim) bool { return !c.update.sentAfter(inTouch + j.slack) }) {
		j.misread.add("%v's reader from the latest joined at %v, and was placed beyond number %d, which came later", oneNode(r.node), r.joined, place.After)
	}
}

func (u *update) sentAfter(at time.Duration) bool {
	return u != nil && len(u.answers) > 0 && u.answers[0].Sent > at
}

// checkLatestBranch finds a reader that still holds updates of another history than its node's other reader.
func (j *judge) checkLatestBranch(r *latestReader) {
	var held []stretch
	r.replay(func(notice record.Notice) {
		held = slices.DeleteFunc(held, func(s stretch) bool { return s.first > notice.After })
		if n := len(held); n > 0 {
			held[n-1].last = min(held[n-1].last, notice.After)
		}
	}, func(span record.Span) {
		s := stretch{term: span.Term, first: span.First}
		for _, s.last = range span.Steps() {
		}
		held = append(held, s)
	})
	for _, s := range held {
		last := min(s.last, j.readers[r.node].length, uint64(len(r.line.updates)))
		if c, known := j.stream.delivery(s.term, last); known && last >= s.first && c.update != r.line.updates[last-1] {
			j.misread.add("%v's reader from the latest holds number %d of another branch, and had no notice", oneNode(r.node), last)
			return
		}
	}
}

// latestCurves yields those of the readers that had joined by then, at the wanted nodes.
func (j *judge) latestCurves(joined time.Duration, wanted func(node int) bool) iter.Seq2[int, curve] {
	return func(yield func(int, curve) bool) {
		for _, r := range j.latest {
			if r.joined <= joined && wanted(r.node) && !yield(r.node, curve{r.line, r.appendSteps(nil)}) {
				return
			}
		}
	}
}

// checkLatestEnds finds the readers that stood still while their node's other reader went on.
func (j *judge) checkLatestEnds(found *breaches) {
	last := j.mesh.at(j.end + time.Second)
	for _, r := range j.latest {
		whole := j.readers[r.node]
		if !last.running[r.node] || r.length >= whole.length {
			continue
		}
		// One that has no place yet is owed one as soon as its node hears from a working post.
		isNew := func(u *update) bool { return u.sentAfter(max(r.joined, j.mesh.settled)) }
		if r.placed || slices.ContainsFunc(whole.line.updates[:whole.length], isNew) {
			found.add("%v's reader from the latest ends at number %d, and its other reader at %d", oneNode(r.node), r.length, whole.length)
		}
	}
}
