package campaign

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

var (
	returns     = flag.Uint64("returns", 0, "how many drawn absences TestDrawnReturns tries")
	firstReturn = flag.Uint64("first-return", 0, "the seed of the first")
)

// absence is tablets that leave a small site, and come back once they lack a given backlog.
type absence struct {
	// links join the tablets from 4 on to a well-joined core of the post and tablets 1 to 3.
	links   string
	away    []int   // the last is the one whose backlog is measured
	maxFlow float64 // of that one, before loss
	fault   string  // a key of absenceEvents
	backlog float64 // seconds of maxFlow
	load    string
	loss    float64
	// aftershock, if not 0, is how long after the return a bystander restarts, so that the mesh settles anew.
	aftershock time.Duration
	stagger    time.Duration // how long after the last of away the others leave
	firstOnly  bool          // the fault strikes only the first of away, which cuts off the rest
	seed       uint64
}

const (
	coreLinks   = "[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400]"
	leaveAt     = 12 * time.Second
	longestAway = 5 * time.Minute
)

// absenceEvents are how each kind of absence starts and ends.
var absenceEvents = map[string][2]string{
	"crash": {"crash", "restart"}, "wipe": {"crash", "restart, disk: empty"}, "pause": {"pause", "resume"}, "partition": {"partition", "heal"},
}

func event(at time.Duration, do string, nodes ...int) string {
	if do != "heal" {
		do += ", nodes: " + strings.ReplaceAll(fmt.Sprint(nodes), " ", ",")
	}
	return fmt.Sprintf("{at: %v, do: %s}, ", at, do)
}

