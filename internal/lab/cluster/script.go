package cluster

import (
	"context"
	"fmt"
	"time"

	"tidecast/internal/lab/scenario"
)

// script hands the scenario's events to the nodes that they name. The air plays the other events itself.
type script struct {
	*box
	events []scenario.Event // still to come
	post   int
}

// step is an event as one node takes it.
type step struct {
	scenario.Event
	number int // tells this event's random draws from the others'
}

// next takes the first event, and returns the nodes that it names.
func (s *script) next() (step, []int) {
	event := s.events[0]
	s.events = s.events[1:]
	if event.Spare != nil {
		s.post = *event.Spare
	}
	switch event.Do {
	case scenario.Promote:
		return step{event, len(s.events)}, []int{s.post}
	case scenario.Move, scenario.Partition:
		return step{Event: event}, nil
	}
	return step{event, len(s.events)}, event.Nodes
}

// skipTo takes the events up to and including that time, and returns them by node.
func (s *script) skipTo(at time.Duration) map[int][]step {
	steps := map[int][]step{}
	for len(s.events) > 0 && s.events[0].At <= at {
		step, nodes := s.next()
		for _, node := range nodes {
			steps[node] = append(steps[node], step)
		}
	}
	return steps
}

func (s *script) play(ctx context.Context) {
	for len(s.events) > 0 && s.sleepUntil(ctx, s.events[0].At) {
		step, nodes := s.next()
		if step.Do == scenario.Promote && step.Spare == nil && s.publisher != nil {
			nodes[0], _ = s.publisher.current() // a spare may have taken over by itself
		}
		for _, node := range nodes {
			if m := s.byNode[node]; m != nil {
				m.steps <- step
			}
		}
		s.Watcher.Note(step.At, describe(step.Event))
	}
}

func describe(event scenario.Event) string {
	text := string(event.Do)
	switch {
	case event.Do == scenario.SetLink:
		text += fmt.Sprintf(" %d-%d at %g packets/s", event.A, event.B, event.PPS)
	case event.Spare != nil:
		text += " " + nodeName(*event.Spare)
	case len(event.Nodes) > 3:
		text += fmt.Sprintf(" %d nodes", len(event.Nodes))
	default:
		for _, node := range event.Nodes {
			text += " " + nodeName(node)
		}
	}
	if event.Do == scenario.Restart {
		text += fmt.Sprintf(", disk %s", event.Disk)
	}
	return text
}
