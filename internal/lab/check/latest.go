package check

import (
	"iter"
	"slices"
	"time"

	"tidecast/internal/lab/record"
)

// A reader from the latest wants only what is new, so it may start at any number. From there it is held to the
// same promises as its node's other reader.

// latestReader is the last one that a node had, if it is still open at the end.
type latestReader struct {
	reader
	node   int
	joined time.Duration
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
		default:
			if len(r.spans)+len(r.notices) == 0 { // it has a place, which no record shows, among what had been offered
				_, offered := j.offeredBetween(0, notice.At)
				r.length = uint64(offered)
			}
			j.checkNotice(node, notice, r.length)
			r.notices, r.length = append(r.notices, notice), notice.After
		}
	}, func(span record.Span) {
		if len(r.spans) > 0 && span.First != r.length+1 {
			j.misread.add("%v's reader from the latest got number %d after %d, at %v", oneNode(node), span.First, r.length, span.Began)
		}
		r.spans = append(r.spans, span)
		for _, r.length = range span.Steps() {
		}
	})
	return open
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
		// One that has yet to start may take anything for old that came before the site was calm.
		calm := max(r.joined, j.mesh.settled) + patience
		isNew := func(u *update) bool { return u != nil && len(u.answers) > 0 && u.answers[0].Sent > calm }
		if len(r.spans) > 0 || slices.ContainsFunc(whole.line.updates[:whole.length], isNew) {
			found.add("%v's reader from the latest ends at number %d, and its other reader at %d", oneNode(r.node), r.length, whole.length)
		}
	}
}
