package check

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/record"
)

// deadline is when a node must have everything, given the packets that it lacked when publishing and
// faults had stopped, and its max-flow from those who hold them.
func deadline(stopped time.Duration, backlog, maxFlow float64) time.Duration {
	return stopped + settleTime + time.Duration(min(2*backlog/maxFlow, Never)*float64(time.Second))
}

// eventual: each island of nodes in reach at the end gets every accepted update of which it holds a copy.
// It also returns those of them that no reader anywhere got.
func (j *judge) eventual() (found breaches, lost []*update) {
	nodes, last := j.scenario.Nodes, j.mesh.at(j.end+time.Second)
	reach, held := flow.New(nodes, j.mesh.inReach), flow.New(nodes, last.held)
	stored, storedAfter := j.storedPrefixes()
	heir := j.heir(j.end+time.Second, j.mesh.inReach)
	seen, missed, kept := make([]bool, nodes), map[*update]bool{}, make([]uint64, nodes)
	j.presentAt = make([][]bool, nodes)
	for node := range nodes {
		if seen[node] || !last.running[node] {
			continue
		}
		i := island{judge: j, members: reach.Component(node, nil), inside: make([]bool, nodes), stored: stored, storedAfter: storedAfter}
		root := node
		for _, member := range i.members {
			seen[member], i.inside[member] = true, true
			if stored[member] > stored[root] {
				root = member
			}
		}
		if i.inside[last.post] {
			root, i.accepting = last.post, j.mesh.whyNotAccepting(j.end+time.Second) == ""
		}
		i.accepting = i.accepting || heir >= 0 && i.inside[heir]
		owed := i.owed()
		if i.inside[last.post] {
			j.elsewhere = j.stream.acceptedBut(owed)
		}
		i.noteKept(kept, owed)
		for _, member := range i.members {
			j.presentAt[member] = i.present
		}
		owed = append(owed, i.owedReports()...)
		furthest := slices.MaxFunc(i.members, func(a, b int) int { return cmp.Compare(j.readers[a].length, j.readers[b].length) })
		for _, u := range i.beforeHole(furthest, owed) {
			if u.delivered == never && !missed[u] {
				missed[u], lost = true, append(lost, u)
			}
		}
		clear(i.inside)
		for _, member := range attachable(reach, held, root, nodes, j.scenario.Radio.MaxLinks) {
			i.inside[member] = true
		}
		i.checkDeadlines(owed, reach, &found)
	}
	j.checkLatestEnds(&found)
	j.checkUrgentEnds(&found)
	j.checkStateEnds(kept, &found)
	j.checkGapNotices(&found)
	return found, lost
}

// checkDeadlines gives each node inside the time that its backlog earns it.
func (i *island) checkDeadlines(owed []*update, reach *flow.Graph, found *breaches) {
	if len(owed) == 0 {
		return
	}
	stopped := max(i.scenario.Duration, i.mesh.settled)
	if n := len(i.boxes.mishaps); n > 0 {
		stopped = max(stopped, i.boxes.mishaps[n-1].at)
	}
	type lateness struct {
		node    int
		line    *line
		at      time.Duration
		backlog float64
	}
	var late []lateness
	var holders []int
	lastOwed, least := map[*line]uint64{}, math.Inf(1)
	for node, c := range i.curves(func(node int) bool { return i.inside[node] }) {
		if _, known := lastOwed[c.line]; !known {
			lastOwed[c.line] = c.line.lastOf(owed)
		}
		i.checkSkips(node, owed, found)
		at := c.reached(lastOwed[c.line])
		if at == never {
			due, lacks := i.beforeHole(node, owed), i.readers[node].lacks
			if first := slices.IndexFunc(due, lacks); first >= 0 {
				found.add("%v lacks %d accepted updates at the end, from number %d, which was accepted at %v",
					oneNode(node), count(due[first:], lacks), due[first].ack.Seq, due[first].ack.At)
			}
			continue
		}
		backlog := packets(c.line.bytes[lastOwed[c.line]] - c.bytesAt(stopped))
		if at > stopped+settleTime {
			late = append(late, lateness{node, c.line, at, backlog})
		}
		if backlog < least {
			least, holders = backlog, holders[:0]
		}
		if backlog == least {
			holders = append(holders, node)
		}
	}
	atStop := i.mesh.at(stopped)
	counted := flow.New(len(i.inside), atStop.counted)
	for _, l := range late {
		// Any flow above this would have been in time, so the search can stop there.
		enough := 1.01 * 2 * l.backlog / (l.at - stopped - settleTime).Seconds()
		sources := holders
		if slices.Contains(holders, l.node) {
			sources = l.line.awaitedFrom(owed, stopped, l.node) // no reader was further on
		}
		maxFlow := counted.MaxFlow(sources, l.node, enough)
		if maxFlow == 0 {
			maxFlow = reach.MaxFlow(sources, l.node, min(enough, bestPairs(reach, l.node, i.scenario.Radio.MaxLinks)))
		}
		if maxFlow = min(maxFlow, atStop.crowd(atStop.counted).Intake(l.node)); maxFlow == 0 || l.at > deadline(stopped, l.backlog, maxFlow) {
			found.add("%v had everything only at %v, too late for a backlog of %.0f packets at %v", oneNode(l.node), l.at, l.backlog, stopped)
		}
	}
}

func count(updates []*update, counts func(*update) bool) (n int) {
	for _, u := range updates {
		if counts(u) {
			n++
		}
	}
	return n
}

// checkGapNotices finds the readers and publishers that were told of a hole, or of shed history, when the post could have the whole log.
func (j *judge) checkGapNotices(found *breaches) {
	told := map[int]bool{}
	for _, fault := range j.run.Faults {
		if fault.Kind == record.ToldToSkip && fault.At < j.mesh.holesFrom {
			found.add("%v had its publisher skip an update at %v, though it had lost none", oneNode(fault.Node), fault.At)
		}
		if id, _ := strconv.ParseUint(fault.Note, 10, 64); fault.Kind == record.ToldToSkip && j.stream.byID[id] != nil && len(j.stream.byID[id].copies) == 0 {
			found.add("%v had its publisher skip update %d at %v, which no disk has ever had", oneNode(fault.Node), id, fault.At)
		}
		if fault.Kind == record.ToldOfGap && fault.At < j.mesh.holesFrom && !told[fault.Node] {
			told[fault.Node] = true
			found.add("%v's reader was told at %v that updates are gone, though the post has them: %s", oneNode(fault.Node), fault.At, fault.Note)
		}
	}
}

// lastOf is the number by which the line holds all these updates, or beyond any if it lacks one.
func (l *line) lastOf(updates []*update) (last uint64) {
	for _, u := range updates {
		if l.seqOf[u.index] == 0 {
			return math.MaxUint64
		}
		last = max(last, l.seqOf[u.index])
	}
	return last
}

// awaitedFrom lists the posts, other than that node, which held some of these updates when no reader could have
// them on this line: they were accepted on another, or only after all had stopped.
func (l *line) awaitedFrom(updates []*update, stopped time.Duration, other int) (posts []int) {
	for _, u := range updates {
		if post := u.ack.Post; (l.seqOf[u.index] != u.ack.Seq || u.ack.At > stopped) && post != other && !slices.Contains(posts, post) {
			posts = append(posts, post)
		}
	}
	return posts
}
