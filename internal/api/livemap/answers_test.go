package livemap

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func order(t *testing.T, mesh *meshtest.Mesh, label tidecast.Label, words string) {
	t.Helper()
	if _, err := mesh.Nodes[0].PublishBatch(meshtest.Context(t), tidecast.Batch{Bodies: [][]byte{[]byte(words)}, Urgent: true, Label: tidecast.Labelling{Label: label}.Of}); err != nil {
		t.Fatal(err)
	}
}

// awaitSeconds is for what the product tells by how long it has lasted.
func (s *screen) awaitSeconds(seconds int) {
	s.Until(fmt.Sprintf("performance.now() > %s + 1000 * %d", s.Value("performance.now()"), seconds))
}

func TestACrewsMapSaysWhatHasHappened(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSlip(t, 1, keys.crewsLink, map[string]func(*testing.T, *meshtest.Mesh, *screen){
		"an order that expires unanswered was missed": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			order(t, mesh, tidecast.Label{}, "First")
			s.acknowledge("First")
			s.shows("#order-fate", "got through")
			order(t, mesh, tidecast.Label{Subject: "second", Expires: 3 * time.Second}, "Second")
			s.shows("#order-fate.failed", "An order was missed")
			s.open("orders")
			s.shows("#order-list li:first-child", "Second", "Missed")
			s.reload()
			s.shows("#order-fate", "Look up earlier ones")
			order(t, mesh, tidecast.Label{}, "Third")
			s.acknowledge("Third")
			s.shows("#order-fate", "got through")
		},
		"an SOS has the time of its press": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			other := openScreen(t, mesh.Nodes[2], "", keys.crewsLink, lonLat{5, 51})
			mesh.Nodes[1].Stop()
			s.open("sos")
			s.press("#send-sos")
			s.shows("#sos-state", "Not through yet")
			pressed := s.Value(`document.querySelector("#sos-state").textContent.match(/SOS, (.*?)\. Not/)[1]`)
			s.awaitSeconds(11)
			mesh.StartNode(1)
			other.shows("#alert-list", "sent "+pressed+" by the crew's clock, and at the post")
			other.open("reports")
			other.shows("#report-list", "sent "+pressed)
			other.Picture("sos-that-waited")
		},
		"a call in plain words is a call, and a removed call is no cancelled order": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			sendReport(t, mesh.Nodes[2], tidecast.Report{Urgent: true, Body: []byte("SOS: boat 7 is taking water")})
			s.open("reports")
			s.shows("#report-list li.call", "SOS from tablet-2", "taking water")
			s.shows("#crew-count", "1 call for help")
			sendReport(t, mesh.Nodes[2], callOf(crew.Report{Kind: crew.SOS, Text: "Adrift"}))
			s.shows("#alert-list", "Adrift")
			publish(t, mesh, withGeometry("crews/tablet-2/sos", "null"))
			s.open("orders")
			s.shows("#order-list .ended", "ENDED OR REMOVED", "Adrift")
		},
		"no label covers the crew's own place": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.Await("You are here")
			publish(t, mesh, unit("far", "Far", 5.02, 51.02)+"\n"+unit("farther", "Farther", 4.98, 50.98))
			for i := range 8 {
				publish(t, mesh, unit(fmt.Sprint(i), fmt.Sprint("Boat number ", i), 4.996+0.004*float64(i%3), 50.998+0.0008*float64(i/3)))
			}
			s.Await("Features: 10.", "Farther", "Boat number")
			s.Picture("here")
			if s.Value(`[...document.querySelectorAll(".here, .here span")].some(own => [...document.querySelectorAll(".label")].some(label =>
				((a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom)(own.getBoundingClientRect(), label.getBoundingClientRect())))`) != "false" {
				t.Error("a label covers it")
			}
		},
		"a file that cannot be drawn takes no base map's place": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			put := func(name string, content []byte) string {
				file, err := mesh.Nodes[0].PutFile(meshtest.Context(t), tidecast.Upload{Name: name, Content: bytes.NewReader(content)})
				if err != nil {
					t.Fatal(err)
				}
				return file.SHA256
			}
			good := put("area.pmtiles", rasterArchive("Edition 0"))
			s.Until(fmt.Sprintf(`fetch("base").then(answer => answer.json()).then(all => window.kept = all.kept?.version) && window.kept === %q`, good))
			packedTwice := archive(1, map[string]string{}, func(int, int, int) []byte { return []byte("\x1f\x8b\x08") })
			for _, c := range []struct {
				name, why string
				content   []byte
			}{
				{"other.pmtiles", "not a PMTiles file", meshtest.Noise(1, 20_000)},
				{"area.pmtiles", "cut short", vectorArchive("")[:20_000]},
				{"area.pmtiles", "gzipped twice", packedTwice},
				{"zeroed.pmtiles", "tiles are damaged", archive(1, nil, func(int, int, int) []byte { return make([]byte, 200) })},
				{"noise.pmtiles", "tiles are damaged", archive(1, nil, func(zoom, x, _ int) []byte { return meshtest.Noise(byte(zoom+x), 200) })},
				{"photos.pmtiles", "tiles are damaged", archive(2, nil, func(int, int, int) []byte { return make([]byte, 200) })},
				{"spot.pmtiles", "tiles are damaged", withSecondLastTileZeroed(rasterArchive("Edition 3"))},
				{"half.pmtiles", "tiles are damaged", zeroedTail(rasterArchive("Edition 2"))},
			} {
				put(c.name, c.content)
				s.shows("#no-base", c.name, c.why, "This is the last good one")
				s.reload()
				s.shows("#no-base", c.why)
				s.Await("Edition 0")
			}
			if kept := (keptMap{folder: s.config.State + keptSuffix}).held().Version; kept != good {
				t.Errorf("the copy that is kept is %q", kept)
			}
			put("area.pmtiles", rasterArchive("Edition 1"))
			s.Await("Edition 1")
		},
	})
}

