package overview_test

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

var (
	measured = flag.String("scenario", "", "measure the reports' cost on this scenario `file`")
	until    = flag.Int("until", 120, "over the 30 s before this `second`")
	idle     = flag.Bool("idle", false, "and leave out its load")
)

type mesh struct {
	*sim.Sim
	t      *testing.T
	roster []site.Member
}

func simulate(t *testing.T, text string, options sim.Options) mesh {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	m := mesh{t: t}
	options.StandIn = true
	if m.Sim, err = sim.New(s, options); err != nil {
		t.Fatal(err)
	}
	for id := range site.ID(s.Nodes) {
		m.roster = append(m.roster, site.Member{ID: id, Name: fmt.Sprint("n", id)})
	}
	return m
}

func (m mesh) runTo(second int) {
	m.t.Helper()
	if err := m.RunUntil(time.Duration(second) * time.Second); err != nil {
		m.t.Fatal(err)
	}
}

// at runs until that second, and returns what the post shows.
func (m mesh) at(second, post int) overview.Overview {
	m.t.Helper()
	m.runTo(second)
	node, now := m.Node(post)
	return overview.Gather(now, node, site.ID(post), m.roster).Draw()
}

func stateOf(o overview.Overview, name string) overview.State {
	return o.Tablets[slices.IndexFunc(o.Tablets, func(t overview.Tablet) bool { return t.Name == name })].State
}

// crews has two crews, and two links between them that carry 100 packets a second together.
const crews = `nodes: 8, radio: {loss: 0.01}, links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [2,4,60], [3,5,40],
  [4,5,400], [4,6,400], [5,7,400], [6,7,400], [5,6,400]], `

func TestThePostNamesTheRegionThatLimitsTheStream(t *testing.T) {
	o := simulate(t, "{duration: 60s, "+crews+"load: [{at: 0s, pps: 300}]}", sim.Options{}).at(45, 0)
	n := o.Narrowest
	if n == nil || !slices.Equal(n.Beyond, []string{"n4", "n5", "n6", "n7"}) || n.Rate < 85 || n.Rate > 115 || len(n.Links) != 2 || !n.Limiting {
		t.Fatalf("the narrowest place is %+v", n)
	}
	if !strings.Contains(o.Why, "the links to the 4 tablets from n") {
		t.Errorf("the post holds back because %q", o.Why)
	}
}

func TestSilenceTroubleAndLagReachThePost(t *testing.T) {
	m := simulate(t, "{duration: 90s, "+crews+`load: [{at: 0s, pps: 50}],
	  events: [{at: 0s, do: crash, nodes: [6]}, {at: 12s, do: crash, nodes: [7]}, {at: 40s, do: restart, nodes: [7]}]}`, sim.Options{})
	o := m.at(10, 0)
	if o.Counts[overview.Current] != 6 || stateOf(o, "n6") != overview.Unheard {
		t.Errorf("at first: %+v", o)
	}
	if why := m.at(11, 0).Why; why != "" { // the pile from before the first term lasts until 9 s, and its reports a little longer
		t.Errorf("the post holds back because %s", why)
	}
	m.FillDisk(1, true)
	o = m.at(30, 0)
	if first := o.Tablets[0]; first.Name != "n7" || first.State != overview.Silent || first.Lag != nil || *first.Contact < 17 || *first.Contact > 22 {
		t.Errorf("18 s after a crash, the first row is %+v", first)
	}
	if second := o.Tablets[1]; second.Name != "n1" || !slices.Equal(second.Trouble, []string{"disk full or failing, or folder in memory"}) {
		t.Errorf("with a full disk, the second row is %+v", second)
	}
	m.FillDisk(1, false)
	if o = m.at(80, 0); o.Counts[overview.Current] != 6 {
		t.Errorf("once all is mended: %+v", o.Tablets)
	}
}

func TestATabletLeftBehindByTheLeastRateIsShown(t *testing.T) {
	longtest.Only(t)
	o := simulate(t, `{duration: 60s, nodes: 5, links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [3,4,40]],
	  load: [{at: 0s, pps: 200}]}`, sim.Options{MinRate: 100}).at(50, 0)
	if first := o.Tablets[0]; first.Name != "n4" || first.State != overview.Behind || *first.Lag < 10 || o.Narrowest.Who() != "n4" || !o.Narrowest.Limiting || !o.Narrowest.LeftBehind {
		t.Errorf("the first row is %+v, and the narrowest place %+v", first, o.Narrowest)
	}
}

