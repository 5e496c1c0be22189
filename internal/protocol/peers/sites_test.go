package peers

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// plan builds a scenario's text.
type plan struct {
	nodes     int
	positions []string
	links     []string
	events    []string
	radio     string
	load      string
}

// crew stands that many tablets in a disc, and returns their numbers.
func (p *plan) crew(count int, x, y, radius float64) (members []int) {
	random := rand.New(rand.NewPCG(1, uint64(p.nodes)))
	for range count {
		far, angle := radius*math.Sqrt(random.Float64()), 2*math.Pi*random.Float64()
		p.positions = append(p.positions, fmt.Sprintf("[%.0f,%.0f]", x+far*math.Cos(angle), y+far*math.Sin(angle)))
		members = append(members, p.nodes)
		p.nodes++
	}
	return members
}

func (p *plan) link(a, b, pps int) {
	p.nodes = max(p.nodes, a+1, b+1)
	p.links = append(p.links, fmt.Sprintf("[%d,%d,%d]", a, b, pps))
}

// clique puts that many more tablets in reach of each other.
func (p *plan) clique(count int) {
	first := p.nodes
	for a := first; a < first+count; a++ {
		for b := first; b < a; b++ {
			p.link(a, b, 400)
		}
	}
}

func (p *plan) event(seconds float64, rest string, nodes ...int) {
	if nodes != nil {
		rest += ", nodes: " + strings.ReplaceAll(fmt.Sprint(nodes), " ", ",")
	}
	p.events = append(p.events, fmt.Sprintf("{at: %gs, do: %s}", seconds, rest))
}

func (p *plan) start(t testing.TB, seed int) *mesh {
	site := "links: [" + strings.Join(p.links, ",") + "]"
	if p.positions != nil {
		site = "positions: [" + strings.Join(p.positions, ",") + "]"
	}
	load := p.load
	if load == "" {
		load = "300"
	}
	return newMesh(t, fmt.Sprintf("name: test\nseed: %d\nduration: 1h\nnodes: %d\nradio: {%s}\n%s\nload: [{at: 0s, pps: %s}]\nevents: [%s]\n",
		seed, p.nodes, p.radio, site, load, strings.Join(p.events, ",")))
}

// eachRadio runs a test on two seeds, with and without signal strength.
func (p *plan) eachRadio(t *testing.T, test func(*mesh)) {
	for seed := range 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			variant := *p
			variant.radio = fmt.Sprintf("signal: %v, %s", seed%2 == 0, p.radio)
			test(variant.start(t, seed))
		})
	}
}

// held lists the links over which frames can pass.
func (m *mesh) held() (links [][2]int) {
	for a := range m.nodes {
		for _, pair := range m.world.Reach(a) {
			if a < pair.Peer && m.holds(a, pair.Peer) {
				links = append(links, [2]int{a, pair.Peer})
			}
		}
	}
	return links
}

// expect checks that by that time everyone is attached, behind a cut of at least that much.
func (m *mesh) expect(seconds, cut float64) {
	m.t.Helper()
	m.runTo(seconds)
	if m.stream.detached > 0 || m.stream.cut < cut {
		m.t.Fatalf("at %gs: %d tablets detached and a cut of %.0f, want none and %g", seconds, m.stream.detached, m.stream.cut, cut)
	}
}

// expectCalm checks that no link comes or goes from now until then.
func (m *mesh) expectCalm(seconds float64) {
	m.t.Helper()
	changes, links := m.changes, m.held()
	m.runTo(seconds)
	if m.changes != changes || !slices.Equal(links, m.held()) {
		m.t.Fatalf("%d link ends changed before %gs, want none", m.changes-changes, seconds)
	}
}
