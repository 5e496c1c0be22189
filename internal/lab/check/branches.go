package check

import (
	"slices"
	"sort"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// causes are the times, in order, of the things that may rightly put readers on another history.
type causes []time.Duration

func (c *causes) add(at time.Duration) {
	*c = slices.Insert(*c, c.by(at), at)
}

// by counts those up to a time.
func (c causes) by(at time.Duration) int {
	return sort.Search(len(c), func(i int) bool { return c[i] > at })
}

// mayHaveBranched reports whether the history could have forked by then.
func (j *judge) mayHaveBranched(at time.Duration) bool {
	return j.mesh.causes.by(min(at, never-j.slack)+j.slack) > 0
}

// findCauses goes through the promotions, and the posts that were rolled back.
func (j *judge) findCauses() {
	m := &j.mesh
	for _, fault := range j.run.Faults {
		if fault.Kind == record.Usurped {
			// The second is its revocation, which gives the site back to the true post.
			m.causes.add(fault.At)
			m.causes.add(fault.At)
		}
	}
	post, damaged, promoted := 0, false, never
	for i, event := range j.scenario.Events {
		if i == 0 || event.At > j.scenario.Events[i-1].At {
			post = j.tenures.postAt(event.At - 1)
		}
		atPost := slices.Contains(event.Nodes, post)
		lost := atPost && (event.Do == scenario.Corrupt || event.Disk == scenario.DiskEmpty || event.Disk == scenario.DiskOld)
		damaged = damaged || lost
		switch {
		case event.Do != scenario.Promote:
			// The operator's word stands until the post's term has begun.
			waiting := promoted != never && !j.stream.acceptedOfferedBetween(promoted, event.At)
			if lost && waiting || atPost && event.Disk == scenario.DiskOld && j.someOutOfReach(event.At) {
				m.causes.add(event.At)
			}
		case event.Spare != nil && *event.Spare != post:
			post = *event.Spare
			m.causes.add(event.At)
		case damaged || m.causes.by(event.At) > 0:
			m.causes.add(event.At)
		default:
			promoted = event.At // it changes nothing at the only post, whose log is whole
		}
	}
}

// someOutOfReach reports whether a post that started then could have polled the mesh, and missed a copy.
func (j *judge) someOutOfReach(at time.Duration) bool {
	m := &j.mesh
	return slices.ContainsFunc(m.moments[m.second(at+time.Second-1):m.second(at+settleTime)+1], func(m *moment) bool { return !m.whole() })
}

func (s *stream) acceptedOfferedBetween(from, to time.Duration) bool {
	return slices.ContainsFunc(s.accepted, func(u *update) bool { return u.ack.Sent >= from && u.ack.At < to })
}

// mayFork reports whether two terms may give one number to different updates. Two terms of one post need a cause
// between them, unless there has been a theft: word of that may come at any time, and undo the post's own term.
func (j *judge) mayFork(a, b record.Term) bool {
	one, other := j.stream.opened[a], j.stream.opened[b]
	if one != nil && other != nil && one.Post == other.Post && !j.stolenBy(max(one.At, other.At)) {
		return a != b && j.mesh.causes.by(max(one.At, other.At)+j.slack) > j.mesh.causes.by(min(one.Sent, other.Sent, j.stream.born[a], j.stream.born[b])-j.slack)
	}
	return a != b && j.mayHaveBranched(max(j.stream.born[a], j.stream.born[b]))
}

// checkNotice judges what a reader was told when it had that many updates.
func (j *judge) checkNotice(node int, notice record.Notice, length uint64) {
	switch {
	case !j.mayHaveBranched(notice.At):
		j.misread.add("%v's reader was told of a branch at %v, though nothing could have made one", oneNode(node), notice.At)
	case notice.After > length:
		j.misread.add("a notice moved %v's reader on from number %d to %d", oneNode(node), length, notice.After)
	}
}

func (j *judge) stolenBy(at time.Duration) bool {
	return slices.ContainsFunc(j.run.Faults, func(f record.Fault) bool { return f.Kind == record.Usurped && f.At <= at })
}
