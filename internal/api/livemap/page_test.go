package livemap

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
)

// withModules lets a test's expressions use the page's map and features.
func withModules(tab browsertest.Tab) {
	tab.Value(`Promise.all(["./chart.js", "./features.js", "./sheets.js", "./sound.js"].map(name => import(name))).then(modules => window.page = Object.assign({}, ...modules))`)
	tab.Until("window.page")
}

// screenPlace is an expression for where a feature is on the screen.
func screenPlace(id string) string {
	return fmt.Sprintf(`(p => [p.x, p.y + page.map.getContainer().getBoundingClientRect().top])(page.map.latLngToContainerPoint(page.features.get("id %s").anchor))`, id)
}

func fleet(node *fakeNode, step float64) {
	for i := range 800 {
		name := map[int]string{77: "O’Brien", 78: "Łódź"}[i]
		if name == "" {
			name = fmt.Sprint("Boat ", i)
		}
		node.publish(unit(fmt.Sprint("u", i), name, 5+float64(i%32)*0.006+step*0.001, 51.8+float64(i/32)*0.004+float64(i%3)*0.0005))
	}
}

const labelsOverlap = `(boxes => boxes.some((a, i) => boxes.slice(i + 1).some(b =>
	a.left + 1.5 < b.right && b.left + 1.5 < a.right && a.top + 1.5 < b.bottom && b.top + 1.5 < a.bottom)))
	([...document.querySelectorAll(".label")].map(label => label.getBoundingClientRect()))`

func TestAUnitAmong800IsFoundAndFollowedByTouch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	fleet(node, 0)
	tab := showMap(t, node.address)
	tab.Touchscreen(800, 1100)
	tab.Await("Features: 800.")
	tab.Tap("#fit")
	withModules(tab)
	tab.Picture("map-800")
	if tab.Value(labelsOverlap) != "false" {
		t.Error("labels cover each other")
	}
	for _, c := range [][2]string{{"o'brien", "O’Brien"}, {"lodz", "Łódź"}, {"boat-2", "Boat 2"}, {"boat 790", "Boat 790"}} {
		tab.Type("#search", c[0])
		tab.Tap("#found button")
		tab.Until(fmt.Sprintf(`document.querySelector(".details h2")?.innerText === %q`, c[1]))
	}
	tab.Until(`[...document.querySelectorAll(".label")].some(label => label.innerText === "Boat 790")`)
	for step := 1; step <= 3; step++ {
		fleet(node, float64(6*step))
		tab.Await(fmt.Sprintf("From update %d.", 800*step+791))
		tab.Until(`(([x, y], box) => Math.abs(box.x + box.width / 2 - x) < 3 && y > box.bottom && y < box.bottom + 30 &&
			box.width > 250 && box.left >= 0 && box.right <= innerWidth)(` + screenPlace("u790") + `, document.querySelector(".leaflet-popup").getBoundingClientRect())`)
	}
	tab.Value(`page.map.setZoom(14, {animate: false})`)
	tab.Picture("map-following")
	if tab.Value(labelsOverlap) != "false" {
		t.Error("labels cover each other")
	}
}

func TestCoveredFeaturesCanBeReachedByTouch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	const markup = `<img src=x onerror="document.title='run'">`
	area := func(id string) string {
		return `{"type":"Feature","id":"` + id + `","properties":{"depth":"of ` + id + `"},"geometry":{"type":"Polygon","coordinates":[[[4.9,50.9],[5.1,50.9],[5.1,51.1],[4.9,51.1],[4.9,50.9]]]}}`
	}
	node.publish(unit("call", "Three on a roof", 5, 51), unit("boat", markup, 5, 51), area("flood"), area("sector"))
	tab := showMap(t, node.address)
	tab.Touchscreen(390, 800)
	tab.Await("Features: 4.")
	tab.Tap("#fit")
	withModules(tab)
	tab.TapAt(screenPlace("call") + ".map(n => n + 10)")
	tab.Await("4 are here:", markup)
	for _, c := range [][2]string{{"flood", "depth: of flood"}, {"sector", "depth: of sector"}, {"boat", "From update 2."}, {"call", "From update 1."}} {
		tab.Until(`!document.querySelector(".leaflet-pan-anim")`)
		tab.Tap(fmt.Sprintf(`.details [data-key="id %s"]`, c[0]))
		tab.Await(c[1])
	}
	tab.Picture("map-covered")
	node.publish(withGeometry("call", "null"))
	tab.Await("This has been taken off the map.")
	if tab.Value("document.images.length") != "0" {
		t.Error("a name has become an element")
	}
}

