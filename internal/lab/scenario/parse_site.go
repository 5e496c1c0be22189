package scenario

import (
	"math"
	"slices"

	"tidecast/internal/lab/scenario/layout"
)

// readSite reads who can hear whom.
func (s *Scenario) readSite(top value, folder string) {
	if top.key("places").present() {
		top.key("names").fail("names cannot be given with places, which has its own")
	}
	s.readNames(top.key("names"))
	var given []value
	for _, key := range []string{"links", "positions", "layout", "places"} {
		if v := top.key(key); v.present() {
			given = append(given, v)
		}
	}
	switch {
	case len(given) == 0:
		top.fail("the scenario needs one of links, positions or layout, or a file of places")
	case len(given) > 1:
		given[1].fail("%s cannot be given with %s: use one of links, positions, layout or places", given[1].name, given[0].name)
	case given[0].name == "links":
		s.readLinks(given[0])
	case given[0].name == "positions":
		s.readPositions(given[0], top.key("names").present())
	case given[0].name == "places":
		s.readPlaces(top, folder)
	default:
		s.readLayout(given[0])
	}
}

func (s *Scenario) readLinks(v value) {
	listed := map[[2]int]bool{}
	for _, item := range v.list("each of links") {
		link := s.readLink(item)
		pair := [2]int{min(link.A, link.B), max(link.A, link.B)}
		if link.A == link.B {
			item.fail("node %d is linked to itself", link.A)
		}
		if listed[pair] {
			item.fail("the pair %d and %d is listed twice", link.A, link.B)
		}
		listed[pair] = true
		s.Links = append(s.Links, link)
	}
}

func (s *Scenario) readPositions(v value, named bool) {
	for _, item := range v.list("each of positions") {
		s.Positions = append(s.Positions, item.point())
	}
	if len(s.Positions) != s.Nodes {
		v.fail("there are %d positions for %d nodes", len(s.Positions), s.Nodes)
	} else if fromPlaces := named && s.Positions[0] == (Point{}); !fromPlaces && inDegrees(s.Positions, s.Radio.Reach()) {
		v.fail("these positions look like degrees of latitude and longitude, and would put the whole site within a metre or two: " +
			"give metres east and north of any point, at about 111,000 m to a degree of latitude, or list them in a file of places")
	} else if layout.TooDense(s.Positions, s.Radio.Reach()) {
		v.fail("%v", layout.ErrTooDense)
	}
}

// inDegrees reports that points lie on the globe, and that most are within one unit of a place far from 0, 0.
// Nobody would write metres so, unless the radio's range is on that scale too.
func inDegrees(points []Point, reach float64) bool {
	const huddle, offshore = 1, 4
	var middle Point
	for axis := range middle {
		values := make([]float64, len(points))
		for i, p := range points {
			values[i] = p[axis]
		}
		slices.Sort(values)
		if middle[axis] = values[len(values)/2]; values[0] < -180 || values[len(values)-1] > 360 {
			return false
		}
	}
	apart := func(a, b Point) float64 { return max(math.Abs(a[0]-b[0]), math.Abs(a[1]-b[1])) }
	near, spread := 0, false
	for _, p := range points {
		if d := apart(p, middle); d < huddle {
			near, spread = near+1, spread || d > 0
		}
	}
	return spread && 2*near > len(points) && apart(middle, Point{}) > offshore && reach > 2*huddle
}

func (s *Scenario) readLayout(v value) {
	v.allow("kind", "width", "height", "pps", "groups")
	size := func(key string) float64 { return v.key(key).number(0, 0, layout.MaxValue) }
	s.Layout = &layout.Spec{
		Kind: v.required("kind").text(""), Width: size("width"), Height: size("height"), PPS: size("pps"),
		Groups: v.key("groups").whole(0, 0, layout.MaxValue),
	}
	if !v.present() {
		return // a mistake has been found
	}
	if err := s.layOut(); err != nil {
		v.fail("layout: %v", err)
	}
}

func (s *Scenario) layOut() error {
	site, err := layout.Generate(*s.Layout, s.Nodes, s.Seed, s.Radio.Reach())
	if err != nil {
		return err
	}
	s.Links, s.Positions = nil, site.Positions
	for _, link := range site.Links {
		s.Links = append(s.Links, Link{A: link.A, B: link.B, PPS: link.PPS})
	}
	return nil
}
