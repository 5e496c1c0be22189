package peers

import (
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// eachSeed runs a test on a site that is offered all that it can take.
func (p *plan) eachSeed(t *testing.T, test func(*mesh)) {
	p.load = "max"
	for seed := range 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(p.start(t, seed)) })
	}
}

// Every link of the post is part of the cut, and so costs its whole rate.
func TestASlowLinkOfACutGivesWayToAFasterOne(t *testing.T) {
	p := &plan{nodes: 1}
	p.clique(7)
	for tablet := 1; tablet <= 4; tablet++ {
		p.link(0, tablet, 100)
	}
	for tablet := 5; tablet <= 7; tablet++ {
		p.link(0, tablet, 250)
		p.event(0, fmt.Sprintf("link, a: 0, b: %d, pps: 0", tablet))
		p.event(40, fmt.Sprintf("link, a: 0, b: %d, pps: 250", tablet))
	}
	p.eachSeed(t, func(m *mesh) {
		m.expect(70, 850)
		m.expectCalm(130)
	})
}

// The post and one tablet stand together, far from a crew. Both have measured only slow links.
func TestANearPeerIsTriedWithNoSignal(t *testing.T) {
	p := &plan{radio: "signal: false"}
	p.crew(2, 0, 0, 50)
	p.crew(12, 1300, 0, 100)
	p.eachSeed(t, func(m *mesh) { m.expect(45, 600) })
}

// Tablets 1 and 2 stand together, and nothing shows where 3 stands.
func TestAPeerBesideAFarOneIsExpectedToBeAsFar(t *testing.T) {
	c := Chooser{backlog: backlog{demand: 100, heldBack: 1}}
	c.view.draw(record{id: 4, links: []heldLink{{1, 25}}}, [][]record{{
		{id: 1, links: []heldLink{{4, 25}, {2, 100}, {3, 25}}},
		{id: 2, links: []heldLink{{1, 100}, {3, 25}}},
		{id: 3, links: []heldLink{{1, 25}, {2, 25}}},
	}})
	for _, id := range []site.ID{2, 3} {
		c.crowd.peers = append(c.crowd.peers, peer{beacon: beacon{id: id}, blind: true, signal: topSignal})
	}
	c.config.Identity = &site.Identity{}
	c.view.joinRim(nil)
	c.hope()
	if far, unknown := c.crowd.peers[0].rate, c.crowd.peers[1].rate; far != 100 || unknown != assume.FastestLink {
		t.Errorf("it expects %.0f of tablet 2, and %.0f of tablet 3", far, unknown)
	}
}

// Each figure is nine tenths of what the checker's search finds, knowing the whole site.
func TestLargeSitesFindGoodLinksAndKeepThem(t *testing.T) {
	longtest.Only(t)
	for text, cut := range map[string]float64{
		"seed: 1, nodes: 300, layout: {kind: even}, radio: {loss: 0.01}":                                                                        1030,
		"seed: 2, nodes: 300, layout: {kind: corridor, width: 12000, height: 300}, radio: {loss: 0.01, rate_by_range: [[120, 400], [600, 40]]}": 940,
	} {
		m := newMesh(t, "{"+text+", duration: 1h, load: [{pps: max}]}")
		m.expect(60, cut)
		before := m.changes
		m.expect(90, cut)
		if each := float64(m.changes-before) / float64(len(m.nodes)); each >= 0.1 {
			t.Errorf("%s: %.2f link changes a node and minute", text, each)
		}
	}
}

// The crew's nearest tablets give links of 100 to 140, and the rest down to 50. Only trials can tell which they are.
func TestAPairWithNoSignalFindsTheNearestOfAFarCrew(t *testing.T) {
	longtest.Middling(t)
	const found = 715
	p := &plan{radio: "signal: false", load: "max", nodes: 14, positions: strings.Fields(`[436,727] [1682,596] [1794,542] [1730,467] [1773,588]
		[1613,505] [1703,717] [345,775] [1814,631] [1733,458] [1592,561] [1599,475] [1740,624] [1744,508]`)}
	const seeds = 20
	var sum float64
	for seed := range seeds {
		m := p.start(t, seed)
		m.runTo(70)
		sum += m.stream.cut
	}
	if share := sum / seeds / found; share < 0.945 {
		t.Errorf("the links carry %.3f of what the best do, on average", share)
	}
}
