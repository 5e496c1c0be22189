// Package anysite draws small sites of every shape on every kind of radio, for sweeps and campaigns.
package anysite

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/layout"
)

const (
	ms = time.Millisecond
	// longestLap keeps paths short enough for physics to allow the delay promise.
	longestLap = 1500 * ms
	mostHops   = 50
	// relayTime is about what a node adds to a hop.
	relayTime = 15 * ms
	duration  = 120 * time.Second
)

// Radio is a kind of radio, and the disks that go with it.
type Radio struct {
	Name                      string
	Latency, Jitter, SyncTime time.Duration
	Loss                      float64
}

// Radios are the kinds of radio.
var Radios = []Radio{
	{"near", 2 * ms, 2 * ms, 5 * ms, 0.01},
	{"slow", 25 * ms, 10 * ms, 40 * ms, 0.05},
	{"far", 80 * ms, 20 * ms, 100 * ms, 0.02},
	{"lossy", 10 * ms, 5 * ms, 20 * ms, 0.20},
}

// Fit gives a scenario this radio.
func (r Radio) Fit(s *scenario.Scenario) {
	s.Radio.Latency, s.Radio.Jitter, s.Radio.Loss, s.Disk.SyncTime = r.Latency, r.Jitter, r.Loss, r.SyncTime
}

// Hops is the longest lap that leaves room for the delay promise.
func (r Radio) Hops() int {
	hop := float64(r.Latency+r.Jitter/2+relayTime) * (1 + 3*r.Loss)
	return min(int(float64(longestLap)/hop), mostHops)
}

// Shape is a kind of layout in which no node has more pairs than slots.
type Shape struct {
	Kind string
	// Nodes is the largest such site whose laps are within that many hops.
	Nodes func(hops int) int
}

// Shapes are the shapes of site.
var Shapes = []Shape{
	{"ring", func(hops int) int { return hops }},
	{"three-ways", func(hops int) int { return 4 + hops*3/4 }},
	{"loops", func(hops int) int { return 1 + 3*max(hops/4, 3) }},
	{"lake", func(hops int) int { return 2 * min(hops, 22) }},
	{"levee", func(hops int) int { return 4 * min(hops/2, 12) }},
	{"patchy", func(hops int) int { return 5 * min(hops/2, 8) }},
	{"bridges", func(int) int { return 45 }},
	{"tight", func(int) int { return 36 }},
	{"mixed", func(int) int { return 36 }},
	{"chain", func(hops int) int { return hops / 2 }},
	{"lasso", func(hops int) int { return hops * 3 / 4 }},
	{"lopsided", func(hops int) int { return hops * 2 / 3 }},
	{"zigzag", func(hops int) int { return hops * 2 / 3 }},
	{"chords", func(hops int) int { return hops }},
}

// Draw returns two minutes on one site, offered that share of its cut, or flat out if the share is 0.
func Draw(shape Shape, radio Radio, seed uint64, share float64) (*scenario.Scenario, error) {
	s := scenario.New()
	s.Name, s.Duration = fmt.Sprintf("%s-%s-%d", shape.Kind, radio.Name, seed), duration
	radio.Fit(s)
	name := fnv.New64a()
	_, _ = name.Write([]byte(s.Name)) // never fails
	random, most := rand.New(rand.NewPCG(name.Sum64(), 0)), shape.Nodes(radio.Hops())
	s.Nodes, s.Layout = max(most-random.IntN(most/4+1), layout.LeastNodes(shape.Kind)), &layout.Spec{Kind: shape.Kind}
	if err := s.Reseed(random.Uint64() >> 32); err != nil {
		return nil, err
	}
	s.Load = []scenario.Load{{Max: share == 0, PPS: math.Round(share * Cut(s)), LeastBytes: packet.Capacity, MostBytes: packet.Capacity}}
	return s, nil
}

// All draws one site for each shape and radio.
func All(seed uint64, share float64) (sites []*scenario.Scenario, err error) {
	for _, shape := range Shapes {
		for _, radio := range Radios {
			s, err := Draw(shape, radio, seed, share)
			if err != nil {
				return nil, err
			}
			sites = append(sites, s)
		}
	}
	return sites, nil
}

// Cut is the smallest cut over a scenario's listed pairs, less loss.
func Cut(s *scenario.Scenario) float64 {
	edges := make([]flow.Edge, len(s.Links))
	for i, link := range s.Links {
		edges[i] = flow.Edge{A: link.A, B: link.B, Capacity: link.PPS * (1 - s.Radio.Loss)}
	}
	return flow.New(s.Nodes, edges).MinCut(0).Capacity
}
