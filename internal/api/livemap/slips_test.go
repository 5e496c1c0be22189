package livemap

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// bounce taps twice. The page itself makes the second tap, as soon as the first has had its effect, since a busy machine could make the test's own late.
func (s *screen) bounce(selector, effect string) {
	s.Until(fmt.Sprintf(`window.target = document.querySelector(window.wanted = %q), target.checkVisibility() && !target.disabled`, selector))
	s.Value(`window.bounced = false, (async () => {
		const [timer, held] = [setTimeout, []];
		window.setTimeout = (...call) => void held.push(call);
		target.click();
		do await new Promise(resolve => timer(resolve)); while (!(` + effect + `));
		target.click();
		window.setTimeout = timer, held.forEach(call => timer(...call)), window.bounced = true;
	})()`)
	s.Until("bounced")
}

func (s *screen) isInSight(selector string) {
	s.Until(fmt.Sprintf(`(e => (r => [0.1, 0.9].every(f => document.elementFromPoint(r.x + r.width / 2, r.y + f * r.height) === e))(e.getBoundingClientRect()))(document.querySelector(%q))`, selector))
}

func (s *screen) count(selector string, want int) {
	s.Until(fmt.Sprintf(`document.querySelectorAll(%q).length === %d`, selector, want))
}

// eachSlip runs stories, each on a site of its own, with a screen on one of its nodes.
func eachSlip(t *testing.T, at int, link func(keys, string) string, stories map[string]func(*testing.T, *meshtest.Mesh, *screen)) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			mesh := meshtest.Start(t, 3)
			s := openScreen(t, mesh.Nodes[at], "", link, lonLat{5, 51})
			s.Slow(1)
			story(t, mesh, s)
		})
	}
}

func sendReport(t *testing.T, from *meshtest.Node, report tidecast.Report) {
	if _, err := from.Send(t.Context(), report); err != nil {
		t.Fatal(err)
	}
}

func callOf(r crew.Report) tidecast.Report {
	return tidecast.Report{Subject: "sos", Urgent: true, Body: r.Encode()}
}

const noAlerts = `document.querySelector("#alerts").hidden`

func TestTheDispatchersScreenSurvivesSlips(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSlip(t, 0, keys.dispatchersLink, map[string]func(*testing.T, *meshtest.Mesh, *screen){
		"a form is locked while it is sent": func(_ *testing.T, mesh *meshtest.Mesh, s *screen) {
			mesh.Nodes[1].Stop()
			mesh.Nodes[2].Stop()
			s.open("order")
			s.Type("#order-text", "Go")
			s.press("#send-order")
			s.Until(`document.querySelector("#order-text").disabled && document.querySelector("#order .outcome").textContent === "Sending…"`)
			s.shows("#verdict", "The post reaches no tablets.")
		},
		"a call with no place is removed": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			sendReport(t, mesh.Nodes[1], callOf(crew.Report{Kind: crew.SOS, Text: "می\u200cرویم"}))
			s.shows("#alerts", "می\u200cرویم")
			s.removeFirstReport()
			s.Until(noAlerts)
		},
		"a crew's next call is removed after a removal had no answer": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.loseAnswers()
			for _, words := range []string{"first", "second"} {
				sendReport(t, mesh.Nodes[1], callOf(crew.Report{Kind: crew.SOS, Text: words}))
				s.shows("#alerts", words)
				s.removeFirstReport()
				s.Until(noAlerts)
			}
		},
		"a search of the orders ignores accents": func(_ *testing.T, _ *meshtest.Mesh, s *screen) {
			s.sendOrder("Évacuez", "0")
			s.sendOrder("Stay", "0")
			s.Type("#order-words", "evacuez")
			s.shows("#order-list li:only-child", "Évacuez")
		},
		"a note goes with its photo": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			jpeg := []byte("\xff\xd8\xff\xe0\x00\x10JFIF")
			sendReport(t, mesh.Nodes[1], tidecast.Report{Body: crew.Report{Kind: crew.Note, Text: "Levee", Photo: picture.Digest(jpeg)}.Encode()})
			sendReport(t, mesh.Nodes[1], tidecast.Report{Body: jpeg})
			s.open("reports")
			s.shows("#report-list", "See the photo")
			s.removeFirstReport()
		},
		"the right link unlocks it": func(t *testing.T, _ *meshtest.Mesh, s *screen) {
			s.Until(`localStorage.length > 0`)
			s.Value(`localStorage.clear()`)
			s.Visit("http://" + s.address + "/?dispatch&again")
			s.shows("#notice", "is locked")
			keys, _ := newKeys(s.config)
			s.Value(`location.hash = "key=` + keys.dispatcher + `"`)
			s.Until(`!document.body.innerText.includes("is locked")`)
		},
		"a second tap on something else removes nothing": func(_ *testing.T, _ *meshtest.Mesh, s *screen) {
			s.Value(`window.said = "", import("./details.js").then(async ({removeButton}) => {
				let target = "first";
				const box = document.createElement("div"), button = removeButton(() => ({target}));
				box.innerHTML = '<p class="outcome"></p>', box.append(button);
				button.click();
				target = "second";
				await button.onclick();
				window.said = box.firstChild.textContent;
			})`)
			s.Until(`said.includes("you chose something else")`)
		},
		"half a place is refused": func(_ *testing.T, _ *meshtest.Mesh, s *screen) {
			s.open("marker")
			s.Type("#marker-name", "Tent")
			s.Type("#marker-place", "51,82")
			s.press("#send-marker")
			s.shows("#marker .outcome", "NOT SENT")
			s.Type("#marker-place", "51,82 5,06")
			s.press("#send-marker")
			s.Until(named("Tent") + "?.source.geometry.coordinates.join() === '5.06,51.82'")
		},
	})
}

