package check

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/flow"
)

// Catching up where the load fits: the post does not slow for a tablet, which in return may take over a minute.
const (
	// Under mustFit of the cut a run must keep this rule. Under leastShare it may.
	mustFit = 0.70
	// linkingTime is the part of the time since settling in which a tablet need gain nothing.
	linkingTime = 10 * time.Second
)

// loadShare is the highest share of the cut that the mean load since settling has, from linkingTime after that until a given time.
// That of a load which is paced by acknowledgements is infinite.
func (j *judge) loadShare(until time.Duration) (share float64) {
	cut, _ := j.mesh.mean(j.judgedFrom, j.judgedSeconds)
	var sum float64
	for at := j.settled + time.Second; at <= max(until, j.settled+linkingTime); at += time.Second {
		load := j.offered(at-time.Second, at)
		if load.flatOut > 0 {
			return math.Inf(1)
		}
		if sum += load.packets; at >= j.settled+linkingTime {
			share = max(share, sum/(at-j.settled).Seconds()/max(cut, j.found))
		}
	}
	return share
}

// lastCurrent is when the last of the tablets that had a backlog at settling was current, within the judged time. It is 0 if none had.
func (j *judge) lastCurrent() (last time.Duration) {
	for node, c := range j.curves(j.mesh.at(j.judgedFrom).timed) {
		if current := j.currentAt(c); current > j.settled && !j.readers[node].frozenIn(j.settled, current) {
			last = max(last, current)
		}
	}
	return min(last, j.judgedAt(j.judgedSeconds))
}

// whereTheLoadFits judges the spell by that rule. Tablets were catching up until the time given.
func (j *judge) whereTheLoadFits(until time.Duration) (Settled, verdicts) {
	in, m := *j, j.mesh.at(j.judgedFrom)
	in.readers = slices.Clone(j.readers)
	graph := flow.New(len(j.readers), m.carrying)
	var found verdicts
	for node, c := range j.curves(m.timed) {
		r, current := &in.readers[node], j.currentAt(c)
		if current <= j.judgedFrom || r.frozenIn(j.settled, current) {
			continue
		}
		gained := j.gainSinceSettling(node, c)
		if short := r.current == 0; short && gained(j.judgedFrom) < j.stream.acceptedBy(j.settled)-c.bytesAt(j.settled) {
			found.late.add("%v still lacked at %v some of the short backlog that it had at %v", oneNode(node), j.judgedFrom, j.settled)
		}
		r.current = current
		j.checkGain(node, gained, max(m.maxFlow(graph, node, math.Inf(1)), j.found), current, &found.slow)
	}
	j.checkPile(until, &found.late)
	return in.judgeSpell(found)
}

// gainSinceSettling counts the bytes of all the different updates that a tablet hands over, since its links serve a live reader first.
func (j *judge) gainSinceSettling(node int, c curve) func(at time.Duration) int64 {
	live := j.liveGain(node)
	return func(at time.Duration) int64 {
		return c.bytesAt(at) + live(j.settled, at, c.bytesAt(at)) - c.bytesAt(j.settled)
	}
}

// checkGain: until it is current, a tablet has gained 85% of its max-flow over all but linkingTime since settling.
func (j *judge) checkGain(node int, gained func(time.Duration) int64, maxFlow float64, current time.Duration, found *breaches) {
	for at := j.judgedFrom; at < min(current, j.judgedAt(j.judgedSeconds)); at += time.Second {
		if share := packets(gained(at)) / maxFlow / (at - j.settled - linkingTime).Seconds(); share < leastShare {
			found.add("%v is catching up, and from %v to %v gained %.1f%% of what a flow of %.0f allows",
				oneNode(node), j.settled, at, 100*down(share), maxFlow)
			return
		}
	}
}

// checkPile: while tablets catch up, no update waits at the publisher for 5 s longer than a fault or a burst explains. Those explain
// the pile that stood at settling, or linkingTime after the post could accept again, and any load over 85% of the cut.
func (j *judge) checkPile(until time.Duration, found *breaches) {
	const slack = int(delayLimit / time.Second)
	var piles []float64 // that are explained, at each second
	explained, resumed := math.Inf(1), j.postRefilled()
	for _, born := range j.stream.born { // a promotion or a quick restart stops the post between two looks at the mesh
		if born < j.settled+linkingTime {
			resumed = max(resumed, min(born, j.settled))
		}
	}
	for at := j.settled - time.Second; at < until; at += time.Second {
		oldest := j.oldestInPile(at)
		if j.mesh.whyNotAccepting(at) != "" {
			resumed = max(resumed, at+time.Second)
		}
		if at <= j.settled || at <= resumed+linkingTime {
			explained, piles = math.Inf(1), nil
		}
		piles = append(piles, min(explained, j.offered(oldest, at).packets))
		if then := len(piles) - 1 - slack; then >= 0 && j.offered(oldest, at-delayLimit).packets > piles[then]+1 {
			found.add("the load fits, and yet at %v the post had kept updates waiting for %s while tablets caught up", at, clock(at-oldest))
			return
		}
		carried := leastShare * max(j.mesh.at(at).cut.Capacity, j.found)
		explained = max(0, piles[len(piles)-1]+j.offered(at, at+time.Second).packets-carried)
	}
}
