// Package campaign tries the protocol on random meshes, loads and faults, each of which follows from a seed.
package campaign

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// Trial is one run of the campaign.
type Trial struct {
	Scenario *scenario.Scenario
	Conditions
}

// drawing is a trial in the making.
type drawing struct {
	Trial
	*rand.Rand
	faultsEnd time.Duration
	damaged   []int // nodes whose disks lose data
	sticks    int
	// lastWord says that the operator promotes the publisher's post once more, when all is mended.
	lastWord bool
	// keeper, unless -1, has the only good copy of some packets, so it must have room to keep them.
	keeper int
}

const (
	// judgedTail is enough calm for rate and delay to be judged. It costs more than the faults before
	// it, so only some trials have it.
	judgedTail  = 85 * time.Second
	judgedOneIn = 6
)

// unstaged, added to a seed that stages a takeover, a theft or spares, gives the trial that the seed draws without that.
const unstaged = 1 << 62

func isStaged(seed uint64) bool {
	return seed&(unstaged|withTeams|observed|sickness|crowded|districts|revokedPost|boats) == 0 && (isTakeover(seed) || isTheft(seed) || isAimed(seed) || hasSpares(seed))
}

// Draw makes the trial with that seed.
func Draw(seed uint64) Trial {
	for _, v := range variants {
		if seed&v.bit != 0 && v.amend != nil {
			trial := Draw(seed &^ v.bit)
			v.amend(&trial)
			return trial
		}
	}
	s := scenario.New()
	s.Name, s.Seed = fmt.Sprintf("campaign-%d", seed), seed&^unstaged
	d := &drawing{Trial: Trial{Scenario: s}, Rand: rand.New(s.Random(scenario.ForCampaign)), keeper: -1}
	d.StandIn = !d.oneIn(3)
	d.drawRadio()
	switch own := slices.IndexFunc(variants, func(v variant) bool { return seed&v.bit != 0 }); {
	case own >= 0:
		variants[own].stage(d)
	case !isStaged(seed):
		d.drawAnyTrouble()
	case isTakeover(seed):
		d.drawTakeover()
	case isTheft(seed):
		d.drawTheft()
	case isAimed(seed):
		d.drawAimed()
	default:
		d.drawAnyTrouble()
		d.enrolSpares()
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	d.retryOldKeys()
	d.drawSubjects()
	drawReports(&d.Trial)
	return d.Trial
}

// drawAnyTrouble draws the site, the faults and the load, each without regard to the others.
func (d *drawing) drawAnyTrouble() {
	d.drawMesh()
	d.drawTroubles(func() {})
}

// drawTroubles calls first once the time for faults is known.
func (d *drawing) drawTroubles(first func()) {
	s := d.Scenario
	d.faultsEnd = d.between(8*time.Second, 30*time.Second)
	first()
	for range 1 + d.IntN(7) {
		d.drawFault()
	}
	d.drawDisaster()
	troubleEnd := d.faultsEnd
	d.mend()
	s.Duration = d.faultsEnd + d.between(time.Second, 8*time.Second)
	if d.oneIn(judgedOneIn) {
		s.Duration = d.faultsEnd + judgedTail
	}
	d.drawLoad()
	d.drawUnreadable(troubleEnd)
}

func (d *drawing) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d *drawing) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least))).Truncate(100*time.Microsecond)
}

func pick[T any](d *drawing, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawing) rate() float64 { return float64(pick(d, 40, 400, 400, 40+d.IntN(361))) }

func (d *drawing) drawRadio() {
	const ms = time.Millisecond
	r := &d.Scenario.Radio
	r.Loss = pick(d, 0, 0, 0.01, 0.01, 0.05, 0.1)
	r.Latency = pick(d, 0, 2*ms, 2*ms, 2*ms, 20*ms)
	r.Jitter = pick(d, 0, 2*ms, 2*ms, 5*ms, 20*ms)
	r.ConnectTime = pick(d, 50*ms, 500*ms, 500*ms)
	d.Scenario.Disk.SyncTime = pick(d, ms, 5*ms, 5*ms, 20*ms, 50*ms)
}

// drawMesh makes a mesh that is connected, and small, since most faults need only a few nodes to bite.
func (d *drawing) drawMesh() {
	s := d.Scenario
	s.Nodes = pick(d, 3+d.IntN(3), 4+d.IntN(5), 4+d.IntN(5), 6+d.IntN(10))
	if d.oneIn(5) {
		d.scatter()
		return
	}
	degrees := make([]int, s.Nodes)
	even := pick(d, 0, 0, 80, 200, 400)
	join := func(a, b int) bool {
		listed := slices.ContainsFunc(s.Links, func(l scenario.Link) bool { return l.A == min(a, b) && l.B == max(a, b) })
		if a == b || listed || max(degrees[a], degrees[b]) == s.Radio.MaxLinks {
			return false
		}
		s.Links = append(s.Links, scenario.Link{A: min(a, b), B: max(a, b), PPS: cmp.Or(float64(even), d.rate())})
		degrees[a]++
		degrees[b]++
		return true
	}
	order, chain := d.Perm(s.Nodes), d.oneIn(4)
	for i := 1; i < s.Nodes; i++ {
		for joined := chain && join(order[i], order[i-1]); !joined; {
			joined = join(order[i], order[d.IntN(i)])
		}
	}
	for range pick(d, 0, 1, s.Nodes, 4*s.Nodes) {
		join(d.IntN(s.Nodes), d.IntN(s.Nodes))
	}
}

// scatter places each node in reach of an earlier one, so that nodes have links to choose between.
func (d *drawing) scatter() {
	s := d.Scenario
	s.Positions = []scenario.Point{{}}
	for len(s.Positions) < s.Nodes {
		from, metres, bearing := pick(d, s.Positions...), d.Float64()*1200, d.Float64()*2*math.Pi
		s.Positions = append(s.Positions, scenario.Point{
			math.Round(from[0] + metres*math.Cos(bearing)), math.Round(from[1] + metres*math.Sin(bearing)),
		})
	}
}
