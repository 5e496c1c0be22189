package check

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"tidecast/internal/base/flow"
)

const (
	// fewUpdates in a window make its rate too coarse to hold against 85%.
	fewUpdates = 100
	// markTime is for a last packet to be sent again if it is lost, to be synced on three disks, and to be marked.
	markTime = 500 * time.Millisecond
	// windowsShown is the most that a result lists.
	windowsShown = 200
)

// window is 20 s of the judged time, and the worst tablet in it.
type window struct {
	from, to   time.Duration
	cut, bound float64
	// The packets due, by the cut and by the bound. Nothing is due of an idle stream.
	due, dueByBound float64
	eased           bool
	accepted        float64

	tablet     int
	got, share float64
	least      float64 // that any tablet got; one that is catching up can have a lower share and more
}

// rate: in every window, each connected tablet gets, and the post accepts, 85% of what is due.
func (j *judge) rate(figures *Settled, found *breaches) {
	windows := make([]window, j.judgedSeconds-windowSeconds+1)
	for i := range windows {
		windows[i] = j.window(j.judgedAt(i), windowSeconds)
	}
	whole := j.window(j.judgedFrom, j.judgedSeconds)
	bytes := make([]int64, j.judgedSeconds+1)
	var short tablets
	for node, c := range j.curves(j.mesh.at(j.judgedFrom).timed) {
		for second := range bytes {
			bytes[second] = c.bytesAt(j.judgedAt(second))
		}
		whole.enter(node, packets(bytes[j.judgedSeconds]-bytes[0]), whole.due)
		live := j.liveGain(node)
		stuck, least := false, math.Inf(1)
		for i := range windows {
			w, got := &windows[i], packets(bytes[i+windowSeconds]-bytes[i])
			if j.readers[node].frozenIn(w.from, w.to) {
				w.enter(node, got, 0)
				continue
			}
			if w.to > j.readers[node].current {
				least = min(least, w.enter(node, got, w.due))
				continue
			}
			// Its links serve a live reader first, so it is judged by all the different updates that it hands over.
			got += packets(live(w.from, w.to, bytes[i+windowSeconds]))
			least = min(least, w.enter(node, got, w.cut*windowSeconds))
			if got <= w.accepted && !stuck {
				stuck = true
				found.add("%v is catching up, and its backlog did not shrink from %v to %v", oneNode(node), w.from, w.to)
			}
		}
		if down(least) < leastShare {
			short = append(short, node)
		}
	}

	worst, slowest, boundShare := &windows[0], &windows[0], math.Inf(1)
	for i := range windows {
		w := &windows[i]
		if w.share < worst.share {
			worst = w
		}
		if w.shareOf(w.accepted, w.due) < slowest.shareOf(slowest.accepted, slowest.due) {
			slowest = w
		}
		boundShare = min(boundShare, w.shareOf(w.least, w.dueByBound))
		if i%max(5, len(windows)/windowsShown+1) == 0 {
			figures.Windows = append(figures.Windows, Window{
				w.from.Seconds(), down(w.cut), down(w.got / windowSeconds), down(w.accepted / windowSeconds), down(w.share), w.tablet,
			})
		}
	}
	figures.CutPPS, figures.BoundPPS, figures.WorstTablet = down(worst.cut), down(worst.bound), worst.tablet
	figures.FoundPPS = down(max(worst.cut, j.found))
	figures.WorstPPS, figures.Share = down(worst.got/windowSeconds), down(worst.share)
	figures.MeanPPS, figures.MeanShare = down(whole.got/float64(j.judgedSeconds)), down(whole.share)
	figures.BoundShare, figures.AcceptShare = down(boundShare), down(slowest.shareOf(slowest.accepted, slowest.due))
	j.groupFigures(figures, worst)
	if figures.Share > 1.01 {
		j.note("the settled share is above 1 because a backlog from earlier was draining all through the judged time")
	}
	if figures.Share < leastShare {
		found.add("%v got %.0f packets/s from %v to %v, %.1f%% of what was due with %s",
			oneNode(worst.tablet), figures.WorstPPS, worst.from, worst.to, 100*figures.Share, j.describeCut(worst))
		if first := slices.IndexFunc(windows, func(w window) bool { return down(w.share) < leastShare }); len(short) > 1 || &windows[first] != worst {
			found.add("in all, %v got under 85%% of what was due, from %v on", short, windows[first].from)
		}
	}
	if figures.AcceptShare < leastShare {
		found.add("the post accepted %.0f packets/s from %v to %v, %.1f%% of what was due with %s",
			slowest.accepted/windowSeconds, slowest.from, slowest.to, 100*figures.AcceptShare, j.describeCut(slowest))
	}
}

