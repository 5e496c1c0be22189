package check

import (
	"slices"
	"time"

	"tidecast/internal/lab/record"
)

// lazySync is how long a tablet far from the post may leave a delivered update unsynced.
const lazySync = 10 * time.Second

// island is running nodes that are in reach of each other at the end, and of no others.
type island struct {
	*judge
	members   []int
	inside    []bool
	accepting bool // it has the post, which may accept
	// Each node is known to hold its reader's line up to stored. Its present disk had that from after storedAfter.
	stored, storedAfter []uint64
	present             []bool // see findCopies; nil unless the disks were read
}

// storedPrefixes trusts a node to hold what it delivered, but for its last moments before a stop.
func (j *judge) storedPrefixes() (stored, after []uint64) {
	stored, after = make([]uint64, len(j.readers)), make([]uint64, len(j.readers))
	for node, c := range j.curves(everyNode) {
		d := j.mesh.disks[node]
		if len(c.steps) == 0 {
			continue
		}
		// Steps are rounded up, so one just after a stop may have come before it.
		last, until := c.steps[len(c.steps)-1].at-time.Millisecond, never
		if d.unwritable >= 0 {
			until = d.unwritable - lazySync
		}
		for _, stop := range d.stops {
			if stop >= last {
				until = min(until, stop-lazySync)
			}
		}
		if last > d.wiped {
			stored[node] = c.seqAt(until)
			if d.wiped >= 0 {
				after[node] = c.seqAt(d.wiped + time.Second)
			}
		}
	}
	return stored, after
}

// owed lists the accepted updates of which the island must hold a copy.
func (i *island) owed() (owed []*update) {
	if i.run.Boxes[0].ReadsDisks {
		i.present = i.findCopies()
		return i.owedOfCopies()
	}
	delivered, stranded, doubtful := i.deliveredHere(), i.stranded(), ^uint64(0)
	// Damage spares what is written later. But that can be delivered only after all before it, so once
	// one update may be lost, damaged disks are counted on no more.
	gone, latest := i.lastLosses(true)
	whole, furthest := true, uint64(0)
	for _, node := range i.members {
		furthest = max(furthest, i.readers[node].length)
	}
	for _, u := range i.stream.accepted {
		if delivered[u.index] || u.ack.Seq < doubtful && i.outlasts(u, gone, latest) {
			owed = append(owed, u)
			continue
		}
		// With no post to give its number to another, no reader here can pass an update that may be elsewhere.
		if !i.accepting && u.ack.Seq > furthest && !stranded(u) {
			doubtful = min(doubtful, u.ack.Seq)
		}
		if whole {
			whole = false
			gone, latest = i.lastLosses(false)
		}
	}
	return owed
}

// lastLosses has the last time at which a copy would not have lasted: for each node, and then in order.
func (i *island) lastLosses(trustDamaged bool) (gone, latest []time.Duration) {
	gone = make([]time.Duration, len(i.inside))
	for node, d := range i.mesh.disks {
		if gone[node] = max(d.wiped, d.corrupted); !i.inside[node] || d.corrupted >= 0 && !trustDamaged {
			gone[node] = never
		}
	}
	return gone, slices.Sorted(slices.Values(gone))
}

// outlasts reports that an update's acceptance alone shows a copy to be here. The post and two tablets
// had it with its mark. A copy without a mark can be delivered only once a post marks it again.
func (i *island) outlasts(u *update, gone, latest []time.Duration) bool {
	sent := u.answers[0].Sent
	if gone[u.ack.Post] < u.ack.Sent {
		return true
	}
	if len(u.copies) < 3 {
		// Any two tablets might be the ones: at most one of them, besides the post, may be gone.
		return len(latest) >= 3 && latest[len(latest)-3] < sent
	}
	left, tablets := 0, 0
	for _, c := range u.copies {
		if c.node != u.ack.Post {
			if tablets++; gone[c.node] < c.last {
				left++
			}
		}
	}
	return left >= tablets-1 || left > 0 && i.accepting
}

// deliveredHere marks, by index, the updates that a member has delivered and still stores. Damaged
// disks count in threes, since the damage falls at random places.
func (i *island) deliveredHere() []bool {
	delivered := make([]bool, i.stream.count())
	for _, l := range i.lines {
		var length uint64
		var damaged []uint64
		for _, node := range i.members {
			if i.readers[node].line != l {
				continue
			}
			if i.mesh.disks[node].corrupted >= 0 {
				damaged = append(damaged, i.stored[node])
			} else {
				length = max(length, i.stored[node])
			}
		}
		if slices.Sort(damaged); len(damaged) >= 3 {
			length = max(length, damaged[len(damaged)-3])
		}
		for _, u := range l.updates[:length] {
			if u != nil {
				delivered[u.index] = true
			}
		}
	}
	return delivered
}

// stranded tells the updates that need a post to give them new numbers: those beyond a fork, in a term that no reader here follows.
func (i *island) stranded() func(*update) bool {
	fork, followed := i.unmendableFork(), map[record.Term]bool{}
	for _, node := range i.members {
		r := &i.readers[node]
		if n, told := len(r.spans), len(r.notices); n > 0 && r.length >= fork && (told == 0 || r.notices[told-1].At <= r.spans[n-1].Began) {
			followed[r.spans[n-1].Term] = true
		}
	}
	for term := range followed {
		for other := range i.stream.born {
			followed[term] = followed[term] && (other == term || other.Count < term.Count) // a newer one may have cut it short
		}
	}
	return func(u *update) bool { return u.ack.Seq >= fork && !followed[u.ack.Term] }
}

// unmendableFork is the first number that two branches share, if this island has no post to join them. The
// newer one may have no updates yet, and then shows only in the notices that readers here got.
func (i *island) unmendableFork() uint64 {
	fork := ^uint64(0)
	if i.accepting || !i.mayHaveBranched(never) {
		return fork
	}
	for seq, claims := range i.stream.claims {
		if seq < fork && slices.ContainsFunc(claims, func(c claim) bool { return c.term != claims[0].term }) {
			fork = seq
		}
	}
	for _, node := range i.members {
		for _, notice := range i.readers[node].notices {
			if notice.Kind == record.Branched {
				fork = min(fork, notice.After+1)
			}
		}
	}
	return fork
}