func TestEveryUnitOfACrowdCanBeReachedAndTheListsKeepUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	for i := range 130 {
		node.publish(unit(fmt.Sprint("u", i), fmt.Sprint("Crew ", i), 5, 51))
	}
	tab := showMap(t, node.address)
	tab.Touchscreen(390, 800)
	tab.Await("Features: 130. Live.") // until then the words above the map change, and move it
	tab.Tap("#fit")
	withModules(tab)
	tab.TapAt(screenPlace("u0"))
	tab.Await("130 are here:")
	tab.Until(`!document.querySelector(".leaflet-pan-anim")`)
	tab.Tap(`.details [data-key=more]`)
	tab.Tap(`.details [data-key="id u129"]`)
	tab.Picture("map-crowd")
	tab.Until(`(h => h.innerText === "Crew 129" && (r => document.elementFromPoint(r.x + 5, r.y + 5) === h)(h.getBoundingClientRect()))(document.querySelector(".details h2"))`)
	node.publish(unit("u3", "Crew 3", 5.02, 51), withGeometry("u4", "null"))
	tab.Await("128 are here:")
	tab.Until(`document.querySelector(".details .choices").scrollTop > 1000`)

	tab.Type("#search", "boat")
	tab.Await("Nothing on the map has that name.")
	node.publish(unit("b", "Boat 9", 5.01, 51))
	tab.Until(`document.querySelector("#found").innerText.trim() === "Boat 9"`)
	node.publish(withGeometry("b", "null"))
	tab.Await("Nothing on the map has that name.")
}

func TestAStrayDoesNotShrinkTheSite(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.publish(unit("a", "Boat 1", -2.6, 51.5), unit("b", "Boat 2", -2.61, 51.51), unit("c", "Boat 3", -2.62, 51.5),
		unit("c", "Boat 3", 0, 0), unit("d", "Swapped", 51.5, -2.6))
	tab := showMap(t, node.address)
	tab.Await("Features: 4.", "Boat 3 (no GPS fix)", "Far from the rest: Swapped.")
	withModules(tab)
	tab.Until("page.map.getZoom() > 13")
	tab.Picture("map-stray")
}

func TestASiteOnBothSidesOf180DegreesIsFramed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.publish(unit("a", "West", 179.995, -16.8), unit("b", "East", -179.995, -16.8),
		withGeometry("road", `{"type":"LineString","coordinates":[[179.995,-16.8],[-179.995,-16.8]]}`))
	tab := showMap(t, node.address)
	tab.Await("Features: 3.", "West", "East")
	withModules(tab)
	tab.Until("page.map.getZoom() > 13 && [...page.features.values()].every(f => page.map.getBounds().contains(f.bounds))")
	tab.Picture("map-180")
}

func TestAnOrderOfARevokedPostIsShownAsWithdrawn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	a := addUrgent(newAtlas(), "Cross at the east bridge")
	a.rewind("0")
	a.withdraw(cursorAt(1, 1), 0)
	a.apply(update{Seq: 1, Cursor: cursorAt(1, 0), Text: "Keep off the east bridge", Urgent: true})
	server := httptest.NewServer(routes(a, &health{}, func() {}))
	t.Cleanup(server.Close)
	tab := browsertest.Open(t, server.URL)
	tab.Until(`/^Keep off[^]*WITHDRAWN[^]*Cross at/.test(document.querySelector("#alert-list").innerText)`)
	tab.Picture("map-withdrawn")
}

func TestAFeatureHasItsOwnColourOrTheDefault(t *testing.T) {
	t.Parallel()
	node := newFakeNode(t)
	colours := [][2]string{{`"#c9261c"`, "#c9261c"}, {`"1d7a3e"`, "#1d7a3e"}, {`"red"`, "#ff0000"}, {`"reddish"`, "#1f6fd0"}, {`{"toString":1}`, "#1f6fd0"}}
	for i, c := range colours {
		node.publish(strings.Replace(unit(fmt.Sprint(i), "", float64(i), 51), `"name":""`, `"name":`+c[0]+`,"color":`+c[0], 1))
	}
	node.publish(withGeometry("all", `{"type":"GeometryCollection","geometries":[{"type":"MultiPoint","coordinates":[[1,50,null],[2,50,"high"]]},
		{"type":"MultiLineString","coordinates":[[[1,50],[1,50]]]},{"type":"MultiPolygon","coordinates":[[[[1,50],[1,50],[1,50]]]]}]}`))
	tab := showMap(t, node.address)
	tab.Await("Features: 6. Live.")
	withModules(tab)
	for i, c := range colours {
		if got := tab.Value(fmt.Sprintf(`page.features.get("id %d").colour`, i)); got != c[1] {
			t.Errorf("the colour %s is drawn as %s", c[0], got)
		}
	}
}
