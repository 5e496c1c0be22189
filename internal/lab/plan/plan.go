package plan

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/flow"
	names "tidecast/internal/base/site"
	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/places"
)

const (
	// share is how much of its narrowest cut a mesh is promised to deliver.
	share = 0.85
	// trialTime is the minute in which a mesh settles, and enough after it to be judged.
	trialTime = 85 * time.Second
	// keptUp is the share of the rate that the worst tablet must get in a trial.
	keptUp = 0.98
	// roundingRoom covers what a relay's links lose when its place is rounded.
	roundingRoom = 1.001
)

// Plan is what a site can carry, and the relays that it needs for a rate.
type Plan struct {
	Places []places.Place // the post is first
	Load
	Radio scenario.Radio
	Cells []scenario.Cell // of places

	OutOfReach []int
	// Narrowest is the cut among the places in reach, over the best links that were found. Its ends are indexes of Places.
	Narrowest flow.Cut
	// Relays make the cut enough, and then it is at least RelievedCut. That is 0 if no relays were found that do.
	Relays      []places.Place
	RelievedCut float64

	linked site // with the relays, if any
}

// Survey finds what the places can carry as they are.
func Survey(all []places.Place, radio scenario.Radio, load Load, cells ...scenario.Cell) (*Plan, error) {
	if len(all) < 3 {
		return nil, fmt.Errorf("a site needs the post and at least two tablets, and this has %d places", len(all))
	}
	p := &Plan{Places: all, Load: load, Radio: radio, Cells: cells}
	if _, err := p.Scenario(""); err != nil {
		return nil, err
	}
	whole := p.site(math.Inf(1))
	if each := p.channelShare(whole); each < p.Need() {
		return nil, fmt.Errorf("the radio's shared channel gives each tablet %.0f packets a second, and that rate needs %.0f; relays cannot add to it, so try a lower --rate%s",
			wholePart(each), math.Ceil(p.Need()), strings.TrimSuffix("\n"+p.groupWords(whole), "\n"))
	}
	inReach := whole.reached(whole.pairs)
	var reached []int
	for node := range all {
		if inReach[node] {
			reached = append(reached, node)
		} else {
			p.OutOfReach = append(p.OutOfReach, node)
		}
	}
	if len(reached) == 1 {
		return p, nil
	}
	s := whole.only(func(node int) bool { return inReach[node] })
	s.need = flow.New(len(reached), s.pairs).MinCut(0).Capacity
	s = s.linkedAfresh()
	p.linked, p.Narrowest.Capacity = s, s.Cut
	for _, e := range s.crossing() {
		p.Narrowest.Edges = append(p.Narrowest.Edges, flow.Edge{A: reached[e.A], B: reached[e.B], Capacity: e.Capacity})
	}
	for node, side := range s.Side {
		if side != s.Side[0] {
			p.Narrowest.Beyond = append(p.Narrowest.Beyond, reached[node])
		}
	}
	return p, nil
}

func (p *Plan) site(need float64) site {
	var points []scenario.Point
	for _, place := range p.Places {
		points = append(points, p.Places[0].OffsetTo(place))
	}
	return site{radio: &p.Radio, need: need}.with(points...)
}

// Enough reports that the places need no relay.
func (p *Plan) Enough() bool { return p.OutOfReach == nil && p.Narrowest.Capacity >= p.Need() }

// Propose finds the fewest relays that it can for a cut, and reports whether it found any that will do.
func (p *Plan) Propose(cut float64) bool {
	fastest := slices.MaxFunc(p.Radio.RateByRange, func(a, b scenario.RangeRate) int { return int(a.PPS - b.PPS) }).PPS
	if cut > float64(p.Radio.MaxLinks)*fastest*(1-p.Radio.Loss) {
		return false
	}
	s, found := p.site(cut * roundingRoom).linkedAfresh().relieved()
	if !found || p.channelShare(s) < p.Need() {
		return false
	}
	taken := map[string]bool{}
	for _, place := range p.Places {
		taken[names.FolderName(place.Name)] = true
	}
	p.linked, p.Relays, p.RelievedCut = s, nil, s.Cut
	for number, points := 1, s.points[len(p.Places):]; len(points) > 0; number++ {
		relay := p.Places[0].At(points[0])
		if relay.Name = fmt.Sprint("Relay ", number); !taken[names.FolderName(relay.Name)] {
			p.Relays, points = append(p.Relays, relay), points[1:]
		}
	}
	return true
}

// Scenario is the trial of the places and the relays at the rate.
func (p *Plan) Scenario(name string) (*scenario.Scenario, error) {
	s := scenario.New()
	s.Name, s.Duration, s.Radio, s.Cells = name, trialTime, p.Radio, p.Cells
	s.Load = []scenario.Load{p.offered()}
	return s, s.Place(slices.Concat(p.Places, p.Relays))
}

// ConfirmedBy reports that a trial kept every promise, and that every tablet got the whole rate.
func (p *Plan) ConfirmedBy(trial *check.Result) bool {
	return trial.OK() && trial.Settled != nil && p.delivered(trial.Settled) >= keptUp*p.Rate
}
