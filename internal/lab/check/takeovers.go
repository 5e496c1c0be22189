package check

import (
	"slices"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// The checker does not know who is on the panel. So it asks for a takeover, or for none, only where that holds whoever is.

// silenceTime is the least that a post must be unheard before a spare takes over, and the time in which that follows.
const silenceTime = 6 * time.Second

// A spare may take over once it has had links to a working post for standbyTime. It may do so until it has been away
// for leastAbsence, and a post that has worked without it for mostAbsence need no longer fear it.
const standbyTime, leastAbsence, mostAbsence = 2 * time.Second, 10 * time.Second, 20 * time.Second

// heir is a spare that could take over from a post which is down, alone or unable to write, or -1. It must have the stream and reach
// every other node, each with the disk that it had while the post last worked.
func (j *judge) heir(at time.Duration, inReach []flow.Edge) int {
	m := j.mesh.at(at)
	worked := j.stream.lastAcceptance(at)
	full := j.mesh.disks[m.post].unwritable
	if m.tablets > 0 && (full < 0 || full > at-silenceTime) || worked == 0 {
		return -1
	}
	sound := func(node int) bool {
		d := j.mesh.disks[node]
		return !j.isStolen(node) && d.corrupted < 0 && d.troubled < 0 && (d.wiped < 0 || j.stream.lastAcceptance(d.wiped+patience) < worked)
	}
	// With three links the post has three witnesses, of which a spare can do without one.
	dispensable := 0
	if steady := j.mesh.moments[j.mesh.second(worked-silenceTime) : j.mesh.second(worked)+1]; !slices.ContainsFunc(steady, func(m *moment) bool {
		return !m.whole() || flow.New(len(m.running), m.held).Degree(m.post) < 3
	}) {
		dispensable = 1
	}
	needed := len(m.running) - 1 - dispensable
	reach := flow.New(len(m.running), inReach)
	for spare, c := range j.curves(func(node int) bool { return node != m.post && m.running[node] && j.mayLead(node, at) }) {
		voters := slices.DeleteFunc(reach.Component(spare, nil), func(node int) bool { return !sound(node) })
		if sound(spare) && j.stoodBy(spare, worked, at) && c.seqAt(at) >= j.stream.lastAccepted(at).ack.Seq && len(voters) >= max(3, needed) {
			return spare
		}
	}
	return -1
}

// stoodBy reports that, at a time, a post that last accepted at an earlier one must still have had the spare for its heir.
func (j *judge) stoodBy(spare int, worked, at time.Duration) (heir bool) {
	var with, without time.Duration
	for second, m := range j.mesh.moments[:j.mesh.second(at)+1] {
		switch {
		case m.tablets-m.unattached < 2:
			with = 0
		case m.attached[spare]:
			if with >= standbyTime && second <= j.mesh.second(worked) {
				heir, without = true, 0
			}
			with += time.Second
		default:
			with, without = 0, without+time.Second
		}
	}
	return heir && without < leastAbsence
}

// mayAwaitRival reports that the post accepts nothing, and has lately lost both a spare and two nodes that may have been its panel.
func (j *judge) mayAwaitRival(at time.Duration, m *moment, t diskTrouble) bool {
	worked := j.stream.lastAcceptance(at + time.Second)
	if len(j.scenario.Posts()) == 1 || worked > at || t.allCanAnswer(m) {
		return false
	}
	lostSince := func(node int, since time.Duration) bool {
		d := j.mesh.disks[node]
		gone := !m.connected[node] || t.unwritable[node] || max(d.wiped, d.corrupted) >= max(since, 0)
		return node != m.post && gone && slices.ContainsFunc(j.mesh.moments[j.mesh.second(since):j.mesh.second(at)+1], func(m *moment) bool { return m.attached[node] })
	}
	members, rivalled := 0, false
	for node := range m.running {
		if lostSince(node, worked-silenceTime) {
			members++
		}
		rivalled = rivalled || j.mayLead(node, at) && lostSince(node, worked-mostAbsence)
	}
	return rivalled && members >= 2
}

func (j *judge) isStolen(node int) bool {
	return slices.ContainsFunc(j.run.Faults, func(f record.Fault) bool {
		return f.Node == node && (f.Kind == record.Revoked || f.Kind == record.Usurped)
	})
}

// mayLead reports whether the node had the post's key by then.
func (j *judge) mayLead(node int, at time.Duration) bool {
	return slices.Contains(j.scenario.Spares, node) || slices.ContainsFunc(j.tenures, func(t tenure) bool { return t.post == node && t.from <= at })
}

// checkTakeovers finds the spells in which updates waited, though a spare could have taken over.
func (j *judge) checkTakeovers(found *breaches) {
	for _, s := range j.mesh.spells {
		until := s.settled + 2*silenceTime
		if load := j.offered(s.settled, s.settled+time.Second); until > min(j.scenario.Duration, j.end) || load.updates == 0 && load.flatOut == 0 {
			continue
		}
		if j.stream.lastAcceptance(until) > s.settled {
			continue
		}
		if spare := j.heir(s.settled+silenceTime, s.inReach); spare >= 0 {
			found.add("%v could take over for %s from %v, and nothing was accepted", oneNode(spare), clock(until-s.settled), s.settled)
		}
	}
}

// needless reports that a spare took over, in the tenure with that index, from a post that was linked to it and to two tablets all along.
// It is no takeover when the role goes back to the node that an operator last chose.
func (j *judge) needless(index int) bool {
	t, old, home := j.tenures[index], j.tenures[index-1].post, 0
	for _, earlier := range j.tenures[:index+1] {
		if earlier.promoted {
			home = earlier.post
		}
	}
	from := j.stream.lastAcceptance(t.from-1) - silenceTime
	unable := func(second int) bool {
		m := j.mesh.moments[second]
		return m.post != old || j.mesh.refusing[second] != "" || !m.attached[t.post] || m.tablets-m.unattached < 2
	}
	for second := j.mesh.second(from); second <= j.mesh.second(t.from-1); second++ {
		if unable(second) {
			return false
		}
	}
	return t.post != home && !slices.ContainsFunc(j.scenario.Events, func(e scenario.Event) bool { return from <= e.At && e.At <= t.from && j.removes(e, old) })
}
