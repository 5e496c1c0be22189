package report

import (
	"bytes"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
)

// replay is the site over time.
type replay struct {
	Metres bool     `json:"metres"` // else the places are only a drawing
	Pairs  [][2]int `json:"pairs"`  // every pair that is held in some frame
	Frames []frame  `json:"frames"`
	Names  []string `json:"names"`
}

type frame struct {
	Second int `json:"second"`
	Post   int `json:"post"`
	// Places are left out where nobody has moved since the last frame.
	Places [][2]int `json:"places,omitempty"`
	// Loads has a character for each pair: a space if it is not held, else its busier direction's tenths
	// of air time as a digit. Pairs past its end are not held.
	Loads string `json:"loads"`
	// Lags is hundredths of a second for each node, or check.NotRunning or check.CutOff.
	Lags   []int    `json:"lags"`
	Cut    [][3]int `json:"cut"` // each link's ends and capacity
	CutPPS int      `json:"cutPPS"`
	Beyond int      `json:"beyond"`
}

func replayOf(t check.Timeline) replay {
	r := replay{Metres: t.Scenario.Positions != nil, Pairs: [][2]int{}, Names: t.Scenario.Names}
	index, traffic := map[[2]int]int{}, t.Traffic
	var placed []scenario.Point
	for i, f := range t.Frames {
		out := frame{Second: f.Second, Post: f.Post, Cut: [][3]int{}, CutPPS: int(math.Round(f.Cut.Capacity)), Beyond: len(f.Cut.Beyond)}
		if i == 0 && !r.Metres {
			out.Places = rounded(draw(t.Scenario))
		} else if !slices.Equal(placed, f.Positions) {
			out.Places, placed = rounded(f.Positions), f.Positions
		}
		for _, e := range f.Cut.Edges {
			out.Cut = append(out.Cut, [3]int{e.A, e.B, int(math.Round(e.Capacity))})
		}
		for _, lag := range f.LagS {
			if lag > 0 {
				lag = float32(math.Ceil(float64(100 * lag)))
			}
			out.Lags = append(out.Lags, int(lag))
		}

		carried := map[[2]int]int{}
		for ; len(traffic) > 0 && int(traffic[0].At.Round(time.Second)/time.Second) <= f.Second; traffic = traffic[1:] {
			if row := traffic[0]; int(row.At.Round(time.Second)/time.Second) == f.Second {
				pair := [2]int{min(row.From, row.To), max(row.From, row.To)}
				carried[pair] = max(carried[pair], row.Frames)
			}
		}
		out.Loads = r.loads(f.Held, index, func(e flow.Edge) float64 {
			return float64(carried[[2]int{e.A, e.B}]) * (1 - t.Scenario.Radio.Loss) / e.Capacity
		})
		r.Frames = append(r.Frames, out)
	}
	return r
}

func (r *replay) loads(held []flow.Edge, index map[[2]int]int, share func(flow.Edge) float64) string {
	loads := bytes.Repeat([]byte{' '}, len(r.Pairs)+len(held))
	for _, e := range held {
		pair := [2]int{e.A, e.B}
		if _, known := index[pair]; !known {
			index[pair], r.Pairs = len(r.Pairs), append(r.Pairs, pair)
		}
		loads[index[pair]] = '0' + byte(min(max(10*share(e), 0), 9))
	}
	return string(loads[:len(r.Pairs)])
}

func rounded(positions []scenario.Point) [][2]int {
	places := make([][2]int, len(positions))
	for node, at := range positions {
		places[node] = [2]int{int(math.Round(at[0])), int(math.Round(at[1]))}
	}
	return places
}
