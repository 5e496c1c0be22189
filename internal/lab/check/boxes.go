package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/lab/record"
)

// longestSilence is the gap in a box's beats that counts as its death.
const longestSilence = 3 * time.Second

// boxes is what befell the machines, beyond what the scenario ordered.
type boxes struct {
	of      []int // each node's box, or -1 if its records are missing
	missing []int
	mishaps []mishap // in order of time
	died    bool     // so some last rows may be lost
}

type mishapKind uint8

const (
	nodeStopped mishapKind = iota
	nodeStarted
	nodeWiped
	nodeSick
	nodeWell
	diskRotted
	diskShortened
	diskUnwritable
	diskWritable
	boxUnheard
	boxHeard
)

// nodeMishaps are the faults in the records that befall one node or its disk.
var nodeMishaps = map[record.FaultKind]mishapKind{
	record.Wiped: nodeWiped, record.Rotted: diskRotted, record.Shortened: diskShortened,
	record.Unwritable: diskUnwritable, record.Writable: diskWritable, record.Sick: nodeSick, record.Well: nodeWell,
}

type mishap struct {
	at   time.Duration
	kind mishapKind
	node int
	// box stopped or resumed hearing other.
	box, other int
}

func (j *judge) readBoxes() {
	b, run := &j.boxes, j.run
	b.of = slices.Repeat([]int{-1}, j.scenario.Nodes)
	owned := make([][]int, run.Boxes[0].Boxes)
	beats := make([][]record.Beat, len(owned))
	for _, meta := range run.Boxes {
		owned[meta.Box] = meta.Owns
		for node := 0; len(owned) == 1 && len(meta.Owns) == 0 && node < len(b.of); node++ {
			owned[0] = append(owned[0], node)
		}
		for _, node := range owned[meta.Box] {
			b.of[node] = meta.Box
		}
	}
	for _, beat := range run.Beats {
		beats[beat.Box] = append(beats[beat.Box], beat)
	}
	var deaths breaches
	for box := range owned {
		if !slices.ContainsFunc(run.Boxes, func(meta record.Meta) bool { return meta.Box == box }) {
			b.missing = append(b.missing, box)
		} else if run.Boxes[0].Driver != "sim" {
			j.findOutages(box, owned[box], beats[box], &deaths)
		}
	}
	if len(b.missing) > 0 {
		j.problem("the records of %d of the %d boxes are missing: %v", len(b.missing), len(owned), firstFew(b.missing))
	}
	if !slices.ContainsFunc(run.Beats, func(beat record.Beat) bool { return beat.Final }) {
		j.problem("the run did not finish: its records stop at %v", j.end)
	}
	j.report(KindNote, deaths)
	j.readFaults()
	slices.SortStableFunc(b.mishaps, func(x, y mishap) int { return cmp.Compare(x.at, y.at) })
	if run.Boxes[0].Driver != "sim" {
		j.boxHealth(owned, beats)
	}
}

func (j *judge) findOutages(box int, nodes []int, beats []record.Beat, deaths *breaches) {
	all := func(at time.Duration, kind mishapKind) {
		j.boxes.died = true
		for _, node := range nodes {
			j.boxes.mishaps = append(j.boxes.mishaps, mishap{at: at, kind: kind, node: node})
		}
	}
	var last record.Beat
	for _, beat := range beats {
		if beat.At-last.At > longestSilence && !last.Final {
			all(last.At, nodeStopped)
			all(beat.At, nodeStarted)
			deaths.add("box %d was down from %v to %v", box, last.At, beat.At)
		}
		last = beat
	}
	if !last.Final && j.end-last.At > longestSilence {
		all(last.At, nodeStopped)
		deaths.add("box %d was down from %v to the end", box, last.At)
	}
}

// movesCursor is false for a reader's first opening, at the start of the run.
func (j *judge) movesCursor(notice record.Notice) bool {
	return notice.Kind != record.Reopened || notice.At > longestSilence || notice.After > 0 || j.beatsBy(j.boxes.of[notice.Node], notice.At) > 1
}