func TestATabletThatIsLeftBehindIsNotBlamedForThePace(t *testing.T) {
	longtest.Only(t)
	o := simulate(t, `{duration: 60s, nodes: 6, links: [[0,1,100], [0,2,100], [1,2,400], [1,3,400], [2,3,400], [3,4,40], [2,5,50]],
	  load: [{at: 0s, pps: 300}]}`, sim.Options{MinRate: 100}).at(50, 0)
	if !strings.Contains(o.Why, "the links to the 3 tablets from n") || !slices.Equal(o.Narrowest.Beyond, []string{"n1", "n2", "n3"}) || o.Narrowest.LeftBehind {
		t.Errorf("the post holds back because %q, and the narrowest place is %+v", o.Why, o.Narrowest)
	}
}

func TestReportsFindAPromotedSpare(t *testing.T) {
	longtest.Only(t)
	o := simulate(t, "{duration: 70s, "+crews+`load: [{at: 0s, pps: 50}],
	  events: [{at: 10s, do: crash, nodes: [0]}, {at: 12s, do: promote, spare: 6}]}`, sim.Options{}).at(65, 6)
	if o.Counts[overview.Current] != 6 || stateOf(o, "n0") == overview.Current || o.Post.Name != "n6" {
		t.Errorf("the spare shows %+v", o)
	}
}

func TestARecoveringPostSaysWhomItWaitsFor(t *testing.T) {
	o := simulate(t, "{duration: 60s, "+crews+`load: [{at: 0s, pps: 20}],
	  events: [{at: 10s, do: crash, nodes: [0, 1, 7]}, {at: 12s, do: restart, nodes: [0, 1], disk: empty}]}`, sim.Options{}).at(30, 0)
	if first := o.Tablets[0]; first.Name != "n7" || first.State != overview.Awaited || o.Counts[overview.Answered] != 6 {
		t.Errorf("the post shows %+v", o)
	}
}

func TestAPostWithAWholeLogWaitsOnlyForItsNeighbours(t *testing.T) {
	o := simulate(t, `{duration: 60s, nodes: 7, links: [[0,1,400], [0,2,400], [0,3,400], [0,4,400], [1,2,400], [1,5,400], [5,6,400]],
	  load: [{at: 0s, pps: 20}], events: [{at: 15s, do: crash, nodes: [0, 3, 4, 6]}, {at: 17s, do: restart, nodes: [0]}]}`, sim.Options{}).at(30, 0)
	if o.Counts[overview.Awaited] != 2 || stateOf(o, "n3") != overview.Awaited || stateOf(o, "n6") != overview.Unheard || o.Counts[overview.Answered] != 3 {
		t.Errorf("the post shows %+v", o)
	}
}

type direction struct{ from, to int }

// spending has the bytes of reports sent on each link so far, and its measured rate.
func (m mesh) spending() (bytes, rates map[direction]float64) {
	bytes, rates = map[direction]float64{}, map[direction]float64{}
	for from := range m.roster {
		if node, now := m.Node(from); node != nil {
			for _, link := range node.Status(now).Links {
				way := direction{from, int(link.Peer.ID)}
				bytes[way], rates[way] = float64(node.Watch().Sent(link.Peer.ID)), link.SendRate
			}
		}
	}
	return bytes, rates
}

// cost is what reports cost, and how fresh they are, over some seconds.
type cost struct {
	worstShare, meanShare float64 // of a link's bytes
	mostFrames            float64 // a second, in one direction of a link
	meanFrames            float64
	medianAge, worstAge   float64
	worstStale            float64 // the highest stale_s of any running node
	mostMissing           int     // tablets shown as silent or unheard
}