func (a absence) start(t *testing.T, back time.Duration, options sim.Options) *sim.Sim {
	leave, rejoin, last := absenceEvents[a.fault][0], absenceEvents[a.fault][1], a.away[len(a.away)-1]
	events := event(leaveAt, leave, last) + event(min(leaveAt+a.stagger, back), leave, a.away...) + event(back, rejoin, a.away...)
	if a.firstOnly {
		events = event(leaveAt, leave, a.away[0]) + event(back, rejoin, a.away[0])
	}
	if a.aftershock > 0 {
		events += event(back+a.aftershock-time.Second, "crash", 3) + event(back+a.aftershock, "restart", 3)
	}
	s, err := scenario.Parse(fmt.Appendf(nil, "{seed: %d, nodes: %d, duration: %v, radio: {loss: %v, jitter: 2ms}, links: [%s, %s], load: [{pps: %s}], events: [%s]}",
		a.seed, last+1, back+a.aftershock+judgedTail+10*time.Second, a.loss, coreLinks, a.links, a.load, events))
	if err != nil {
		t.Fatal(err)
	}
	options.StandIn, options.Workers = true, 1
	run, err := sim.New(s, options)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// returnTime rehearses the absence, to find when the backlog is as long as asked, and how long it then is.
func (a absence) returnTime(t *testing.T) (back time.Duration, backlog float64) {
	run := a.start(t, longestAway, sim.Options{})
	for back = leaveAt + time.Second; ; back += 50 * time.Millisecond {
		if err := run.RunUntil(back); err != nil {
			t.Fatal(err)
		}
		lacks := float64(run.Accepted())
		if a.fault != "wipe" {
			lacks -= float64(run.Cursor(a.away[len(a.away)-1]).Seq)
		}
		if backlog = lacks / (a.maxFlow * (1 - a.loss)); backlog >= a.backlog || back >= longestAway {
			return back, backlog
		}
	}
}

// slowest is the post's lowest accept rate over span seconds within those after back, as a share of what would be due.
func slowest(result *check.Result, back time.Duration, span, within int) float64 {
	least, seconds := math.Inf(1), result.Timeline.Seconds[back/time.Second+1:]
	for from := range max(within-span, 1) {
		var accepted, due float64
		for _, s := range seconds[from : from+span] {
			if accepted, due = accepted+s.Accepted, due+s.Cut; s.Offered >= 0 {
				due -= max(s.Cut-s.Offered, 0)
			}
		}
		least = min(least, accepted/due)
	}
	return least
}

// cost is the share of what was due that the post accepted after a return: in the first 10 s, the slowest 10 s
// and the whole minute.
type cost struct{ atFirst, atWorst, inAll float64 }

// play requires every promise.
func (a absence) play(t *testing.T, options sim.Options) cost {
	back, backlog := a.returnTime(t)
	result, err := a.start(t, back, options).Judge(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	least := cost{slowest(result, back, 10, 10), slowest(result, back, 10, 60), slowest(result, back, 59, 60)}
	t.Logf("%+v: back at %v with %.1f s; kept %.2f; share %.3f; p99 %.1f", a, back, backlog, least, result.Settled.Share, result.Settled.P99S)
	if !result.OK() {
		t.Error(result.Err())
	}
	return least
}

func TestBacklogsAtTheEdgesOfThePromiseAreCleared(t *testing.T) {
	longtest.Only(t)
	series := []int{4, 5, 6}
	for name, c := range map[string]struct {
		absence
		keeps cost // the least that the post may slow to; a backlog of b seconds must cost the minute b/60
	}{
		"at the line, on the slowest link": {absence{links: "[1,4,40]", away: []int{4}, maxFlow: 40, backlog: 44, load: "100", loss: 0.1}, cost{0.4, 0.04, 0.22}},
		"half way to the line, in series":  {absence{links: "[1,4,80], [4,5,60], [5,6,400]", away: series, maxFlow: 60, backlog: 22, load: "100"}, cost{1, 0.09, 0.55}},
		"past the line":                    {absence{links: "[1,4,80]", away: []int{4}, maxFlow: 80, backlog: 52, load: "100"}, cost{0.85, 0.85, 0.85}},
		"under it when the mesh settles anew": {
			absence{links: "[1,4,60]", away: []int{4}, maxFlow: 60, backlog: 55, load: "30", aftershock: 30 * time.Second}, cost{0.95, 0.5, 0.85},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.fault = "crash"
			if least := c.play(t, sim.Options{}); least.atFirst < c.keeps.atFirst || least.atWorst < c.keeps.atWorst || least.inAll < c.keeps.inAll {
				t.Errorf("the post kept %.2f of what was due, not %.2f", least, c.keeps)
			}
		})
	}
}

func drawAbsence(seed uint64) absence {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 0))}
	a := absence{
		fault: pick(d, "crash", "wipe", "pause", "partition"), load: pick(d, "30", "100", "300", "max"), loss: pick(d, 0, 0.01, 0.01, 0.1),
		backlog: pick(d, 5+35*d.Float64(), 40+5*d.Float64(), 45+15*d.Float64(), 60+60*d.Float64()), seed: seed,
	}
	if a.fault == "wipe" {
		// The checker counts a backlog from the reader's cursor, and so excuses no refill by its length.
		a.backlog = min(a.backlog, 44)
	}
	if d.oneIn(4) {
		a.aftershock = d.between(2*time.Second, 80*time.Second)
	}
	x, y := d.rate(), d.rate()
	shape := d.IntN(5)
	if d.oneIn(3) {
		a.stagger = d.between(time.Second, 30*time.Second)
	}
	switch shape {
	case 0: // one link
		a.links, a.away, a.maxFlow = fmt.Sprintf("[1,4,%v]", x), []int{4}, x
	case 1: // two links
		a.links, a.away, a.maxFlow = fmt.Sprintf("[1,4,%v], [2,4,%v]", x, y), []int{4}, x+y
	case 2: // two tablets apart
		a.links, a.away, a.maxFlow = fmt.Sprintf("[1,4,%v], [2,5,%v]", x, y), []int{4, 5}, y
	case 3: // three in series
		a.links, a.away, a.maxFlow = fmt.Sprintf("[1,4,%v], [4,5,%v], [5,6,400]", x, y), []int{4, 5, 6}, min(x, y)
		a.firstOnly = d.oneIn(3)
	case 4: // a ring behind two far-apart links
		a.links, a.away, a.maxFlow = fmt.Sprintf("[1,4,%v], [2,6,%v], [4,5,400], [5,6,400], [6,7,400], [7,4,400]", x, y), []int{4, 5, 6, 7}, x+y
	}
	return a
}

func TestDrawnReturns(t *testing.T) {
	for seed := *firstReturn; seed < *firstReturn+*returns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var options sim.Options
			if *returns == 1 {
				options.Trace = t.Output()
			}
			drawAbsence(seed).play(t, options)
		})
	}
}

func TestARingOfLaggardsStopsRelayingWhenNobodyNeedsIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s, err := scenario.Parse([]byte(`{nodes: 8, duration: 200s, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: max}],
		links: [[0,1,400], [0,2,400], [1,3,50], [2,3,50], [3,4,400], [4,5,200], [5,6,300], [6,4,100], [4,7,400]],
		events: [{at: 80s, do: restart, nodes: [3,4,5,6], disk: empty}, {at: 85s, do: crash, nodes: [7]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.New(s, sim.Options{StandIn: true, Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	prefixAt := func(at time.Duration) uint64 {
		if err := run.RunUntil(at); err != nil {
			t.Fatal(err)
		}
		node, now := run.Node(5)
		return node.Status(now).Prefix
	}
	if from, to := prefixAt(95*time.Second), prefixAt(115*time.Second); to-from < 85*20 {
		t.Errorf("it fetched %d packets of history in 20 s, over links of 100 a second", to-from)
	}
}
