package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidecast/internal/lab/record"
)

// Every exact state is the fold of the log up to its cursor: for each subject the last update that is not superseded, unless
// that is a removal or has expired. The log is what readers of everything got, and the labels are the publisher's.
// A crew's subject has the report that was sent last, wherever that is in the log.

// fold has the latest update of each subject among the first so many of a view, removals too.
type fold struct {
	view       view
	through    uint64
	latest     map[string]folded
	superseded map[place]bool
	values     map[string]*crewValue // of crews' subjects
}

type folded struct {
	record.Label
	place     place
	seq, hash uint64
	made      time.Duration
}

// labels are by update.
func (j *judge) labels() map[uint64]record.Label {
	labels := map[uint64]record.Label{}
	for _, label := range j.run.Labels {
		labels[label.Update] = label
	}
	for _, r := range j.stream.reports {
		labels[r.ID] = record.Label{Subject: r.sent.Subject}
	}
	for _, p := range j.stream.pieces {
		if p.offer.Step == record.FileManifest {
			labels[p.ID] = record.Label{Subject: "files/" + j.scenario.Files[p.offer.Entry].Name}
		}
	}
	return labels
}

func (j *judge) readStates() {
	labels, stamps, folds := j.labels(), map[place]uint64{}, map[int]*fold{}
	for _, stamp := range j.run.Stamps {
		stamps[place{stamp.Term, stamp.Seq}] = stamp.Time
	}
	superseded := map[place]bool{}
	for _, content := range j.run.Contents {
		if content.Superseded {
			superseded[place{content.Term, content.Seq}] = true
		}
	}
	for _, got := range slices.SortedStableFunc(slices.Values(j.run.States), func(a, b record.State) int { return cmp.Compare(a.Seq, b.Seq) }) {
		at := slices.IndexFunc(j.views, func(v view) bool { return got.Seq == 0 || v.termAt(got.Seq) == got.Term })
		if got.Partial && got.At < j.mesh.holesFrom && j.mesh.hasHadAPost(got.Node, got.At) {
			j.misread.add("%v's state called itself partial at %v, when the stream could have no hole", oneNode(got.Node), got.At)
		}
		if got.Joined || got.Partial {
			continue
		}
		if at >= 0 && folds[at] == nil {
			folds[at] = &fold{view: j.views[at], latest: map[string]folded{}, superseded: superseded, values: map[string]*crewValue{}}
		}
		if at < 0 || !folds[at].extend(j, labels, got.Seq) {
			// Readers may have missed a branch, or stayed at a hole that pages got across.
			if !j.mayHaveBranched(j.end) && j.mesh.holesFrom == never {
				j.misread.add("%v's state was exact at %v, at a number %d that no reader ever had", oneNode(got.Node), got.At, got.Seq)
			}
			continue
		}
		if got.Seq == j.readers[got.Node].length {
			folds[at].settleTries(j)
		}
		j.result.States++
		last, _ := j.stream.delivery(got.Term, got.Seq)
		if values, sums := folds[at].sums(stamps, got, last.at); values != got.Values || !sums[got.Sum] {
			j.misread.add("%v's exact state at %v, with %d values, is not the fold of the log up to number %d, which has %d", oneNode(got.Node), got.At, got.Values, got.Seq, values)
		}
		if last.update != nil && j.run.Boxes[0].SeesDisks && got.At < last.update.third {
			j.misread.add("%v's state took in number %d at %v, before three disks had held it", oneNode(got.Node), got.Seq, got.At)
		}
	}
}

// hasHadAPost reports that the node has been linked to one for long enough to have left a state that was out of reach.
func (m *mesh) hasHadAPost(node int, at time.Duration) bool {
	return !slices.ContainsFunc(m.moments[m.second(at-hearingTime):m.second(at+time.Second)+1], func(m *moment) bool { return !m.attached[node] })
}

func (v view) termAt(seq uint64) record.Term {
	for _, s := range v.stretches {
		if s.first <= seq && seq <= s.last {
			return s.term
		}
	}
	return record.Term{}
}

// extend reports whether the records have every update up to seq.
func (f *fold) extend(j *judge, labels map[uint64]record.Label, seq uint64) bool {
	for ; f.through < seq; f.through++ {
		at := place{f.view.termAt(f.through + 1), f.through + 1}
		c, known := j.stream.delivery(at.term, at.seq)
		if !known || c.update == nil {
			return false
		}
		next := folded{labels[c.update.ID], cmp.Or(c.origin, at), at.seq, c.update.Hash, c.update.Offered}
		if next.Subject != "" && c.isTry() {
			f.addTry(j, c, next)
		} else if held := f.latest[next.Subject]; next.Stamp > 0 && held.Stamp > 0 {
			f.latest[next.Subject] = j.higherOf(next, held, c)
		} else if next.Subject != "" && j.takesSubject(next, f.latest[next.Subject], f.superseded[at]) {
			f.latest[next.Subject] = next
		}
	}
	return true
}

