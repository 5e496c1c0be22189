package scenario

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// eventKeys is what each kind of event takes besides at and do.
var eventKeys = map[Kind][]string{
	SetLink:   {"a", "b", "pps", "loss", "latency", "jitter"},
	Move:      {"nodes", "by", "speed"},
	Churn:     {"for", "share"},
	Partition: {"nodes"},
	Heal:      {},
	Crash:     {"nodes"},
	PowerLoss: {"nodes"},
	Restart:   {"nodes", "disk"},
	Snapshot:  {"nodes"},
	Corrupt:   {"nodes"},
	Promote:   {"spare"},
	Pause:     {"nodes"},
	Resume:    {"nodes"},
}

func (s *Scenario) readEvents(v value) {
	type placed struct {
		Event
		source value
	}
	var events []placed
	for _, item := range v.list("an event") {
		events = append(events, placed{s.readEvent(item), item})
	}
	slices.SortStableFunc(events, func(a, b placed) int { return cmp.Compare(a.At, b.At) })

	copied := map[int]bool{}
	for _, event := range events {
		for _, node := range event.Nodes {
			if event.Do == Snapshot {
				copied[node] = true
			}
			if event.Disk == DiskOld && !copied[node] {
				event.source.fail("node %d restarts on an old disk, but has had no snapshot", node)
			}
		}
		s.Events = append(s.Events, event.Event)
	}
}

func (s *Scenario) readEvent(v value) Event {
	if v.node.Kind != yaml.MappingNode {
		v.mustBe("a mapping, such as {at: 5s, do: heal}")
	}
	do := v.required("do")
	event := Event{Do: Kind(do.text(""))}
	keys, known := eventKeys[event.Do]
	if !known {
		var kinds []string
		for _, kind := range slices.Sorted(maps.Keys(eventKeys)) {
			kinds = append(kinds, string(kind))
		}
		do.mustBe("one of " + strings.Join(kinds, ", "))
	}
	v.name = "the " + string(event.Do) + " event"
	v.allow(append([]string{"at", "do"}, keys...)...)
	event.At = v.required("at").duration(0)
	if slices.Contains(keys, "nodes") {
		event.Nodes = s.readNodes(v.required("nodes"))
	}

	switch event.Do {
	case SetLink:
		event.A, event.B, event.PPS = s.node(v.required("a")), s.node(v.required("b")), v.required("pps").rate()
		if event.A == event.B {
			v.fail("node %d is linked to itself", event.A)
		}
		if loss := v.key("loss"); loss.present() {
			event.Loss = new(loss.number(0, 0, 1))
		}
		if latency := v.key("latency"); latency.present() {
			event.Latency = new(latency.duration(0))
		}
		if jitter := v.key("jitter"); jitter.present() {
			event.Jitter = new(jitter.duration(0))
		}
	case Move:
		event.By, event.Speed = v.required("by").point(), v.required("speed").number(1, 0.001, MaxMetres)
		if s.Positions == nil {
			v.fail("move needs positions, and this scenario has links")
		}
	case Churn:
		event.For, event.Share = v.required("for").duration(0), v.required("share").number(0, 0, 1)
	case Restart:
		event.Disk = DiskState(v.key("disk").text(string(DiskKept)))
		if !slices.Contains([]DiskState{DiskKept, DiskEmpty, DiskOld}, event.Disk) {
			v.key("disk").mustBe("kept, empty or old")
		}
	case Promote:
		if spare := v.key("spare"); spare.present() {
			event.Spare = new(s.node(spare))
		}
	}
	return event
}

// readNodes returns each listed node once, in order.
func (s *Scenario) readNodes(v value) []int {
	var nodes []int
	for _, item := range v.list("each of nodes") {
		nodes = append(nodes, s.node(item))
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
