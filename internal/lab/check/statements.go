package check

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/lab/record"
)

// checkStatements lets a term have no more statements than the reports sent by then give cause for. Readers get them empty, so they can only be counted.
func (j *judge) checkStatements(found *breaches) {
	causes := statementCauses{judge: j, runs: map[int][]*report{}, raised: map[runsValue]int{}}
	stated := map[record.Term]int{}
	for _, seq := range slices.Sorted(maps.Keys(j.stream.claims)) {
		for _, c := range j.stream.claims[seq] {
			if !c.statement {
				continue
			}
			if stated[c.term]++; !causes.reach(stated[c.term], c.at) {
				found.add("number %d is a statement that nobody published: the reports sent by then give cause for %d", seq, stated[c.term]-1)
				return
			}
		}
	}
}

// statementCauses goes through the reports only as far as it must.
type statementCauses struct {
	*judge
	unread []*report
	times  []time.Duration   // from which each cause holds
	runs   map[int][]*report // each node's first report with a subject in each run
	raised map[runsValue]int
}

type runsValue struct {
	subject  string
	runStart time.Duration
}

func (s *statementCauses) reach(count int, by time.Duration) bool {
	if s.unread == nil {
		s.unread = slices.SortedStableFunc(slices.Values(s.stream.reports), func(a, b *report) int { return cmp.Compare(a.Offered, b.Offered) })
	}
	for ; len(s.times) < count && len(s.unread) > 0; s.unread = s.unread[1:] {
		if r := s.unread[0]; r.sent.Subject != "" {
			s.times = append(s.times, slices.Repeat([]time.Duration{r.Offered}, s.toRaise(r)+s.toName(r))...)
		}
	}
	return count <= len(s.times) && s.times[count-1] <= by
}

// runStart is the last stop before a report, or 0.
func (j *judge) runStart(r *report) (start time.Duration) {
	for _, stop := range j.stopsOf(r.sent.Node) {
		if stop <= r.Offered {
			start = max(start, stop)
		}
	}
	return start
}

// toRaise counts statements of a report's rank. It needs none if it never left. One may follow the run's horizon, unless the run
// had heard news, and a run hears its horizon once in a term. Only the post's answer tells a run that what it heard was news,
// so until then an urgent report may have one after 1 s, 2 s more, 4 s more and so on.
func (s *statementCauses) toRaise(r *report) (count int) {
	value := runsValue{r.sent.Subject, s.runStart(r)}
	if r.replaced || !r.Urgent && s.raised[value] >= len(s.stream.born) {
		return 0
	}
	if r.Urgent {
		count = bits.Len64(uint64(max(min(max(r.delivered, r.told), s.end)-r.Offered, 0) / time.Second))
	}
	if s.heardNewsSince(value.runStart, r) {
		return count
	}
	s.raised[value]++
	return count + 1
}

// toName counts statements of the runs that a report's disk may have forgotten: one in each lane for each.
func (s *statementCauses) toName(r *report) (count int) {
	node := r.sent.Node
	if runs := s.runs[node]; len(runs) == 0 || s.stoppedIn(r, runs[len(runs)-1].Offered, r.Offered) {
		s.runs[node] = append(runs, r)
	}
	if disk, runs := s.mesh.disks[node], s.runs[node]; len(runs) == 1 || max(disk.wiped, disk.corrupted) < runs[0].Offered {
		return 0
	}
	for _, stop := range s.stopsOf(node) {
		if stop <= r.Offered {
			count += 2
		}
	}
	return count
}
