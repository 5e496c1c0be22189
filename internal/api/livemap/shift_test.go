package livemap

import (
	"fmt"
	"image"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/porttest"
)

// markup would ask for something, and add an element, if it were ever taken for HTML.
const markup = `<img id=run src=/run>`

// screen is a map's program and its page, on a slow tablet.
type screen struct {
	browsertest.Tab
	config  Config
	address string
	stop    func()
}

func newScreen(t testing.TB) *screen { return &screen{Tab: browsertest.Open(t, "about:blank")} }

func openScreen(t testing.TB, node *meshtest.Node, baseMap string, link func(keys, string) string, at lonLat) *screen {
	t.Helper()
	return newScreen(t).run(t, node, baseMap, link, at)
}

// run fails the test in the end if the page has had a fault, or has asked anybody but its program for anything.
func (s *screen) run(t testing.TB, node *meshtest.Node, baseMap string, link func(keys, string) string, at lonLat) *screen {
	t.Helper()
	s.config = Config{Node: node.HTTP, State: filepath.Join(t.TempDir(), "map.json"), BaseMap: baseMap}
	keys, err := newKeys(s.config)
	if err != nil {
		t.Fatal(err)
	}
	s.address, s.stop = startWith(t, s.config, porttest.Reserve(t))
	recorded := s.Record()
	t.Cleanup(func() {
		addresses, faults := recorded()
		for _, address := range addresses {
			if !strings.HasPrefix(strings.TrimPrefix(address, "blob:"), "http://"+s.address+"/") && !strings.HasPrefix(address, "data:") {
				t.Errorf("the page asked for %s", address)
			}
		}
		if len(addresses) == 0 || len(faults) > 0 {
			t.Errorf("the page made %d requests, and had the faults %q", len(addresses), faults)
		}
	})
	s.Touchscreen(1280, 800)
	s.Locate(at[1], at[0], 30)
	s.Visit(link(keys, s.address))
	s.Slow(4)
	withModules(s.Tab)
	return s
}

// press taps until the tap has reached its element, which may rest or move at any moment.
func (s *screen) press(selector string) {
	selector += ":not(:disabled)"
	s.Value(fmt.Sprintf(`window.pressed = "", window.wanted = %q, window.listening = window.listening || !addEventListener("click", event => {
		pressed = event.target.closest(wanted) ? "it" : "another";
		window.pressedWords = event.target.textContent;
		if (pressed !== "it") event.stopPropagation(), event.preventDefault();
	}, true)`, selector))
	for s.Value("pressed") != "it" {
		s.Until(`window.spot = (e => e?.checkVisibility() && (e.scrollIntoView({block: "nearest"}), e.getBoundingClientRect()))(document.querySelector(wanted))`)
		s.TapAt("[spot.x + spot.width / 2, spot.y + spot.height / 2]")
		s.Value(`window.waited = false, clearTimeout(window.timer), window.timer = setTimeout(() => waited = true, 5000)`)
		s.Until(`pressed === "it" || waited`)
	}
}

// confirm taps twice in a row. A tap that misses has the page forget the first.
func (s *screen) confirm(selector string) {
	s.press(selector)
	for s.press(selector); !strings.HasPrefix(s.Value("pressedWords"), "Tap again"); {
		s.press(selector)
	}
}

func (s *screen) open(panel string) {
	if s.Value(fmt.Sprintf(`document.getElementById(%q).checkVisibility()`, panel)) != "true" {
		s.press("[data-opens=" + panel + "]")
	}
}

func (s *screen) shows(selector string, wanted ...string) {
	for _, words := range wanted {
		s.Until(fmt.Sprintf(`[...document.querySelectorAll(%q)].some(e => e.checkVisibility() && e.innerText.includes(%q))`, selector, words))
	}
}