// liveGain counts the bytes that a node's live readers got between two times, past those that its other reader had by then.
// Pages move a state over updates that never came, so that counts for no more than the post accepted meanwhile.
func (j *judge) liveGain(node int) func(from, to time.Duration, had int64) int64 {
	latest, state := curve{}, curve{line: j.readers[node].line}
	for _, latest = range j.latestCurves(j.end, func(other int) bool { return other == node }) {
		break
	}
	for _, got := range j.run.States {
		if got.Node == node && !got.Joined && got.At < j.disturbed {
			state.steps = advance(state.steps, got.At, min(got.Seq, uint64(len(state.line.updates))))
		}
	}
	return func(from, to time.Duration, had int64) int64 {
		return max(latest.gainBeyond(from, to, had), min(state.gainBeyond(from, to, had), j.stream.acceptedBy(to)-j.stream.acceptedBy(from)))
	}
}

// gainBeyond counts from a reader's first step, if that came later.
func (c curve) gainBeyond(from, to time.Duration, had int64) int64 {
	if len(c.steps) == 0 {
		return 0
	}
	return max(c.bytesAt(to)-max(c.bytesAt(max(from, c.steps[0].at)), had), 0)
}

func (j *judge) describeCut(w *window) string {
	if load := j.offered(w.from, w.to); j.found > w.cut+1 && (load.flatOut > 0 || load.packets > w.cut*windowSeconds) {
		return fmt.Sprintf("a cut of %.0f, where better links give %.0f", w.cut, j.found)
	}
	return fmt.Sprintf("a cut of %.0f", w.cut)
}

func (j *judge) window(from time.Duration, seconds int) window {
	w := window{from: from, to: from + time.Duration(seconds)*time.Second, share: math.Inf(1), least: math.Inf(1)}
	w.cut, w.bound = j.mesh.mean(from, seconds)
	w.accepted = packets(j.stream.acceptedBy(w.to) - j.stream.acceptedBy(from))
	w.due, w.eased = j.due(from, w.to, w.cut)
	w.dueByBound, _ = j.due(from, w.to, w.bound)
	return w
}

// due is the packets that a window must carry. What is on its way at its end normally makes up for what
// was at its start. It does not for 5 s of a rise in the load, for one update of a handful, nor for a
// feed's last photos, so the window is eased by those, though never by more than its last 5 s.
func (j *judge) due(from, to time.Duration, capacity float64) (due float64, eased bool) {
	due, spared := j.target(from, to, capacity), 0.0
	if load := j.offered(from, to); due < fewUpdates*packets(int64(load.meanBytes)) {
		spared = packets(int64(load.mostBytes))
	} else if due > 0 && j.scenario.Load[j.loadAt(to)].Feed != nil {
		spared = max(0, due-(load.packets-j.largeOnTheirWay(to, due, capacity)))
	}
	for _, load := range j.loadsAround(from, to) {
		if from < load.At && load.At < to {
			span := min(delayLimit, to-load.At)
			spared += max(0, j.target(load.At, load.At+span, capacity)-j.target(load.At-span, load.At, capacity))
		}
	}
	return max(due-spared, j.target(from, to-delayLimit, capacity)), spared > 0
}

