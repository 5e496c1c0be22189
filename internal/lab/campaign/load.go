package campaign

import (
	"math"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
)

// feedRate is the most updates a second that a feed keeps up. That fills a slow link. Compressing enough to
// fill a fast one would take most of the campaign's time.
const feedRate = 800

func (d *drawing) drawLoad() {
	d.UrgentEvery = pick[uint64](d, 0, 0, 0, 0, 3, 50)
	if d.oneIn(4) {
		d.drawUnevenLoad()
		return
	}
	kind, mixed := fullPackets, d.oneIn(2)
	for at := time.Duration(0); at < d.faultsEnd; at += d.between(2*time.Second, 40*time.Second) {
		if mixed {
			kind = d.drawUpdates()
		}
		load := kind
		if load.At, load.Max = at, d.oneIn(6) && load.Feed == nil; load.Feed != nil {
			load.PPS = pick(d, 2, 30, 100, 200, float64(feedRate))
		} else if !load.Max {
			load.PPS = math.Ceil(pick(d, 2, 20, 30, 100, 100, 300.0) / packetsEach(load))
		}
		if at > 0 && d.oneIn(4) {
			load.Max, load.PPS = false, 0
		}
		d.Scenario.Load = append(d.Scenario.Load, load)
	}
}

var fullPackets = scenario.Load{LeastBytes: packet.Capacity, MostBytes: packet.Capacity}

// drawUpdates picks what updates are like: random bytes of some sizes, text that compresses, or a mixture.
func (d *drawing) drawUpdates() scenario.Load {
	if d.oneIn(3) {
		return scenario.Load{Feed: &scenario.Feed{Name: pick(d, scenario.Chatter, scenario.ChatterAndPhotos)}}
	}
	sizes := pick(d, [2]int{1, 200}, [2]int{100, 100}, [2]int{1, 3000}, [2]int{1000, 1050}, [2]int{2000, 20_000})
	return scenario.Load{LeastBytes: sizes[0], MostBytes: sizes[1]}
}

// packetsEach is about how many packets a random update takes. It counts a small one as a whole packet.
func packetsEach(load scenario.Load) float64 {
	return max(1, float64(load.LeastBytes+load.MostBytes)/2/packet.Capacity)
}

// spell is some seconds of a load that is a share of the cut.
type spell struct{ seconds, share float64 }

// drawUnevenLoad draws a day's load: it averages at most 70% of the cut, and its bursts far exceed it.
func (d *drawing) drawUnevenLoad() {
	steady := d.uniform(0.1, 0.4)
	trickle := func() []spell { return []spell{{1000, d.uniform(0.05, 0.3)}} }
	storm := func() []spell {
		peak := spell{d.uniform(1, 6), d.uniform(1.5, 4)}
		return []spell{{peak.share*peak.seconds/d.uniform(0.3, 0.65) - peak.seconds, 0.01}, peak}
	}
	shift := func() []spell { return []spell{{d.uniform(3, 40), pick(d, 0, 0.1, 0.4, 0.7)}} }
	photo := func() []spell { return []spell{{d.uniform(15, 40), steady}, {0.25, d.uniform(4, 16)}} }

	s, cut, next := d.Scenario, d.firstCut(), pick(d, trickle, storm, storm, shift, photo, photo)
	s.Radio.LossBurst = pick(d, 1, 1, 3, 10.0)
	load := fullPackets
	if d.oneIn(4) {
		load = d.drawUpdates()
	}
	if cut /= packetsEach(load); load.Feed != nil {
		cut = feedRate / 2
	}
	// The first spell is cut short, or few bursts would fall among the faults.
	for at, part := time.Duration(0), d.Float64(); at < s.Duration; {
		for _, spell := range next() {
			if load.At, load.PPS = at, math.Round(spell.share*cut); at < s.Duration {
				s.Load = append(s.Load, load)
			}
			at, part = at+time.Duration(math.Ceil(part*spell.seconds*1000))*time.Millisecond, 1
		}
	}
}

func (d *drawing) uniform(least, most float64) float64 { return least + (most-least)*d.Float64() }

// firstCut is the cut over all the pairs that are in reach at the start.
func (d *drawing) firstCut() float64 {
	s := d.Scenario
	var edges []flow.Edge
	for _, link := range s.Links {
		edges = append(edges, flow.Edge{A: link.A, B: link.B, Capacity: link.PPS})
	}
	for a, from := range s.Positions {
		for b, to := range s.Positions[:a] {
			if rate := s.Radio.RateAt(math.Hypot(from[0]-to[0], from[1]-to[1])); rate > 0 {
				edges = append(edges, flow.Edge{A: b, B: a, Capacity: rate})
			}
		}
	}
	return flow.New(s.Nodes, edges).MinCut(0).Capacity * (1 - s.Radio.Loss)
}
