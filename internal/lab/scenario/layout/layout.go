// Package layout generates sites: where the tablets stand, or which pairs hear each other.
package layout

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// Spec is a scenario's layout key. All but Kind is optional.
type Spec struct {
	Kind string
	// Width and Height are the site's extent in metres, for kinds that place tablets.
	Width, Height float64
	// PPS is the smallest cut, for kinds that list links.
	PPS float64
	// Groups counts crews, crossings, shelters, districts or lanes.
	Groups int
}

// Link is a pair in reach.
type Link struct {
	A, B int
	PPS  float64
}

// Site has either Positions, in metres, or Links.
type Site struct {
	Positions [][2]float64
	Links     []Link
}

// draft is what a kind draws from.
type draft struct {
	Spec
	nodes  int
	reach  float64
	random *rand.Rand
}

// kind draws one site, which may turn out not to be connected.
type kind struct {
	keys       string // of Spec, that it heeds
	leastNodes int
	crowded    bool // it lists more pairs for a node than it has slots
	perGroup   int  // the fewest nodes for each of Spec.Groups
	place      func(draft) [][2]float64
	list       func(draft) []Link
}

var kinds = map[string]kind{
	"even":     {keys: "width height", leastNodes: 2, place: even},
	"corridor": {keys: "width height", leastNodes: 2, place: corridor},
	"crews":    {keys: "width height groups", leastNodes: 2, perGroup: 1, place: crews},
	"shelter":  {keys: "width height groups", leastNodes: 4, perGroup: 4, place: shelter},
	"river":    {keys: "width height groups", leastNodes: 8, perGroup: 6, place: river},
	"spread":   {keys: "width height", leastNodes: 2, list: spread},
	"bridges":  {keys: "pps groups", leastNodes: 16, perGroup: 8, list: bridges},
	"tight":    {keys: "pps", leastNodes: 5, list: tight},
	"mixed":    {leastNodes: 5, list: mixed},
	"levee":    {keys: "pps groups", leastNodes: 8, perGroup: 2, list: levee},
	"shortcut": {leastNodes: 8, list: shortcut},
	"grid":     {keys: "pps", leastNodes: 4, list: grid},
	"line":     {keys: "pps", leastNodes: 2, list: line},

	"ring":       {keys: "pps", leastNodes: 3, list: ring},
	"three-ways": {leastNodes: 8, list: threeWays},
	"loops":      {keys: "groups", leastNodes: 10, perGroup: 4, list: loops},
	"lake":       {keys: "pps", leastNodes: 6, list: lake},
	"patchy":     {leastNodes: 4, list: patchy},
	"chain":      {leastNodes: 2, list: chain},
	"lasso":      {keys: "pps", leastNodes: 6, list: lasso},
	"lopsided":   {leastNodes: 6, list: lopsided},
	"zigzag":     {leastNodes: 6, list: zigzag},
	"chords":     {leastNodes: 8, list: chords},
	"dead-ends":  {keys: "groups", leastNodes: 8, perGroup: 2, crowded: true, list: deadEnds},
	"villages":   {leastNodes: 8, crowded: true, list: villages},
}

// MaxValue is the greatest size in metres, rate or count in a Spec.
const MaxValue = 1e6

// LeastNodes is the smallest site of a kind, with the usual number of groups.
func LeastNodes(kind string) int { return kinds[kind].leastNodes }

// A site is drawn up to attempts times, but a large one no more than takes a few seconds.
const attempts, attemptedNodes = 40, 40_000

// Generate returns the site that spec and seed name. Node 0 is the post. reach is the distance in
// metres past which a pair cannot hear each other; every site is connected at that reach.
func Generate(spec Spec, nodes int, seed uint64, reach float64) (Site, error) {
	k, known := kinds[spec.Kind]
	if !known {
		return Site{}, fmt.Errorf("no layout is of kind %q; the kinds are %s", spec.Kind, strings.Join(slices.Sorted(maps.Keys(kinds)), ", "))
	}
	if err := k.admits(spec, nodes); err != nil {
		return Site{}, err
	}
	if k.place != nil && !(reach >= 10) {
		return Site{}, fmt.Errorf("a %s layout needs a radio that reaches 10 m or more", spec.Kind)
	}
	d := draft{spec, nodes, reach, rand.New(rand.NewPCG(seed, 0x6c61796f7574))}
	for range max(1, min(attempts, attemptedNodes/nodes)) {
		if k.place != nil {
			if positions := k.place(d); TooDense(positions, reach) {
				return Site{}, ErrTooDense
			} else if len(strays(positions, reach)) == 0 {
				return Site{Positions: positions}, nil
			}
		} else if links := k.list(d); len(links) > MaxPairs {
			return Site{}, ErrTooDense
		} else if joinsAll(nodes, links) {
			return Site{Links: links}, nil
		}
	}
	return Site{}, fmt.Errorf("%d nodes cannot be joined up in a %s layout of that size; make it smaller, or add nodes", nodes, spec.Kind)
}

func (k kind) admits(spec Spec, nodes int) error {
	values := []float64{spec.Width, spec.Height, spec.PPS, float64(spec.Groups)}
	for i, key := range []string{"width", "height", "pps", "groups"} {
		switch value := values[i]; {
		case value == 0:
		case !strings.Contains(k.keys, key):
			return fmt.Errorf("a %s layout takes no %s", spec.Kind, key)
		case !(value >= 1 && value <= MaxValue):
			return fmt.Errorf("a layout's %s must be from 1 to %.0f", key, MaxValue)
		}
	}
	if least := max(k.leastNodes, k.perGroup*spec.Groups); nodes < least {
		return fmt.Errorf("this %s layout needs at least %d nodes", spec.Kind, least)
	}
	return nil
}

func (d draft) between(least, most float64) float64 {
	// The conversion keeps arm64 from fusing the multiply and add, so that every box draws the same site.
	return least + float64((most-least)*d.random.Float64())
}

func (d draft) groups(usual int) int { return cmp.Or(d.Groups, max(usual, 1)) }
