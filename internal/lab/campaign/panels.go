package campaign

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// Of every sparesOneIn seeds, two stage a site with spares that take over by themselves. One has its usual trouble.
// The other aims at the panel, which faults that are drawn blindly seldom catch as it changes.
const sparesOneIn = 5

func hasSpares(seed uint64) bool { return seed%sparesOneIn == 3 }

func isAimed(seed uint64) bool { return seed%sparesOneIn == 1 }

// enrolSpares leaves out the nodes that are stolen, whose updates would rightly be withheld.
func (d *drawing) enrolSpares() {
	s, count := d.Scenario, pick(d, 1, 1, 2, 3)
	for _, node := range d.Perm(s.Nodes) {
		if node != 0 && len(s.Spares) < count && !slices.ContainsFunc(d.Faults, func(f Fault) bool { return f.Do == Revoke && f.Node == node }) {
			s.Spares = append(s.Spares, node)
		}
	}
	slices.Sort(s.Spares)
}

// aiming draws each fault against a rehearsal of the trial so far, which shows who is the post and who its panel.
// What comes out is an ordinary scenario. It has no operator.
type aiming struct {
	*drawing
	rehearsal *sim.Sim
}

// blows each last from now until a time.
var blows = []func(a aiming, from, to time.Duration){
	aiming.stopPost, aiming.stopPost, aiming.splitPanel, aiming.splitPanel, aiming.flapPost,
	aiming.stopVoters, aiming.spoilDisk, aiming.spoilDisk, aiming.movePost, aiming.stopSpare, aiming.hideMarks, aiming.hideMarks,
}

func (d *drawing) drawAimed() {
	s := d.Scenario
	for d.drawMesh(); s.Nodes < 5 || s.Nodes > 10 || s.Links != nil && 2*len(s.Links) < 3*s.Nodes; d.drawMesh() {
		s.Links, s.Positions = nil, nil
	}
	d.enrolSpares()
	d.StandIn, s.Duration, s.Load = true, time.Hour, []scenario.Load{fullPackets}
	s.Load[0].PPS = pick(d, 2.0, 10, 30, 30, 100)
	options, _ := d.Options() // it has no faults to be wrong
	rehearsal, err := sim.New(s, options)
	if err != nil {
		return // and so will the trial
	}
	a := aiming{d, rehearsal}
	a.pass(d.between(time.Second, 6*time.Second))
	for range 2 + d.IntN(5) {
		from := rehearsal.Now() + 100*time.Microsecond
		to := from + pick(d, d.between(time.Millisecond, 2*time.Second), d.between(2*time.Second, 8*time.Second), d.between(8*time.Second, 30*time.Second))
		pick(d, blows...)(a, from, to)
		d.faultsEnd = max(d.faultsEnd, to)
		if d.oneIn(3) {
			a.pass(d.between(0, 8*time.Second))
		} else {
			a.awaitChange(pick(d, 6*time.Second, 20*time.Second))
		}
	}
	d.faultsEnd = max(d.faultsEnd, rehearsal.Now())
	if len(d.damaged) < mostDamaged && d.oneIn(4) { // whatever the faults have left behind, a takeover is then owed
		a.pass(d.faultsEnd - rehearsal.Now() + d.between(8*time.Second, 14*time.Second))
		d.do(rehearsal.Now()+time.Millisecond, d.death(), a.postAndMast()...)
		s.Duration = rehearsal.Now() + pick(d, 32*time.Second, 32*time.Second, judgedTail)
		return
	}
	d.mend()
	s.Duration = d.faultsEnd + pick(d, 5*time.Second, 5*time.Second, 35*time.Second, judgedTail)
}

// pass reports false once a node has failed, as it then will in the trial.
func (a aiming) pass(span time.Duration) bool {
	slices.SortStableFunc(a.Scenario.Events, func(x, y scenario.Event) int { return cmp.Compare(x.At, y.At) })
	return a.rehearsal.RunUntil(a.rehearsal.Now()+span) == nil
}

// awaitChange goes on until a node bids for a term or a post names another panel, and then for 0.1 to 300 ms more.
func (a aiming) awaitChange(patience time.Duration) {
	posts, voters := a.rehearsal.Panel()
	for until := a.rehearsal.Now() + patience; a.rehearsal.Now() < until && a.pass(5*time.Millisecond); {
		nowPosts, nowVoters := a.rehearsal.Panel()
		if len(nowPosts) > len(posts) || len(nowPosts) == len(posts) && !slices.Equal(voters, nowVoters) {
			break
		}
		posts, voters = nowPosts, nowVoters
	}
	a.pass(time.Duration(math.Pow(3000, a.Float64())) * 100 * time.Microsecond)
}

// post is a node that leads or bids, or else the one that last did.
func (a aiming) post() int {
	if posts, _ := a.rehearsal.Panel(); len(posts) > 0 {
		return pick(a.drawing, posts...)
	}
	return a.rehearsal.Post()
}

// voters draws up to so many of the panel.
func (a aiming) voters(count int) []int {
	_, voters := a.rehearsal.Panel()
	if len(voters) == 0 {
		voters = a.Perm(a.Scenario.Nodes)
	}
	a.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return slices.Sorted(slices.Values(voters[:min(count, len(voters))]))
}