func (s *screen) acknowledge(words string) {
	s.shows("#alert-list li:only-child", words)
	s.press("#fit") // a page is silent until it has been touched
	s.Until("page.isSounding()")
	s.press("#alerts .dismiss")
	s.Until(`document.querySelector("#alerts").hidden && !page.isSounding()`)
}

func (s *screen) sendOrder(words, expiry string) {
	s.open("order")
	s.Type("#order-text", words)
	s.Value(`document.querySelector("#expiry").value = ` + expiry)
	s.press("#send-order")
	s.shows("#order-list li:first-child", words)
}

// named is an expression for the feature with that name.
func named(name string) string {
	return fmt.Sprintf(`[...page.features.values()].find(f => f.name === %q)`, name)
}

// hasRiver holds once a vector tile has been painted with water.
const hasRiver = `[...document.querySelectorAll("canvas.leaflet-tile-loaded")].some(tile =>
	new Uint32Array(tile.getContext("2d").getImageData(0, 0, 256, 256).data.buffer).includes(0xffe7d4b4))`

func publishDrill(t testing.TB, mesh *meshtest.Mesh) {
	t.Helper()
	drill, err := os.ReadFile("../../../examples/map/drill.ndjson")
	if err != nil {
		t.Fatal(err)
	}
	publish(t, mesh, string(drill))
}

// cameraPhoto is too large to be sent as it is.
func cameraPhoto() []byte {
	picture := image.NewGray(image.Rect(0, 0, 1600, 1200))
	_, _ = rand.NewChaCha8([32]byte{}).Read(picture.Pix)
	return asPNG(picture)
}

// shift has a dispatcher on the post, and a crew on tablet-1. The other tablets have no screen.
type shift struct {
	t          *testing.T
	mesh       *meshtest.Mesh
	post, crew *screen
}

func TestACrewAndADispatcherWorkAWholeShift(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	publishDrill(t, mesh)
	stick := fileWith(t, "country.pmtiles", vectorArchive("Made-up country"))
	s := shift{t, mesh, openScreen(t, mesh.Nodes[0], stick, keys.dispatchersLink, lonLat{5, 51}), openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5.105, 51.812})}
	s.begin(stick)
	s.post.sendOrder("Check in by voice", "60")
	s.crew.acknowledge("valid until")
	for _, stage := range []func(){s.markers, s.orders, s.callForHelp, s.restarts, s.end} {
		stage()
	}
}

func (s shift) begin(stick string) {
	s.crew.Await("tablet-1", "Live.", "Shelter 1", "You are here")
	s.crew.open("base")
	s.crew.Pick("#base-file", stick)
	s.crew.Until(hasRiver)
	s.post.Until(hasRiver)
	s.crew.press("#close")
	if _, err := s.mesh.Nodes[2].Send(s.t.Context(), tidecast.Report{Subject: "position", Body: []byte("51.826,5.088")}); err != nil {
		s.t.Fatal(err)
	}
	s.crew.shows(".label", "tablet-2")
	s.post.shows(".label", "tablet-1", "tablet-2")
}

func (s shift) markers() {
	for _, name := range []string{"Bridge 4 is out", markup} {
		s.post.open("marker")
		if name == markup {
			s.post.press("#map")
		} else {
			s.post.Type("#marker-place", "51.815, 5.194")
		}
		s.post.Type("#marker-name", name)
		s.post.press("#send-marker")
		s.post.Until(`document.querySelector("#panel").hidden`)
		s.crew.Until(named(name))
	}
	s.post.Type("#search", "img id")
	s.post.press("#found button")
	s.post.confirm(".details .remove")
	s.crew.Until("!" + named(markup))
	s.post.press("#fit")
}

