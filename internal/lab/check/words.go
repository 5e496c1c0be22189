package check

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// tabletsNamed is how many tablets a sentence lists.
	tabletsNamed = 8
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
	tablets, last := []int{}, j.mesh.at(j.end+time.Second)
	if !j.anyOffered() {
		return tablets
	}
	for node, r := range j.readers {
		if last.running[node] && node != last.post && r.length == 0 && len(r.spans) == 0 {
			tablets = append(tablets, node)
		}
	}
	return tablets
}

func (r *Result) whoIsUnserved() string { return someTablets(r.Unserved) + " got no update at all" }

// inWords says what the promises leave unsaid: they cover only connected tablets, and only what the cut can carry.
func (j *judge) inWords() []string {
	sentences := []string{j.outcome()}
	if len(j.result.Unserved) > 0 {
		sentences = append(sentences, j.result.whoIsUnserved()+".")
	}
	return append(append(sentences, j.cutOff()...), j.carried()...)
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

// cutOff tells of the running tablets that had no way to a running post, and of a post that was down.
func (j *judge) cutOff() (sentences []string) {
	seconds, postDown := make([]int, j.scenario.Nodes), 0
	isCutOff := func(m *moment, node int) bool { return m.running[m.post] && m.running[node] && !m.connected[node] }
	for _, m := range j.mesh.moments {
		if !m.running[m.post] {
			postDown++
		}
		for node := range seconds {
			if isCutOff(m, node) {
				seconds[node]++
			}
		}
	}
	var ever, still []int
	longest, last := 0, j.mesh.at(j.end+time.Second)
	for node, count := range seconds {
		if count > 0 {
			ever, longest = append(ever, node), max(longest, count)
		}
		if isCutOff(last, node) {
			still = append(still, node)
		}
	}
	if len(ever) > 0 {
		sentences = append(sentences, fmt.Sprintf("Cut off from the post for up to %d s: %s.", longest, someTablets(ever)))
	}
	if len(still) > 0 {
		sentences = append(sentences, fmt.Sprintf("Still cut off at the end: %s.", someTablets(still)))
	}
	if !last.running[last.post] {
		sentences = append(sentences, fmt.Sprintf("The post was down for %d s, and still is at the end.", postDown))
	}
	return sentences
}

// carried tells of a numbered load that was left in the publisher's pile.
func (j *judge) carried() []string {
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
	if got >= (1-shortfall)*due {
		return nil
	}
	offered := j.offered(0, stop).updates
	return []string{fmt.Sprintf("The site carried less than was offered: %.0f of %.0f updates, or %.4g of %.4g a second.",
		got, offered, got/seconds, offered/seconds)}
}

func someTablets(nodes []int) string {
	if len(nodes) == 1 {
		return fmt.Sprintf("1 tablet (node %d)", nodes[0])
	}
	var names []string
	for _, node := range nodes[:min(len(nodes), tabletsNamed)] {
		names = append(names, strconv.Itoa(node))
	}
	list := strings.Join(names, ", ")
	if more := len(nodes) - len(names); more > 0 {
		list += fmt.Sprintf(" and %d more", more)
	}
	return fmt.Sprintf("%d tablets (nodes %s)", len(nodes), list)
}
