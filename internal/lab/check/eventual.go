package check

import (
	"math"
	"slices"
	"sync"
	"time"

	"tidecast/internal/base/flow"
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
	stored := j.storedPrefixes()
	seen, missed := make([]bool, nodes), map[*update]bool{}
	for node := range nodes {
		if seen[node] || !last.running[node] {
			continue
		}
		i := island{judge: j, members: reach.Component(node, nil), inside: make([]bool, nodes), stored: stored}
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
		owed := i.owed()
		for _, u := range owed {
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
		at := c.reached(lastOwed[c.line])
		if at == never {
			has := func(u *update) bool { return c.line.seqOf[u.index]-1 < i.readers[node].length }
			if found.count < reasonsShown {
				lacks := slices.DeleteFunc(slices.Clone(owed), has)
				found.add("node %d lacks %d accepted updates at the end (%s), from number %d", node, len(lacks), clock(i.end), lacks[0].ack.Seq)
			} else {
				found.count++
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
	counted := flow.New(len(i.inside), i.mesh.at(stopped).counted)
	unaccepted := sync.OnceValue(func() time.Duration { return i.acceptanceDeadline(owed, stopped, counted) })
	for _, l := range late {
		// Any flow above this would have been in time, so the search can stop there.
		enough := 1.01 * 2 * l.backlog / (l.at - stopped - settleTime).Seconds()
		sources := holders
		if slices.Contains(holders, l.node) {
			sources = l.line.strandedAt(owed, l.node) // nobody was further on, so the rest came from a branch
		}
		maxFlow := counted.MaxFlow(sources, l.node, enough)
		if maxFlow == 0 {
			maxFlow = reach.MaxFlow(sources, l.node, min(enough, bestPairs(reach, l.node, i.scenario.Radio.MaxLinks)))
		}
		if (maxFlow == 0 || l.at > deadline(stopped, l.backlog, maxFlow)) && l.at > unaccepted() {
			found.add("node %d had everything only at %s, too late for a backlog of %.0f packets at %s", l.node, clock(l.at), l.backlog, clock(stopped))
		}
	}
}

// acceptanceDeadline is the deadline for updates that the post had taken in, and not yet accepted, when all
// stopped. No reader may have them until two tablets do, so the flow that counts is the second best from the post.
func (i *island) acceptanceDeadline(owed []*update, stopped time.Duration, links *flow.Graph) time.Duration {
	var bytes int64
	var post int
	for _, u := range owed {
		if u.taken <= stopped && u.ack.At > stopped {
			bytes, post = bytes+u.size(), u.ack.Post
		}
	}
	if bytes == 0 {
		return 0
	}
	var best, second float64
	for _, node := range i.members {
		if node != post {
			maxFlow := links.MaxFlow([]int{post}, node, math.Inf(1))
			best, second = max(best, maxFlow), max(second, min(best, maxFlow))
		}
	}
	if second == 0 {
		return 0
	}
	return deadline(stopped, packets(bytes), second)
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

// strandedAt lists the posts, other than that node, which accepted any of these updates on another line.
func (l *line) strandedAt(updates []*update, other int) (posts []int) {
	for _, u := range updates {
		if post := u.ack.Post; l.seqOf[u.index] != u.ack.Seq && post != other && !slices.Contains(posts, post) {
			posts = append(posts, post)
		}
	}
	return posts
}