func (s shift) orders() {
	const order = "Boats to the care home. Keep off bridge 4."
	s.mesh.Nodes[3].Stop()
	s.post.sendOrder(order, "3600")
	s.crew.shows("#alerts", order)
	s.post.press("#order-list .who")
	s.post.shows("#order-list li:first-child", "0 of 3 have acknowledged", "voice radio: tablet-3\nReceived, not acknowledged: tablet-1, tablet-2")
	s.crew.Until(`document.querySelector(".dismiss:enabled")`)
	s.crew.Picture("crew")
	s.crew.acknowledge(order)
	s.crew.shows("#order-fate", "got through")
	s.post.shows("#order-list li:first-child", "1 of 3 have acknowledged", "not acknowledged: tablet-2")
	s.post.Picture("dispatcher")
	s.mesh.StartNode(3)

	s.post.confirm("#order-list .cancel")
	s.crew.shows("#alerts", "CANCELLED: "+order)
}

// callForHelp is made while the post is away, so nothing may be said to have got through.
func (s shift) callForHelp() {
	s.post.shows("#order-list li:first-child", "CANCELLED")
	s.post.Until(`!document.querySelector("#order-list .cancel:disabled")`)
	s.mesh.Nodes[0].Stop()
	s.crew.acknowledge("CANCELLED")
	s.crew.open("note")
	s.crew.Type("#note-text", markup)
	s.crew.Pick("#photo", fileWith(s.t, "levee.png", cameraPhoto()))
	s.crew.Until(`document.querySelector("#preview img")?.complete`)
	s.crew.press("#send-note")
	s.crew.shows("#sent", "Note with a photo", markup, "Not through yet")
	s.crew.open("sos")
	s.crew.Type("#sos-text", "Taking water")
	s.crew.press("#send-sos")
	for _, fate := range []string{"#sos-fate", "#note-fate", "#order-fate"} {
		s.crew.shows(fate, "ot through yet")
	}
	s.crew.Picture("crew-sos")
}

func (s shift) restarts() {
	s.crew.stop()
	s.mesh.Nodes[1].Stop()
	startWith(s.t, s.crew.config, s.crew.address)
	s.crew.shows("#sos-state", "Not through yet: the node is not answering")
	s.mesh.StartNode(1)
	s.mesh.StartNode(0)
	for _, fate := range []string{"#sos-fate", "#note-fate", "#order-fate"} {
		s.crew.shows(fate+".through", "ot through")
	}
}

func (s shift) end() {
	const call = `SOS from the crew "tablet-1": "Taking water"`
	s.post.acknowledge(call)
	s.post.shows(".label.call", "SOS: tablet-1")
	s.crew.Locate(51.818, 5.12, 30)
	s.post.Until(named("SOS: tablet-1") + "?.anchor.lng > 5.119")
	s.post.open("reports")
	s.post.shows("#report-list", "SOS from tablet-1", markup)
	s.post.press("#report-list .photo button")
	s.post.Until(`document.querySelector("#report-list img")?.naturalWidth > 300 && document.querySelectorAll("#report-list li").length === 2`)
	s.post.Picture("dispatcher-sos")

	if _, err := s.mesh.Nodes[0].Publish(meshtest.Context(s.t), "", []byte(withGeometry("crews/tablet-1/sos", "null"))); err != nil {
		s.t.Fatal(err)
	}
	s.crew.shows("#sos-fate", "Removed by the post")

	s.crew.confirm("#end-sos")
	s.post.acknowledge("has ended its SOS")
	s.post.Until("!" + named("SOS: tablet-1"))
	s.crew.shows("#sos-fate", "Call for help")
	s.crew.Until(`document.querySelector("#alerts").hidden`)

	s.crew.open("orders")
	s.crew.shows("#order-list .ended", "CANCELLED OR REPLACED\n\nBoats to the care home")
	s.crew.Picture("crew-orders")
	s.crew.Type("#order-words", "CHECK IN")
	s.crew.shows("#order-list li:only-child", "Check in by voice", "The post has your acknowledgement", "EXPIRED")
	for _, tab := range []*screen{s.crew, s.post} {
		tab.Until(`!document.querySelector("#run")`)
	}
}
