package places

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

func near(a, b Place) bool {
	return a.Name == b.Name && math.Abs(a.Lat-b.Lat)+math.Abs(a.Lon-b.Lon) < 2e-6
}

func TestPlacesReadTheSameHoweverTheyAreSaved(t *testing.T) {
	want := []Place{{"Post", 51.5, -2.6}, {"Łódź, aft", 51.5125, -2.61}}
	for form, text := range map[string]string{
		"clean":          "name,latitude,longitude\nPost,51.5,-2.6\n\"Łódź, aft\",51.5125,-2.61\n",
		"decimal commas": "\ufeffFlood\r\n\r\nID;Long;Lat (°);Tablet name\r\n1;−2,61;51,5125;Łódź, aft\r\n;;;\r\n2;-2,6;51,5;Post\r\n",
		"minutes":        "Y\tX\tName\n51°30′N\t2°36'W\tPost\nN 51 30.75\tW002 36 36.0\tŁódź, aft\n",
		"GeoJSON":        string(GeoJSON(want)),
		"with a road": `{"features":[{"geometry":{"type":"LineString"}},{"id":"Post","geometry":{"type":"Point","coordinates":[-2.6,51.5,9]}},
			{"id":2,"properties":{"Title":"Łódź, aft"},"geometry":{"type":"Point","coordinates":["-2.61","51.5125"]}}]}`,
	} {
		if got, err := Parse(strings.NewReader(text), ""); err != nil || !slices.EqualFunc(got.Places, want, near) {
			t.Errorf("%s: %v, %v", form, got, err)
		}
	}
	if got, err := Parse(bytes.NewReader(GeoJSON(want)), "łódź aft"); err != nil || got.Places[0] != want[1] {
		t.Errorf("with another post: %v, %v", got, err)
	}
}

func TestMistakesNameTheRowAndTheCause(t *testing.T) {
	var many strings.Builder
	for n := range Max {
		fmt.Fprintf(&many, "%d,51.5,-2.6\n", n)
	}
	for rows, want := range map[string]string{
		"a,51.5,\n":          `row 3 ("a"): it has no longitude`,
		"a,51,5,-2,6\n":      "row 3: it has more cells",
		"a,-2.6,51.5\n":      "row 3: \"a\" is over 250 km from the post",
		"a,51.5,2.6\n":       "is a sign missing",
		"a,51.5E,2.6W\n":     "is not a latitude",
		"a,51.5,-2.6W\n":     "is not a longitude",
		"a,51 75,-2.6\n":     "is not a latitude",
		"a,5705000,527000\n": "in metres",
		"POST,51.5,-2.6\n":   "repeats row 2",
		many.String():        "at most 2000 places",
	} {
		if _, err := Parse(strings.NewReader("name,lat,lon\npost,51.5,-2.6\n"+rows), ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q: got %v, want %q", rows, err, want)
		}
	}
}

func TestTheFlatSiteKeepsDistancesAndCanBeUndone(t *testing.T) {
	// At the equator a degree is 110,574 m north and 111,319 m east, and at 60° it is 111,412 m and 55,800 m.
	for _, c := range []struct {
		from, to    Place
		east, north float64
	}{
		{Place{}, Place{Lat: 0.01, Lon: 0.01}, 1113.19, 1105.74},
		{Place{Lat: -60, Lon: 179.995}, Place{Lat: -60.01, Lon: -179.995}, 557.9, -1114.12},
	} {
		if got := c.from.OffsetTo(c.to); math.Hypot(got[0]-c.east, got[1]-c.north) > 0.2 {
			t.Errorf("%v lies at %v", c, got)
		}
	}
	post, far := Place{Lat: 69.6, Lon: 18.9}, Place{Lat: 71.1, Lon: 22.7}
	if back := post.At(post.OffsetTo(far)); !near(back, far) {
		t.Errorf("%v came back as %v", far, back)
	}
}
