package check

import (
	"slices"

	"tidecast/internal/lab/record"
)

// Where the disks were read at the end, no update is in doubt: either the island has a copy, or it has none.

// findCopies marks, by index, the updates that a member's disk holds, or must hold since nothing can have taken them.
func (i *island) findCopies() []bool {
	present, excused := make([]bool, i.stream.count()), make([]bool, i.stream.count())
	rows := map[int][]record.Copy{}
	for _, row := range i.run.Copies {
		rows[row.Node] = append(rows[row.Node], row)
	}
	missing := i.stream.all()[:len(i.stream.updates)+len(i.stream.reports)]
	for _, node := range i.members {
		clear(excused)
		for _, row := range rows[node] {
			marks := excused
			if row.Fate == record.Held {
				marks = present
			}
			i.stream.mark(marks, row)
		}
		missing = slices.DeleteFunc(missing, func(u *update) bool {
			present[u.index] = present[u.index] || !excused[u.index] && i.hasHad(node, u)
			return present[u.index]
		})
	}
	return present
}

func (s *stream) mark(marks []bool, row record.Copy) {
	for seq := row.First; seq <= min(row.Last, s.highest); seq++ {
		for _, c := range s.claims[seq] {
			if c.term == row.Term && c.update != nil {
				marks[c.update.index] = true
			}
		}
	}
}

// hasHad reports that the node's present disk has synced the update.
func (i *island) hasHad(node int, u *update) bool {
	r := &i.readers[node]
	if seq := r.line.seqOf[u.index]; seq != 0 && seq <= i.stored[node] && seq > i.storedAfter[node] && !r.skipped(seq) {
		return true
	}
	return slices.ContainsFunc(u.copies, func(c diskCopy) bool { return c.node == node && c.last > i.mesh.disks[node].wiped })
}

// owedOfCopies lists the accepted updates that are present. With no post to mark them again, the island must also have a mark for them.
func (i *island) owedOfCopies() (owed []*update) {
	delivered := i.deliveredHere()
	gone, latest := i.lastLosses(true)
	marked := map[record.Term]uint64{}
	for _, u := range i.stream.accepted {
		if delivered[u.index] || i.outlasts(u, gone, latest) {
			marked[u.ack.Term] = max(marked[u.ack.Term], u.ack.Seq)
		}
	}
	for _, u := range i.stream.accepted {
		if i.present[u.index] && (i.accepting || delivered[u.index] || u.ack.Seq <= marked[u.ack.Term]) {
			owed = append(owed, u)
		}
	}
	return owed
}

// beforeHole leaves of what is owed that which a reader can get without passing an update that the island lacks.
// Beside a post, a reader may wait at such a hole only once it has been told of it.
func (i *island) beforeHole(node int, owed []*update) []*update {
	r := &i.readers[node]
	told := func(f record.Fault) bool { return f.Kind == record.ToldOfGap && f.Node == node && f.At > r.lastSkip }
	if i.present == nil || i.accepting && !slices.ContainsFunc(i.run.Faults, told) {
		return owed
	}
	reachable := map[*update]bool{}
	for seq := r.length + 1; seq <= i.stream.highest; seq++ {
		next, _ := i.stream.newest(seq)
		if seq <= uint64(len(r.line.updates)) {
			next.update = r.line.updates[seq-1]
		}
		if next.update == nil || !i.present[next.update.index] {
			stranded, passable := i.stranded(), seq >= i.unmendableFork()
			return slices.DeleteFunc(slices.Clone(owed), func(u *update) bool { return r.lacks(u) && !reachable[u] && (!passable || !stranded(u)) })
		}
		reachable[next.update] = true
	}
	return owed
}

// checkSkips finds a reader whose node sent it on past an update that it was owed.
func (i *island) checkSkips(node int, owed []*update, found *breaches) {
	r := &i.readers[node]
	for at, order := range i.urgent[node] {
		passed := func(u *update) bool {
			return u.Urgent && lastOrder(i.urgent[node][:at]).Seq < r.line.seqOf[u.index] && r.line.seqOf[u.index] <= order.Seq
		}
		if order.Notice == record.Skipped && slices.ContainsFunc(owed, passed) {
			found.add("%v's reader of urgent updates was sent on to number %d, past one that a disk in its reach has", oneNode(node), order.Seq)
		}
	}
	if len(r.skips) == 0 {
		return
	}
	denied := func(u *update) bool { return r.skipped(r.line.seqOf[u.index]) && !i.hasOnlyARepeat(r, u) }
	if first := slices.IndexFunc(owed, denied); first >= 0 {
		found.add("%v's reader was told that number %d is lost, though a disk in its reach has it or should", oneNode(node), r.line.seqOf[owed[first].index])
	}
}

// hasOnlyARepeat is true of a report whose first number a fault took, and no disk here holds, if the reader got it as a marked repeat.
// That copy makes the report present, but not its first number.
func (i *island) hasOnlyARepeat(r *reader, u *update) bool {
	seq := r.line.seqOf[u.index]
	hasFate := func(fate record.Fate) bool {
		return slices.ContainsFunc(i.run.Copies, func(c record.Copy) bool {
			return c.Fate == fate && i.inside[c.Node] && c.Term == r.line.claims[seq-1].term && c.First <= seq && seq <= c.Last
		})
	}
	for at, c := range r.line.claims[:min(r.length, uint64(len(r.line.claims)))] {
		if c.update == u && c.isTry() && c.MayRepeat && !r.skipped(uint64(at+1)) {
			return hasFate(record.Destroyed) && !hasFate(record.Held)
		}
	}
	return false
}

func (r *reader) lacks(u *update) bool { return r.line.seqOf[u.index]-1 >= r.length }

func (r *reader) skipped(seq uint64) bool {
	return slices.ContainsFunc(r.skips, func(s stretch) bool { return s.first <= seq && seq <= s.last })
}