// higherOf is for two stamped updates, of which the post's word changes nothing.
func (j *judge) higherOf(next, held folded, c claim) folded {
	wins := cmp.Or(cmp.Compare(next.Stamp, held.Stamp), cmp.Compare(next.Update, held.Update)) >= 0
	if c.Superseded && wins || !c.Superseded && !c.Unjudged && !wins {
		j.misread.add("number %d has the wrong verdict against the stamp of number %d", next.seq, held.seq)
	}
	if wins {
		return next
	}
	return held
}

// takesSubject goes by the post's word, and holds that against the true order of the two updates.
func (j *judge) takesSubject(next, held folded, superseded bool) bool {
	switch {
	case superseded && (held.seq == 0 || j.precedes(held, next)):
		j.misread.add("number %d is called superseded, but nothing later had its subject", next.seq)
	case !superseded && held.seq > 0 && j.precedes(next, held):
		j.misread.add("number %d came late, and replaced number %d, which is newer", next.seq, held.seq)
	}
	return !superseded
}

// precedes reports that one update had its first place before the other was made. Times in the log are whole milliseconds.
func (j *judge) precedes(first, second folded) bool {
	return slices.ContainsFunc(j.stream.claims[first.place.seq], func(c claim) bool {
		return c.term == first.place.term && c.at+2*time.Millisecond < second.made
	})
}

// sums has each that a state may have. The fold's last update was first delivered at that time.
func (f *fold) sums(stamps map[place]uint64, got record.State, at time.Duration) (values int, sums map[uint64]bool) {
	var sum uint64
	for subject, u := range f.latest {
		if !u.Removes && (u.Expires == 0 || got.Time < stamps[u.place]+uint64(u.Expires.Milliseconds())) {
			values, sum = values+1, sum+record.ValueHash(subject, u.seq, u.hash)
		}
	}
	sums = map[uint64]bool{sum: true}
	for subject, v := range f.values {
		with := map[uint64]bool{}
		for _, u := range v.may {
			if !u.mayBeIn(got, at) {
				continue
			}
			for sum := range sums {
				with[sum+record.ValueHash(subject, u.seq, u.hash)] = true
			}
		}
		sums = with
	}
	return values + len(f.values), sums
}

// checkStateEnds finds the readers of the state that are left short of where their node's other reader is.
// A node that has stopped since its last delivery may have lost its end, so it owes only what its island has kept.
func (j *judge) checkStateEnds(kept []uint64, found *breaches) {
	running, last := j.mesh.at(j.end+time.Second).running, map[int]record.State{}
	for _, got := range j.run.States {
		last[got.Node] = got
	}
	for node, c := range j.curves(func(node int) bool { _, watched := last[node]; return watched && running[node] }) {
		got, whole, stops := last[node].Seq, j.readers[node].length, j.mesh.disks[node].stops
		stopped := len(stops) > 0 && len(c.steps) > 0 && slices.Max(stops) >= c.steps[len(c.steps)-1].at-time.Millisecond
		if got < whole && (!stopped || got < kept[node]) {
			found.add("%v's state is last exact at number %d, and its other reader has %d", oneNode(node), got, whole)
		}
		if last[node].Partial && kept[node] == math.MaxUint64 && j.hasAllInReach(node) {
			found.add("%v's state ends partial, beside a post and a copy of every update", oneNode(node))
		}
	}
}

// hasAllInReach reports that the disks in a node's reach hold every update that its reader has passed.
func (j *judge) hasAllInReach(node int) bool {
	r, present := &j.readers[node], j.presentAt[node]
	return present != nil && len(r.skips) == 0 && !slices.ContainsFunc(r.line.updates, func(u *update) bool { return u != nil && !present[u.index] })
}

// noteKept gives each member the last number that the island must hold, which beside a working post is any.
func (i *island) noteKept(kept []uint64, owed []*update) {
	var last uint64
	if i.accepting {
		last = math.MaxUint64
	}
	for _, u := range owed {
		last = max(last, u.ack.Seq)
	}
	for _, node := range i.members {
		last = max(last, i.lastKept(node))
	}
	for _, node := range i.members {
		kept[node] = last
	}
}

// lastKept is the last number that a node had stored, short of those that the disks show to be gone from the whole island.
func (i *island) lastKept(node int) uint64 {
	last, updates := i.stored[node], i.readers[node].line.updates
	for ; last > 0 && last <= uint64(len(updates)) && i.present != nil; last-- {
		if u := updates[last-1]; u == nil || i.present[u.index] {
			break
		}
	}
	return last
}