// beatsBy counts a box's beats up to a time. It beats once before it opens its readers, so any more are of an earlier life.
func (j *judge) beatsBy(box int, at time.Duration) (count int) {
	for _, beat := range j.run.Beats {
		if beat.Box == box && beat.At <= at {
			count++
		}
	}
	return count
}

func (j *judge) readFaults() {
	b := &j.boxes
	for _, notice := range j.run.Notices {
		if notice.Kind == record.Reopened && j.movesCursor(notice) {
			b.died = true
			b.mishaps = append(b.mishaps,
				mishap{at: notice.At, kind: nodeStopped, node: notice.Node}, mishap{at: notice.At, kind: nodeStarted, node: notice.Node})
		}
	}
	var failures, silences breaches
	for _, fault := range j.run.Faults {
		if kind, befallsNode := nodeMishaps[fault.Kind]; befallsNode {
			b.mishaps = append(b.mishaps, mishap{at: fault.At, kind: kind, node: fault.Node})
			continue
		}
		switch fault.Kind {
		case record.Followed: // see findTenures
		case record.Usurped, record.Revoked, record.Forced, record.Dead, record.Revived, record.ToldOfGap, record.ToldToSkip, record.Frozen, record.Thawed: // see findCauses, diedWithItsDisk, checkGapNotices and freezesOf
		case record.Jammed, record.Unjammed: // see districts
		case record.Unreadable, record.Readable: // see mayLackHistory and startedBlind
		case record.Unheard, record.Heard:
			// A box that has finished falls silent without having failed.
			if j.finishedBy(fault.Node, fault.At) {
				continue
			}
			kind := boxHeard
			if fault.Kind == record.Unheard {
				kind = boxUnheard
				silences.add("box %d stopped hearing box %d at %v", fault.Box, fault.Node, fault.At)
			}
			b.mishaps = append(b.mishaps, mishap{at: fault.At, kind: kind, box: fault.Box, other: fault.Node})
		default:
			failures.add("%v failed at %v: %s", oneNode(fault.Node), fault.At, fault.Note)
		}
	}
	j.report(KindProblem, failures)
	j.report(KindNote, silences)
}

func (j *judge) finishedBy(box int, at time.Duration) bool {
	return at >= j.scenario.Duration && slices.ContainsFunc(j.run.Beats, func(beat record.Beat) bool {
		return beat.Box == box && beat.Final && beat.At <= at+longestSilence
	})
}

func (j *judge) boxHealth(owned [][]int, beats [][]record.Beat) {
	health := &Boxes{Count: len(owned), Missing: append([]int{}, j.boxes.missing...), Overloaded: []int{}}
	overloadedBeats := 0
	for box, own := range beats {
		var boxCores, nodeCores float64
		before := overloadedBeats
		for _, beat := range own {
			boxCores += beat.BoxCores / float64(len(own))
			nodeCores += beat.NodeCores / float64(len(own)*max(len(owned[box]), 1))
			health.Lost += beat.Lost
			health.LateS = max(health.LateS, up(beat.Late.Seconds()))
			health.BoxMB = max(health.BoxMB, up(float64(beat.BoxBytes)/1e6))
			health.NodeMB = max(health.NodeMB, up(float64(beat.NodeBytes)/1e6))
			health.PeerBoxes = max(health.PeerBoxes, beat.PeerBoxes)
			if beat.Overloaded {
				overloadedBeats++
			}
		}
		health.BoxCores, health.NodeCores = max(health.BoxCores, up(boxCores)), max(health.NodeCores, up(nodeCores))
		if overloadedBeats > before {
			health.Overloaded = append(health.Overloaded, box)
		}
	}
	if overloadedBeats > 0 {
		j.note("boxes %v were too loaded to keep the emulated rates for %d s in all, so the mesh may be faster than measured",
			firstFew(health.Overloaded), overloadedBeats)
	}
	j.result.Boxes = health
}

// firstFew keeps a list of boxes to one line; result.json has them all.
func firstFew(boxes []int) string {
	const most = 12
	if len(boxes) <= most {
		return fmt.Sprint(boxes)
	}
	return fmt.Sprintf("%v and %d more", boxes[:most], len(boxes)-most)
}
