package peers

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// The figure is 0.98 of what the checker's search finds from nothing, knowing the whole site. Swaps alone stall below it.
func TestANarrowCorridorTradesItsWayToAWideCutAndThenRests(t *testing.T) {
	longtest.Only(t)
	m := newMesh(t, "{seed: 7, nodes: 200, layout: {kind: corridor, width: 8000, height: 300}, duration: 1h, load: [{pps: max}],"+
	m := newMesh(t, "{seed: 4, nodes: 200, layout: {kind: corridor, width: 8000, height: 300}, duration: 1h, load: [{pps: max}],"+
		" radio: {loss: 0.01, rate_by_range: [[120, 400], [600, 40]]}}")
	m.expect(60, 1058)
	m.expectCalm(75)
}

func TestABeaconCarriesATradesTerms(t *testing.T) {
	key := newBeaconKey(&site.Identity{})
	want := beacon{id: 9, bid: 63, want: 4, trading: true, terms: terms{7, 8}, squeeze: squeeze{mostBranch, 1}}
	if got, ok := parseBeacon(want.appendTo(nil, &key), &key); !ok || got != want {
		t.Errorf("got %+v, %v", got, ok)
	}
}

// viewOf is a view of those links, which takes the hidden ones for granted.
func viewOf(nodes int, links []flow.Edge, hidden ...flow.Edge) *view {
	return &view{nodes: make([]viewNode, nodes), sure: newCuts(nodes+1, links), likely: newCuts(nodes+1, append(hidden, links...))}
}

// Two slow links join two crews. Trading them for fast ones looks like pure gain, if the rim is taken to be joined up.
func TestNoTradeCountsOnAWayRoundThatIsOutOfSight(t *testing.T) {
	links := []flow.Edge{{A: 0, B: 3, Capacity: 100}, {A: 1, B: 2, Capacity: 100},
		{A: 0, B: 4, Capacity: 400}, {A: 1, B: 4, Capacity: 400}, {A: 2, B: 5, Capacity: 400}, {A: 3, B: 5, Capacity: 400}}
	n := newNarrows(viewOf(6, links, flow.Edge{A: 4, B: 5, Capacity: math.MaxUint32}), 0)
	if n.best([]trade{{peer: 1, theirs: 2, mine: 3, change: [4]float64{400, -100, 400, -100}}}, 0, 1) != nil {
		t.Error("the trade would part the two crews")
	}
}

func TestTheBestTradeWidensSmallMeshesAndNeverNarrowsOneMuch(t *testing.T) {
	const nodes, meshes = 12, 300
	widened := 0
	for seed := range uint64(meshes) {
		random := rand.New(rand.NewPCG(seed, 1))
		rate := func() float64 { return 40 + 360*random.Float64() }
		var links []flow.Edge
		for b := range nodes {
			for a := max(0, b-2); a < b; a++ {
				links = append(links, flow.Edge{A: min((a+7)%nodes, (b+7)%nodes), B: max((a+7)%nodes, (b+7)%nodes), Capacity: rate()})
			}
		}
		v := viewOf(nodes, links)
		var trades []trade
		for peer := 3; peer < nodes-2; peer++ {
			for mine, lost := range v.sure.graph.Neighbours(0) {
				for theirs, given := range v.sure.graph.Neighbours(peer) {
					if mine != theirs {
						trades = append(trades, trade{peer: peer, theirs: theirs, mine: mine, change: [4]float64{rate(), -given, rate(), -lost}})
					}
				}
			}
		}
		if best := newNarrows(v, 0).best(trades, 0, leastCaution); best != nil {
			before, after := v.sure.graph.MinCut(0).Capacity, best.madeIn(v.sure).MinCut(0).Capacity
			if after < 0.95*before {
				t.Errorf("seed %d: a trade narrows the mesh from %.0f to %.0f", seed, before, after)
			} else if after > leastGain*before {
				widened++
			}
		}
	}
	if widened < meshes/2 {
		t.Errorf("trades widened only %d meshes of %d", widened, meshes)
	}
}

func TestALossyLinksRateIsRefinedAndStirsNothing(t *testing.T) {
	c, s := Chooser{crowd: crowd{peers: make([]peer, 1)}}, &slot{addr: 1}
	for i, rate := range []float64{390, 370, 320, 345} {
		c.measure(time.Duration(2+4*i)*time.Second, s, rate)
	}
	if s.rate != 345 || c.auction.stirredAt != 0 {
		t.Errorf("the rate is taken as %.0f, and the node was stirred at %v", s.rate, c.auction.stirredAt)
	}
	for rate := 340.0; rate > 280; rate -= 5 {
		c.measure(time.Minute, s, rate)
	}
	if c.auction.stirredAt == 0 {
		t.Error("a link that faded little by little did not count as a change")
	}
}
