package anysite

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/lab/scenario"
)

const dayLength = 4 * time.Minute

// dice draws a day.
type dice struct{ *rand.Rand }

func (d dice) between(least, most float64) float64 { return least + (most-least)*d.Float64() }

func seconds(s float64) time.Duration { return time.Duration(s*1000) * time.Millisecond }

// spell is some seconds at a share of the cut.
type spell struct{ lasts, share float64 }

// loads each draw their next few spells. None averages more than 70% of the cut.
var loads = []struct {
	name string
	next func(dice) []spell
}{
	{"storms", func(d dice) []spell {
		storm := spell{d.between(1, 6), d.between(1.5, 4)}
		return []spell{{storm.lasts*storm.share/d.between(0.3, 0.65) - storm.lasts, 0.01}, storm}
	}},
	{"shifts", func(d dice) []spell { return []spell{{d.between(3, 40), []float64{0, 0.1, 0.4, 0.7}[d.IntN(4)]}} }},
	{"photos", func(d dice) []spell { return []spell{{d.between(15, 40), 0.25}, {0.25, d.between(4, 16)}} }},
	// Bursts about a round trip apart, with which a controller could swing.
	{"drumbeat", func(d dice) []spell { return []spell{{d.between(1, 2), 0}, {d.between(0.3, 0.6), 1.8}} }},
	// A load that creeps past the cut, so that no leap announces it.
	{"tide", func(d dice) (spells []spell) {
		for share := 0.1; share < 1.25; share += 0.1 {
			spells = append(spells, spell{d.between(2, 4), share})
		}
		return spells
	}},
}

// troubles each add events to a site. Those that have any end in time for the promises to fall due.
var troubles = []struct {
	name string
	add  func(dice, *scenario.Scenario)
}{
	{"calm", func(dice, *scenario.Scenario) {}},
	{"fades", func(d dice, s *scenario.Scenario) { s.Radio.LossBurst = d.between(3, 10) }},
	{"boat", addBoat},
	{"dips", func(d dice, s *scenario.Scenario) {
		visits(d, 2, 8, func(from, to time.Duration) {
			link := s.Links[d.IntN(len(s.Links))]
			s.Events = append(s.Events, setLink(from, link, assume.SlowestLink), setLink(to, link, link.PPS))
		})
	}},
	{"reboots", func(d dice, s *scenario.Scenario) {
		visits(d, 1, 10, func(from, to time.Duration) {
			nodes := []int{1 + d.IntN(s.Nodes-1)}
			s.Events = append(s.Events, scenario.Event{At: from, Do: scenario.Crash, Nodes: nodes}, scenario.Event{At: to, Do: scenario.Restart, Nodes: nodes})
		})
	}},
}

// visits draws stretches of so many seconds, in the first half of the day.
func visits(d dice, least, most float64, each func(from, to time.Duration)) {
	for from := seconds(d.between(20, 50)); from < dayLength/2; from += seconds(d.between(5, 40)) {
		to := from + seconds(d.between(least, most))
		each(from, to)
		from = to
	}
}

func setLink(at time.Duration, link scenario.Link, pps float64) scenario.Event {
	return scenario.Event{At: at, Do: scenario.SetLink, A: link.A, B: link.B, PPS: pps}
}

// addBoat adds a tablet that comes into weak reach now and then, if any tablet has a slot for it.
func addBoat(d dice, s *scenario.Scenario) {
	pairs := make([]int, s.Nodes)
	for _, link := range s.Links {
		pairs[link.A]++
		pairs[link.B]++
	}
	shore := 1 + slices.Index(pairs[1:], slices.Min(pairs[1:]))
	if pairs[shore] >= s.Radio.MaxLinks {
		return
	}
	link := scenario.Link{A: shore, B: s.Nodes, PPS: assume.SlowestLink}
	s.Nodes, s.Links, s.Layout, s.Events = s.Nodes+1, append(s.Links, link), nil, append(s.Events, setLink(0, link, 0))
	visits(d, 8, 25, func(from, to time.Duration) {
		s.Events = append(s.Events, setLink(from, link, math.Round(d.between(40, 80))), setLink(to, link, 0))
	})
}

// Days draws one site for each shape and radio, and gives each four minutes of an uneven load and some trouble.
func Days(seed uint64) ([]*scenario.Scenario, error) {
	sites, err := All(seed, 1)
	for _, s := range sites {
		d, full := dice{rand.New(rand.NewPCG(s.Seed, seed))}, s.Load[0]
		load, trouble := loads[d.IntN(len(loads))], troubles[d.IntN(len(troubles))]
		s.Name, s.Duration, s.Load = s.Name+"-"+load.name+"-"+trouble.name, dayLength, nil
		for at := time.Duration(0); at < dayLength; {
			for _, spell := range load.next(d) {
				entry := full
				if entry.At, entry.PPS = at, math.Round(spell.share*full.PPS); at < dayLength {
					s.Load = append(s.Load, entry)
				}
				at += seconds(spell.lasts)
			}
		}
		trouble.add(d, s)
		slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	}
	return sites, err
}
