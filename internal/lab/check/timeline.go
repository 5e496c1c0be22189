package check

import (
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// A replay has no more frames than this, nor more nodes in all its frames together.
const (
	mostFrames     = 150
	mostNodeFrames = 200_000
)

// rateSpan is long enough that the worst tablet's rate is not just the luck of one batch.
const rateSpan = 4 * time.Second

// Lags that are not times.
const (
	NotRunning = -1
	CutOff     = -2
)

// Timeline is the run over time, for a report to draw.
type Timeline struct {
	Scenario *scenario.Scenario
	Seconds  []Second
	Frames   []Frame
	Traffic  []record.Traffic
}

// Second is the state at one whole second, and the rates over rateSpan around it.
type Second struct {
	Cut, Bound            float64
	Offered               float64 // or -1 when flat out
	Accepted, Worst, Mean float64 // Worst and Mean are over connected tablets
	WorstLagS, MeanLagS   float64 // the age of the oldest accepted update that a tablet lacks
	Connected, Unattached int
}

// Frame is the site at one whole second.
type Frame struct {
	Second    int
	Post      int
	Positions []scenario.Point // none if the scenario lists links
	Held      []flow.Edge
	Cut       flow.Cut
	LagS      []float32 // for each node, or NotRunning or CutOff
}

func rateAround(at time.Duration, bytesBy func(time.Duration) int64) float64 {
	return packets(bytesBy(at+rateSpan/2)-bytesBy(at-rateSpan/2)) / rateSpan.Seconds()
}

func (j *judge) timeline() Timeline {
	moments := j.mesh.moments
	t := Timeline{Scenario: j.scenario, Seconds: make([]Second, len(moments)), Traffic: j.run.Traffic}
	stride := 1 + len(moments)/max(2, min(mostFrames, mostNodeFrames/len(j.readers)))
	for second, m := range moments {
		at := time.Duration(second) * time.Second
		load := j.offered(at-rateSpan/2, at+rateSpan/2)
		if load.packets /= rateSpan.Seconds(); load.flatOut > 0 {
			load.packets = -1
		}
		t.Seconds[second] = Second{
			Cut: m.cut.Capacity, Bound: m.bound, Offered: load.packets, Connected: m.tablets, Unattached: m.unattached,
			Accepted: rateAround(at, j.stream.acceptedBy),
		}
		if second%stride == 0 {
			t.Frames = append(t.Frames, Frame{second, m.post, m.positions, m.held, m.cut, make([]float32, len(j.readers))})
		}
	}
	measured := make([]bool, len(moments))
	for node, c := range j.curves(everyNode) {
		for second, m := range moments {
			at := time.Duration(second) * time.Second
			lag, got := j.stream.lag(at, c.bytesAt(at)).Seconds(), rateAround(at, c.bytesAt)
			switch s := &t.Seconds[second]; {
			case m.tablet(node):
				if !measured[second] || got < s.Worst {
					s.Worst, measured[second] = got, true
				}
				s.WorstLagS = max(s.WorstLagS, lag)
				s.Mean += got / float64(m.tablets)
				s.MeanLagS += lag / float64(m.tablets)
			case !m.running[node]:
				lag = NotRunning
			case !m.connected[node]:
				lag = CutOff
			}
			if second%stride == 0 {
				t.Frames[second/stride].LagS[node] = float32(lag)
			}
		}
	}
	return t
}