// withSecondLastTileZeroed takes a file of PNG tiles, and damages it where the page's samples do not fall.
func withSecondLastTileZeroed(file []byte) []byte {
	opening := []byte("\x89PNG")
	last := bytes.LastIndex(file, opening)
	clear(file[bytes.LastIndex(file[:last], opening):last])
	return file
}

// zeroedTail is as a download that was given its whole length, and then stopped.
func zeroedTail(file []byte) []byte {
	clear(file[len(file)*3/4:])
	return file
}

func TestAMarkerAtNoPlaceIsRefusedWithTheCause(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := openScreen(t, meshtest.Start(t, 3).Nodes[0], "", keys.dispatchersLink, lonLat{5, 51})
	s.open("marker")
	s.Type("#marker-name", "Tent")
	s.Type("#marker-place", "95, 5")
	s.press("#send-marker")
	s.shows("#marker .outcome", "NOT SENT: 95, 5 is no place: the latitude comes first and is from -90 to 90")
}

func TestOnlyCrewsAreAwaitedAtAStandInAndOnlyATapAnswers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := startWithSpare(t, 5)
	s := openScreen(t, mesh.Nodes[1], "", keys.dispatchersLink, lonLat{5, 51})
	mesh.Nodes[0].Stop()
	mesh.Nodes[1].Await("a takeover", accepts)
	s.sendOrder("Go", "0")
	s.press("#order-list .who")
	s.shows("#order-list", "0 of 3 have acknowledged", "voice radio: none")
	for _, boat := range mesh.Nodes[2:] {
		if err := boat.Acknowledge(meshtest.Context(t), tidecast.Cursor{Seq: 2}); err != nil {
			t.Fatal(err)
		}
	}
	s.shows("#order-list .through", "3 of 3 have acknowledged.")
	s.Until(noAlerts)
	s.Visit("http://" + s.address + "/")
	withModules(s.Tab)
	s.acknowledge("Go")
}

func TestAPhoneWithTwoAlertsHasRoomForTheMapAndTheForms(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	publishDrill(t, mesh)
	crews, posts := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5.105, 51.812}), openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51})
	order(t, mesh, tidecast.Label{}, "Boats to the care home. Keep off bridge 4.")
	sendReport(t, mesh.Nodes[2], callOf(crew.Report{Kind: crew.SOS, Text: "Taking water"}))
	for form, s := range map[string]*screen{"note": crews, "marker": posts} {
		s.Slow(1)
		s.count("#alert-list li", 2)
		for _, size := range [][2]int64{{360, 640}, {844, 390}} {
			hasRoom := func(selector string, height int) {
				if box := s.Value(`(r => r.width >= 200 && r.height >= ` + fmt.Sprint(height) + ` && r.bottom <= innerHeight || JSON.stringify(r))(document.querySelector("` + selector + `").getBoundingClientRect())`); box != "true" {
					t.Errorf("at %v, %s has %s", size, selector, box)
				}
			}
			s.Touchscreen(size[0], size[1])
			s.isInSight("#alerts .dismiss")
			s.Picture(fmt.Sprint("phone-", form, "-map-", size[0]))
			hasRoom("#map", 280)
			s.open(form)
			s.Picture(fmt.Sprint("phone-", form, "-", size[0]))
			if hasRoom("#panel", 180); form == "marker" {
				hasRoom("#map", 120)
			}
			s.press("#close")
		}
	}
}