func (s *screen) removeFirstReport() {
	s.open("reports")
	s.confirm("#report-list .remove")
	s.count("#report-list li", 0)
}

// hasSavedFromState reports that a map's files have an SOS that the state gave.
func hasSavedFromState(state string) bool {
	names, _ := filepath.Glob(state + "*") // the pattern is valid
	return slices.ContainsFunc(names, func(name string) bool {
		content, _ := os.ReadFile(name) // it is read again
		return regexp.MustCompile(`tablet-2/sos"[^}]*}[^}]*"from_state":true`).Match(content)
	})
}

func TestACrewsMapSurvivesSlips(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSlip(t, 1, keys.crewsLink, map[string]func(*testing.T, *meshtest.Mesh, *screen){
		"a bounce does nothing": func(_ *testing.T, _ *meshtest.Mesh, s *screen) {
			s.bounce("[data-opens=sos]", "true")
			s.Type("#sos-text", "Water")
			s.bounce("#send-sos", `!document.querySelector("#sos-text").value`)
			s.bounce("#end-sos", "true")
			s.open("note")
			s.Type("#note-text", "Tree")
			s.bounce("#send-note", `!document.querySelector("#note-text").value`)
			s.shows("#sent li:first-child", "Tree", "Got through")
			s.count("#sent li", 2)
			s.Until(`!document.querySelector("#note .outcome").textContent`)
		},
		"an ended call stops ringing as a call": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			sendReport(t, mesh.Nodes[2], callOf(crew.Report{Kind: crew.SOS}))
			s.shows("#alert-list li:only-child", "SOS from")
			sendReport(t, mesh.Nodes[2], callOf(crew.Report{Kind: crew.Safe}))
			s.shows("#alert-list li:only-child", "has ended its SOS")
		},
		"a phone has its buttons in sight": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			for range 2 {
				if _, err := mesh.Nodes[0].PublishUrgent(t.Context(), "", []byte(strings.Repeat("Leave now ", 25))); err != nil {
					t.Fatal(err)
				}
			}
			s.count("#alert-list li", 2)
			for _, size := range [][2]int64{{360, 640}, {844, 390}} {
				s.Touchscreen(size[0], size[1])
				s.isInSight("#alerts .dismiss")
				s.open("sos")
				s.isInSight("#send-sos")
				s.isInSight("#sos-fate")
				s.Picture(fmt.Sprint("phone-sos-", size[0]))
				s.press("#close")
				s.Picture(fmt.Sprint("phone-orders-", size[0]))
			}
		},
		"a restart keeps the calls and the position": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			sendReport(t, mesh.Nodes[2], callOf(crew.Report{Kind: crew.SOS, At: crew.Place{Lat: 51, Lon: 5}}))
			s.Until(named("SOS: tablet-2"))
			// It may have been heard before the state had it, and only what the state gave is unsure after a restart.
			for deadline := time.Now().Add(time.Minute); !hasSavedFromState(s.config.State); time.Sleep(50 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the state never gave the call")
				}
			}
			s.Await("You are here")
			s.Value(`navigator.geolocation.watchPosition = () => 0`)
			s.stop()
			mesh.Nodes[1].Stop()
			startWith(t, s.config, s.address)
			s.open("sos")
			s.press("#send-sos")
			s.shows("#sos-state", "Not through yet")
			s.Until(named("SOS: tablet-2") + `?.unsure && !document.body.innerText.includes("It has no position")`)
		},
	})
}