func (a aiming) stop(from, to time.Duration, nodes ...int) {
	if a.oneIn(3) {
		a.do(from, scenario.Pause, nodes...)
		a.do(to, scenario.Resume, nodes...)
		return
	}
	a.do(from, a.death(), nodes...)
	a.restart(to, scenario.DiskKept, nodes...)
}

// postAndMast is the post and, in one aimed seed of three, two of its panel, so that only most of the site can replace it.
func (a aiming) postAndMast() []int {
	post := a.post()
	if a.Scenario.Seed/sparesOneIn%3 != 2 {
		return []int{post}
	}
	voters := slices.DeleteFunc(a.voters(3), func(node int) bool { return node == post })
	return append(voters[:min(2, len(voters))], post)
}

func (a aiming) stopPost(from, to time.Duration) {
	nodes := a.postAndMast()
	if len(nodes) > 1 {
		to += a.between(10*time.Second, 25*time.Second) // they return before, as or after a spare does without them
		a.faultsEnd = max(a.faultsEnd, to)
	}
	a.stop(from, to, nodes...)
}

func (a aiming) stopSpare(from, to time.Duration) {
	a.stop(from, to, pick(a.drawing, a.Scenario.Spares...))
}

func (a aiming) stopVoters(from, to time.Duration) {
	a.stop(from, to, a.voters(pick(a.drawing, 1, 1, 2, 3))...)
}

// splitPanel leaves some voters on one side, with the post or without, and with some other nodes or none.
func (a aiming) splitPanel(from, to time.Duration) {
	side := append(a.voters(a.IntN(4)), a.Perm(a.Scenario.Nodes)[:pick(a.drawing, 0, 0, 1, 2)]...)
	if len(side) == 0 || a.oneIn(2) {
		side = append(side, a.post())
	}
	slices.Sort(side)
	a.do(from, scenario.Partition, slices.Compact(side)...)
	a.do(to, scenario.Heal)
}

// spoilDisk has a voter or the post come back with a disk that is empty, old or damaged.
func (a aiming) spoilDisk(from, to time.Duration) {
	if len(a.damaged) == mostDamaged {
		a.stopVoters(from, to)
		return
	}
	node, disk := pick(a.drawing, append(a.voters(3), a.post())...), pick(a.drawing, scenario.DiskEmpty, scenario.DiskOld, scenario.DiskKept)
	a.damaged, to = append(a.damaged, node), min(to, from+3*time.Second)
	switch disk {
	case scenario.DiskOld:
		a.do(from, scenario.Snapshot, node)
		from += (to - from) * 3 / 4
	case scenario.DiskKept:
		a.do(from, scenario.Corrupt, node)
	}
	a.do(from, a.death(), node)
	a.restart(to, disk, node)
	if post := a.post(); post != node && a.oneIn(2) { // so that it is asked to vote before it has caught up
		a.stop(from, to+8*time.Second, post)
		a.faultsEnd = max(a.faultsEnd, to+8*time.Second)
	}
}

// hideMarks has the post go on for a moment with just two voters. It and one of those then stop, and the other, whose
// disk may be emptied, is all that the rest can learn from.
func (a aiming) hideMarks(from, to time.Duration) {
	post := a.post()
	pair := slices.DeleteFunc(a.voters(3), func(node int) bool { return node == post })
	if len(pair) < 2 {
		return
	}
	a.Shuffle(len(pair), func(i, j int) { pair[i], pair[j] = pair[j], pair[i] })
	a.do(from, scenario.Partition, post, pair[0], pair[1])
	from += a.between(100*time.Millisecond, 2500*time.Millisecond)
	to = max(to, from+8*time.Second)
	a.stop(from, to, post, pair[0])
	if len(a.damaged) < mostDamaged && a.oneIn(2) {
		a.damaged = append(a.damaged, pair[1])
		a.restart(from, scenario.DiskEmpty, pair[1])
	}
	a.do(from, scenario.Heal)
	a.faultsEnd = max(a.faultsEnd, to)
}

func (a aiming) flapPost(from, to time.Duration) {
	post, period, byLinks := a.post(), a.between(400*time.Millisecond, 8*time.Second), a.oneIn(2)
	for at := from; at < to; at += period {
		if back := min(at+a.between(period/8, period*7/8), to); byLinks {
			a.do(at, scenario.Partition, post)
			a.do(back, scenario.Heal)
		} else {
			a.stop(at, back, post)
		}
	}
}

// movePost takes the post's links to some voters away for a while, and gives it one to another node.
func (a aiming) movePost(from, to time.Duration) {
	post := a.post()
	link := func(at time.Duration, peer int, pps float64) {
		if peer != post {
			a.add(scenario.Event{At: at, Do: scenario.SetLink, A: post, B: peer, PPS: pps})
		}
	}
	for _, voter := range a.voters(1 + a.IntN(3)) {
		link(from, voter, 0)
		link(to, voter, a.rate())
	}
	link(from, a.IntN(a.Scenario.Nodes), 400)
}