func (m mesh) cost(from, to int) (c cost) {
	m.at(from, 0)
	before, _ := m.spending()
	var ages []float64
	for second := from + 1; second <= to; second++ {
		o := m.at(second, 0)
		c.mostMissing = max(c.mostMissing, o.Counts[overview.Silent]+o.Counts[overview.Unheard])
		for index := range m.roster {
			if node, _ := m.Node(index); node != nil {
				stale, _ := m.stale(second, index)
				c.worstStale = max(c.worstStale, stale)
			}
		}
		for _, tablet := range o.Tablets {
			if tablet.Contact != nil {
				ages = append(ages, *tablet.Contact)
			}
		}
	}
	slices.Sort(ages)
	if len(ages) > 0 {
		c.medianAge, c.worstAge = ages[len(ages)/2], ages[len(ages)-1]
	}
	after, rates := m.spending()
	for way, bytes := range after {
		if rates[way] > 0 {
			share := max(bytes-before[way], 0) / float64(to-from) / (rates[way] * radio.MaxFrame)
			c.worstShare, c.meanShare = max(c.worstShare, share), c.meanShare+share/float64(len(after))
		}
	}
	records, err := m.Finish(m.t.Context())
	if err != nil {
		m.t.Fatal(err)
	}
	frames := map[direction]float64{}
	for _, row := range records.Traffic {
		if at := int(row.At / time.Second); at > from && at <= to {
			frames[direction{row.From, row.To}] += float64(row.Frames) / float64(to-from)
		}
	}
	for _, rate := range frames {
		c.mostFrames, c.meanFrames = max(c.mostFrames, rate), c.meanFrames+rate/float64(len(frames))
	}
	return c
}

func TestReportsKeepAnIdleLinkQuiet(t *testing.T) {
	longtest.Only(t)
	c := simulate(t, "{duration: 50s, nodes: 60, layout: {kind: bridges, pps: 80}, load: [{at: 0s, pps: 0}]}", sim.Options{}).cost(20, 50)
	if c.mostFrames > 5 || c.worstShare > 0.02 || c.mostMissing > 0 {
		t.Errorf("%+v", c)
	}
}

// TestCost measures what the tablets' reports cost on a scenario.
func TestCost(t *testing.T) {
	if *measured == "" {
		t.Skip("needs -scenario")
	}
	text, err := os.ReadFile(*measured)
	if err != nil {
		t.Fatal(err)
	}
	if *idle {
		text = regexp.MustCompile(`(at: \w+, pps:) \w+`).ReplaceAll(text, []byte("$1 0"))
	}
	m := simulate(t, string(text), sim.Options{})
	c := m.cost(*until-30, *until)
	o := m.at(0, 0)
	t.Logf("%+v; narrowest: %v", c, o.Narrowest)
	if c.worstShare > 0.02 {
		t.Error("reports take over 2% of a link")
	}
}

func TestTheReasonStaysUnderSteadyOverload(t *testing.T) {
	longtest.Only(t)
	for name, site := range map[string]string{
		"two bridges":          crews + "load: [{pps: 300}]",
		"the post's own links": "nodes: 4, radio: {loss: 0.05, latency: 80ms}, links: [[0,1,40], [0,2,40], [1,2,400], [2,3,400]], load: [{pps: 300}]",
	} {
		m := simulate(t, "{duration: 50s, "+site+"}", sim.Options{})
		reasons := map[string]int{}
		for at := 30 * time.Second; at < 50*time.Second; at += 100 * time.Millisecond {
			if err := m.RunUntil(at); err != nil {
				t.Fatal(err)
			}
			node, now := m.Node(0)
			reason, _, _ := strings.Cut(overview.Gather(now, node, 0, m.roster).Draw().Why, " carry only")
			reasons[reason]++
		}
		if len(reasons) > 1 || reasons[""] > 0 {
			t.Errorf("%s: the reasons are %v", name, reasons)
		}
	}
}

func TestMendedDamageIsTroubleForAnHour(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, `{duration: 4000s, nodes: 3, links: [[0,1,400], [0,2,400], [1,2,400]], load: [{at: 0s, pps: 50}, {at: 10s, pps: 0}],
	  events: [{at: 20s, do: corrupt, nodes: [2]}]}`, sim.Options{})
	for _, second := range []int{200, 3500} {
		if first := m.at(second, 0).Tablets[0]; first.Name != "n2" || !slices.Equal(first.Trouble, []string{"found damage on its disk"}) {
			t.Errorf("after %d s the first row is %+v", second, first)
		}
	}
	if o := m.at(3900, 0); stateOf(o, "n2") != overview.Current {
		t.Errorf("over an hour later: %+v", o.Tablets)
	}
}
