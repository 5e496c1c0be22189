package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidecast/internal/lab/scenario"
)

var forgerySeeds = flag.Int("forgery-seeds", 1, "how many seeds to give each site with a forger")

// forgedSite has room for its stream without its forgers' links.
type forgedSite struct {
	links   string
	nodes   int
	pps     float64
	forgers []int
}

// lattice links rows of nodes into a grid, or a single row into a ring.
func lattice(rows, columns, pps int) string {
	var links []string
	link := func(a, b int) { links = append(links, fmt.Sprintf("[%d,%d,%d]", a, b, pps)) }
	for node := range rows * columns {
		if next := (node + 1) % columns; next > 0 || rows == 1 {
			link(node, node-node%columns+next)
		}
		if node+columns < rows*columns {
			link(node, node+columns)
		}
	}
	return strings.Join(links, ",")
}

var forgedSites = map[string]forgedSite{
	"thin":    {"[0,1,400],[0,2,400],[0,3,400],[1,2,400],[3,4,80],[3,5,80],[4,5,400],[4,6,400],[5,6,400],[1,6,80],[2,6,80]", 7, 100, []int{3}},
	"grid":    {lattice(5, 5, 200), 25, 100, []int{6}},
	"two":     {lattice(5, 5, 200), 25, 100, []int{6, 7}},
	"ring":    {lattice(1, 12, 200), 12, 100, []int{3}},
	"slow":    {lattice(4, 4, 200), 16, 3, []int{5}},
	"slowest": {lattice(1, 6, 200), 6, 0.5, []int{1}},
}

func TestOnAnySiteTheStreamGetsPastForgersAndNobodyElseIsNamed(t *testing.T) {
	t.Parallel()
	for name, site := range forgedSites {
		for _, kind := range slices.Sorted(maps.Keys(forgeries)) {
			for seed := range *forgerySeeds {
				t.Run(fmt.Sprintf("%s/%s/%d", name, kind, seed), func(t *testing.T) {
					t.Parallel()
					site.outlast(t, seed, forgeries[kind])
				})
			}
		}
	}
}

func (site forgedSite) outlast(t *testing.T, seed int, forge forgery) {
	t.Helper()
	const from, to = 20, 60
	run := start(t, fmt.Sprintf("seed: %d, nodes: %d, duration: %ds, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: %v}], links: [%s]",
		seed, site.nodes, to+1, site.pps, site.links), Options{StandIn: true, Workers: 1, Tamper: forging(forge, scenario.Never, site.forgers...)})
	worst, at, who := 0.0, 0, 0
	for second := 6; second <= to; second++ {
		runUntil(t, run, float64(second))
		for node := range site.nodes {
			lag := float64(second) - float64(run.Cursor(node).Seq+1)/site.pps
			if !slices.Contains(site.forgers, node) && lag > worst {
				worst, at, who = lag, second, node
			}
		}
	}
	named := accused(run)
	t.Logf("RES %s %.1f %d %d %d", strings.ReplaceAll(t.Name(), " ", "_"), worst, len(named), at, who)
	if slices.ContainsFunc(named, func(node int) bool { return !slices.Contains(site.forgers, node) }) {
		t.Errorf("the accused are %v", named)
	}
}