func TestASparesCrewGetsTheOrderThatWasSentFromItsTablet(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := startWithSpare(t, 5)
	s := openScreen(t, mesh.Nodes[1], "", keys.dispatchersLink, lonLat{5, 51})
	s.Slow(1)
	mesh.Nodes[0].Stop()
	mesh.Nodes[1].Await("a takeover", func(s tidecast.Status) bool { return s.Accepting })
	s.sendOrder("Go", "0")
	s.press("#order-list .who")
	s.shows("#order-list li:first-child", "not acknowledged: tablet-2, tablet-3, tablet-4")
	s.Until(noAlerts)
	mesh.StartNode(0)
	s.Visit("http://" + s.address + "/")
	s.shows("#alerts", "Go")
}

func TestALateTabletShowsNoOrderThatItsStateLacks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	ctx, mesh := meshtest.Context(t), meshtest.Start(t, 3)
	post := mesh.Nodes[0]
	for _, subject := range []string{"cancelled", "standing"} {
		if _, err := post.PublishBatch(ctx, tidecast.Batch{Bodies: [][]byte{[]byte(subject)}, Urgent: true, Label: tidecast.Labelling{Label: tidecast.Label{Subject: subject}}.Of}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := post.PublishLabelled(ctx, "", tidecast.Label{Subject: "cancelled", Removes: true}, nil); err != nil {
		t.Fatal(err)
	}
	publish(t, mesh, "last")
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: post.HTTP})
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/updates" && r.FormValue("urgent") == "" { // the routine removal never comes
			<-r.Context().Done()
			return
		}
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(slow.Close)
	openScreen(t, &meshtest.Node{HTTP: slow.Listener.Addr().String()}, "", keys.crewsLink, lonLat{5, 51}).shows("#alert-list li:only-child", "standing")
}

func TestALateTabletNamesNoPostByItsNumberAndCountsNoEmptyUpdate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	name := holding(t, "")
	file := open(t, name)
	file.atlas.apply(update{Seq: 1, Cursor: cursorAt(1, 1), Recovered: true})
	saved(t, file)
	file.close()
	node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/status" {
			<-r.Context().Done()
		}
		reply(w, postNews{Name: "Boat", Post: "post", PreviousPost: "#1", PostChanged: 5})
	})
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	address, _ := start(t, server.Listener.Addr().String(), name, "127.0.0.1:0")
	tab := browsertest.Open(t, "http://"+address)
	tab.Await("The command post is now post.", "Update 1.")
	if text := tab.Value("document.body.innerText"); strings.Contains(text, "Other updates") {
		t.Errorf("the page says %q", text)
	}
}

func TestTheDispatcherIsToldWhyASpareCannotTakeOver(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.change(func() {
		node.news = `"name":"spare","post":"post","reason":"too few are in reach","awaited":["Boat 7"],`
	})
	openScreen(t, &meshtest.Node{HTTP: node.address}, "", keys.dispatchersLink, lonLat{5, 51}).shows("#notice", "It waits for Boat 7")
}

func TestABaseMapIsDrawnWhereverItListsItsLayers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, country := meshtest.Start(t, 3), madeUpCountry()
	for _, about := range []map[string]any{{"json": `{"vector_layers":[{"id":"water"}]}`}, {}} {
		stick := fileWith(t, "country.pmtiles", archive(1, about, func(zoom, x, y int) []byte { return vectorTile(country, zoom, x, y) }))
		openScreen(t, mesh.Nodes[0], stick, keys.dispatchersLink, lonLat{5, 51}).Until(hasRiver)
	}
}

func TestAnOrderSoundsForItsOwnTabletOnceThatIsACrewsAgain(t *testing.T) {
	a := newAtlas()
	a.expect(ownOrder{subject: "orders/a"}, true)
	a.apply(labelled(t, 1, `"urgent":true,"subject":"orders/a"`, "Go"))
	expectPanel(t, a)
	a.noteStatus(tidecast.Status{Name: "spare", Post: "post", PostContact: tidecast.PostHeard})
	expectPanel(t, a, "Go:")
}

func TestABaseMapThatIsPackedTwiceIsNamed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const vectorTiles = 1
	file := archive(vectorTiles, map[string]string{"json": ""}, func(int, int, int) []byte { return []byte("\x1f\x8b\x08") })
	s := openScreen(t, meshtest.Start(t, 3).Nodes[1], fileWith(t, "twice.pmtiles", file), keys.crewsLink, lonLat{5, 51})
	s.shows("#no-base", "gzipped twice")
}