// largeOnTheirWay is the packets of the updates that are each over a hundredth of what is due, and were offered so
// shortly before a time that they need not have arrived.
func (j *judge) largeOnTheirWay(at time.Duration, due, capacity float64) (sum float64) {
	first, last := j.offeredBetween(at-delayLimit, at)
	for _, u := range slices.Backward(j.stream.updates[first:last]) {
		size := packets(u.size())
		if size*fewUpdates > due && (at-u.Offered-j.trip).Seconds()*capacity < size {
			sum += size
		}
	}
	return sum
}

// enter counts a tablet in, and returns its share.
func (w *window) enter(node int, got, due float64) float64 {
	share := w.shareOf(got, due)
	if w.least = min(w.least, got); share < w.share || share == w.share && got < w.got {
		w.tablet, w.got, w.share = node, got, share
	}
	return share
}

func (w *window) shareOf(got, due float64) float64 {
	if due == 0 || w.eased && got > due {
		return 1
	}
	return got / due
}

// findCatchingUp excuses, until they are current, the tablets whose backlog at settling is over 45 s of
// their max-flow. The links counted are those of the judged time, since at settling they may have none.
func (j *judge) findCatchingUp() {
	settled, m := j.settled, j.mesh.at(j.judgedFrom)
	graph := flow.New(len(j.readers), m.carrying)
	for node, c := range j.curves(m.timed) {
		excusing := packets(j.stream.acceptedBy(settled)-c.bytesAt(settled)) / catchUpTime.Seconds()
		if excusing <= m.cut.Capacity {
			continue
		}
		if maxFlow := m.maxFlow(graph, node, excusing+1); maxFlow == 0 || maxFlow >= excusing {
			continue
		}
		j.readers[node].current = j.currentAt(c)
	}
}

// maxFlow is what can reach a node from the post over the graph of the links counted, up to a limit.
func (m *moment) maxFlow(graph *flow.Graph, node int, limit float64) float64 {
	return min(graph.MaxFlow([]int{m.post}, node, limit), m.crowd(m.counted).Intake(node))
}

// currentAt is the first second since settling at which a reader is current, or else one past the end.
func (j *judge) currentAt(c curve) time.Duration {
	at, unreachable := j.settled, j.outOfReach(c.line)
	for at <= j.end && j.stream.lag(at, c.bytesAt(at)+unreachable) >= delayLimit-time.Second {
		at += time.Second
	}
	return at
}

// postRefilled gives a post the excuse that a tablet has, since it may accept nothing until it has the whole log. If
// it lacked over 45 s of its max-flow at settling, this is when it went on, or should have at 85% of that flow.
func (j *judge) postRefilled() time.Duration {
	settled := j.settled
	m, accepted := j.mesh.at(settled+catchUpTime), j.stream.acceptedBy(settled)
	if j.mesh.postDamaged > settled {
		return 0 // it has been the post all along, with its log
	}
	var backlog float64
	var holders []int
	var most int64
	for node, c := range j.curves(func(node int) bool { return m.connected[node] }) {
		has := c.bytesAt(settled)
		if wiped := j.mesh.disks[node].wiped; wiped >= 0 && has == c.bytesAt(wiped) {
			has = 0 // its reader is ahead of its disk
		}
		if node == m.post {
			backlog = packets(accepted - has)
		} else if has > most {
			most, holders = has, []int{node}
		} else if has == most {
			holders = append(holders, node)
		}
	}
	next := sort.Search(len(j.stream.accepted), func(i int) bool { return j.stream.accepted[i].ack.At > settled })
	maxFlow := flow.New(len(j.readers), m.counted).MaxFlow(holders, m.post, math.Inf(1))
	if maxFlow == 0 || backlog <= maxFlow*catchUpTime.Seconds() {
		return 0
	}
	refilled := settled + time.Duration(backlog/(leastShare*maxFlow)*float64(time.Second))
	if next < len(j.stream.accepted) {
		refilled = min(refilled, j.stream.accepted[next].ack.At)
	}
	return refilled
}
