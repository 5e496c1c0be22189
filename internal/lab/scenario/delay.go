package scenario

import (
	"fmt"
	"time"

	"go.yaml.in/yaml/v4"
)

// Delay is what a pair adds to a frame's air time, each way.
type Delay struct{ Latency, Jitter time.Duration }

// Delay is that of every pair which has none of its own.
func (r *Radio) Delay() Delay { return Delay{r.Latency, r.Jitter} }

// LeastLatency is the shortest that any pair ever has.
func (s *Scenario) LeastLatency() time.Duration {
	least := s.Radio.Latency
	for _, link := range s.Links {
		if link.Delay != nil {
			least = min(least, link.Delay.Latency)
		}
	}
	for _, event := range s.Events {
		if event.Latency != nil {
			least = min(least, *event.Latency)
		}
	}
	return least
}

// readLink reads [a, b, pps], which a latency may follow, and then a jitter.
func (s *Scenario) readLink(v value) Link {
	const plain = 3
	names, count := []string{"node a", "node b", "pps", "latency", "jitter"}, plain
	if v.present() && v.node.Kind == yaml.SequenceNode {
		count = min(max(len(v.node.Content), plain), len(names))
	}
	fields := v.tuple(names[:count]...)
	link := Link{A: s.node(fields[0]), B: s.node(fields[1]), PPS: fields[2].rate()}
	if count > plain {
		link.Delay = &Delay{fields[plain].duration(0), s.Radio.Jitter}
	}
	if count > plain+1 {
		link.Delay.Jitter = fields[plain+1].duration(0)
	}
	return link
}

func (l Link) text(node func(int) string) string {
	text := fmt.Sprintf("[%s, %s, %s", node(l.A), node(l.B), decimal(l.PPS))
	if l.Delay != nil {
		text += fmt.Sprintf(", %v, %v", l.Delay.Latency, l.Delay.Jitter)
	}
	return text + "]"
}
