package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

var forgerySeeds = flag.Int("forgery-seeds", 0, "how many seeds to give each site and forgery; 0 tries the worst forgeries once")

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

// slyForgeries need not get their forger named.
var slyForgeries = map[string]forgery{
	"end marks": func(data []byte, draw uint64) { data[len(data)-1] ^= byte(draw) &^ 1 },
	"what is not vouched for": func(data []byte, draw uint64) {
		const vouchedMark = 0xff
		if data[1] != vouchedMark {
			forgeries["every payload"](data, draw)
		}
	},
}

func TestOnAnySiteTheStreamGetsPastForgersAndNobodyElseIsNamed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	kinds := maps.Clone(forgeries)
	maps.Copy(kinds, slyForgeries)
	for name, site := range forgedSites {
		for kind, forge := range kinds {
			seeds := *forgerySeeds
			if kind == "noise" || kind == "headers and coefficients" {
				seeds = max(seeds, 1)
			}
			for seed := range seeds {
				t.Run(fmt.Sprintf("%s/%s/%d", name, kind, seed), func(t *testing.T) {
					t.Parallel()
					lag, named := site.outlast(t, seed, forge)
					t.Logf("%.1f s behind at worst; accused: %v", lag, named)
					if lag > mostForgedLag {
						t.Errorf("an honest node fell %.1f s behind", lag)
					}
					framed := slices.ContainsFunc(named, func(node int) bool { return !slices.Contains(site.forgers, node) })
					// A slow stream may never finish a block that the forger has vouched for.
					if owed := slyForgeries[kind] == nil && site.pps > packet.BlockSize; framed || owed && len(named) == 0 {
						t.Errorf("the accused are %v", named)
					}
				})
			}
		}
	}
}

// mostForgedLag is in seconds: the promised delay, and as much again to find the forgery out.
const mostForgedLag = 10

// outlast runs a minute of forgery, and returns the most seconds that an honest node was behind the offers.
func (site forgedSite) outlast(t *testing.T, seed int, forge forgery) (lag float64, named []int) {
	t.Helper()
	run := start(t, fmt.Sprintf("seed: %d, nodes: %d, duration: 61s, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: %v}], links: [%s]",
		seed, site.nodes, site.pps, site.links), Options{StandIn: true, Workers: 1, Tamper: forging(forge, scenario.Never, site.forgers...)})
	for second := forgingFrom.Seconds(); second <= 60; second++ {
		runUntil(t, run, second)
		for node := range site.nodes {
			if !slices.Contains(site.forgers, node) {
				lag = max(lag, second-float64(run.Cursor(node).Seq+1)/site.pps)
			}
		}
	}
	return lag, accused(run)
}
