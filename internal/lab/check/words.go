package check

import (
	"strings"
	"time"
)

const (
	// An offer of the last moments may still be on its way when publishing stops.
	inFlight = time.Second
	// shortfall is the share of what was offered that must be left behind to be worth a sentence.
	shortfall = 0.01
)

func (j *judge) anyOffered() bool {
	load := j.offered(0, j.end)
	return load.updates > 0 || load.flatOut > 0
}

// unserved lists the tablets that run at the end and got nothing, for whatever reason. It takes in those
// of a site that was offered updates and accepted none.
func (j *judge) unserved() []int {
	unserved, last := []int{}, j.mesh.at(j.end+time.Second)
	if !j.anyOffered() {
		return unserved
	}
	for node, r := range j.readers {
		if last.running[node] && node != last.post && r.length == 0 && len(r.spans) == 0 {
			unserved = append(unserved, node)
		}
	}
	return unserved
}

// inWords says what the promises leave unsaid: they cover only connected tablets, and only what the cut can carry.
func (j *judge) inWords() {
	j.conclude("%s", j.outcome())
	if unserved := tablets(j.result.Unserved); len(unserved) > 0 {
		j.result.whoIsUnserved = j.finding("%v got no update at all", unserved).Text
		j.conclude("%v got no update at all.", unserved)
	}
	j.tellOfPosts()
	j.tellOfAbsences()
	j.tellOfPile()
}

func (j *judge) outcome() string {
	var broken, unjudged []string
	for _, promise := range j.result.Promises.List() {
		if promise.Kept == nil {
			unjudged = append(unjudged, promise.Name)
		} else if !*promise.Kept {
			broken = append(broken, promise.Name)
		}
	}
	switch {
	case len(broken) > 0:
		return "NOT PASSED. Promises broken: " + strings.Join(broken, ", ") + "."
	case len(j.result.Problems) > 0:
		return "NOT PASSED: " + j.result.Problems[0]
	case len(j.result.Unserved) > 0:
		return "NOT PASSED. No promise was broken, but not every tablet was served."
	case len(unjudged) > 0:
		return "Passed. No promise was broken, but " + strings.Join(unjudged, " and ") + " could not be judged."
	}
	return "Passed. Every promise was kept."
}

// absence is what kept one node from the stream, in seconds of the run.
type absence struct {
	cutOff, down int
	downFrom     int  // the second after it last ran
	attached     bool // ever
}

func (j *judge) absences() []absence {
	all := make([]absence, j.scenario.Nodes)
	for second, m := range j.mesh.moments {
		for node := range all {
			a := &all[node]
			a.attached = a.attached || m.attached[node]
			if !m.running[node] {
				a.down++
				continue
			}
			if a.downFrom = second + 1; m.running[m.post] && !m.connected[node] {
				a.cutOff++
			}
		}
	}
	return all
}

// tellOfAbsences names the tablets that had no way to a running post, had no link on it, or stayed down.
func (j *judge) tellOfAbsences() {
	var cutOff, still, unattached, down tablets
	last, longest, firstDown := j.mesh.at(j.end+time.Second), 0, len(j.mesh.moments)
	all := j.absences()
	for node, a := range all {
		if a.cutOff > 0 {
			cutOff, longest = append(cutOff, node), max(longest, a.cutOff)
		}
		if node == last.post {
			continue
		}
		if !a.attached {
			unattached = append(unattached, node)
		}
		if !last.running[node] {
			down, firstDown = append(down, node), min(firstDown, a.downFrom)
		} else if last.running[last.post] && !last.connected[node] {
			still = append(still, node)
		}
	}
	if len(cutOff) > 0 {
		j.conclude("Cut off from the post for up to %d s: %v.", longest, cutOff)
	}
	if len(still) > 0 {
		j.conclude("Still cut off at the end: %v.", still)
	}
	if len(unattached) > 0 {
		j.conclude("Never attached to the post: %v.", unattached)
	}
	if len(down) > 0 {
		since := "since"
		if len(down) > 1 {
			since = "the first of them since"
		}
		j.conclude("Still down or paused at the end: %v, %s %v.", down, since, time.Duration(firstDown)*time.Second)
	}
	if !last.running[last.post] {
		j.conclude("The post was down for %d s, and still is at the end.", all[last.post].down)
	}
}

// tellOfPile tells of a numbered load that was left in the publisher's pile.
func (j *judge) tellOfPile() {
	stop := min(j.scenario.Duration, j.end)
	due, got, seconds := j.offered(0, stop-inFlight).updates, 0.0, 0.0
	accepted := j.stream.accepted
	for i, load := range j.scenario.Load {
		until := stop
		if i+1 < len(j.scenario.Load) {
			until = min(stop, j.scenario.Load[i+1].At)
		}
		if load.Max || load.PPS == 0 || until <= load.At {
			continue
		}
		seconds += (until - load.At).Seconds()
		for ; len(accepted) > 0 && accepted[0].Offered < until; accepted = accepted[1:] {
			if accepted[0].Offered >= load.At {
				got++
			}
		}
	}
	if got < (1-shortfall)*due {
		offered := j.offered(0, stop).updates
		j.conclude("The site carried less than was offered: %.0f of %.0f updates, or %.4g of %.4g a second.",
			got, offered, got/seconds, offered/seconds)
	}
}
