package livemap

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/chromedp/chromedp"

	"tidecast"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// breakSending has the page hear that what it sends has failed. With arrives, the program gets it all the same.
func (s *screen) breakSending(arrives bool) {
	s.Value(fmt.Sprintf(`window.trueFetch ||= fetch, window.fetch = (path, options) => options.method !== "POST" || !/^(send|dispatch)/.test(path) ? trueFetch(path, options)
		: (%t ? trueFetch(path, options) : Promise.resolve()).then(() => Promise.reject(new TypeError()))`, arrives))
}

func (s *screen) loseAnswers() { s.breakSending(true) }

// blind keeps the page from hearing what has gone out, through reloads too, while the session has "blind".
func (s *screen) blind() {
	const script = `(seeing => window.fetch = (path, options) => seeing(sessionStorage.blind ? path.replace(/&tried=.*/, "") : path, options))(fetch)`
	s.OnEveryPage(script)
	s.Value(`sessionStorage.blind = "yes", ` + script)
}

func (s *screen) reload() {
	s.Do(chromedp.Reload())
	withModules(s.Tab)
}

func (s *screen) holds(field, value string) {
	s.Until(fmt.Sprintf(`document.querySelector(%q).value === %q`, field, value))
}

func (s *screen) tryOrder(words string) {
	s.open("order")
	s.Until(`!document.querySelector("#send-order").disabled`)
	s.Type("#order-text", words)
	s.press("#send-order")
	s.shows("#order .outcome", "Try again")
}

// expectCopies counts the updates that have some words, up to one that it publishes.
func expectCopies(t *testing.T, post *meshtest.Node, words string, want int) {
	t.Helper()
	ctx, count := meshtest.Context(t), 0
	last, err := post.Publish(ctx, "", []byte("last"))
	for u, readErr := range post.Subscribe(ctx, tidecast.Cursor{}) {
		if err != nil || readErr != nil {
			t.Fatal(err, readErr)
		} else if strings.Contains(string(u.Body), words) {
			count++
		} else if u.Cursor.Seq == last.Cursor.Seq {
			break
		}
	}
	if count != want {
		t.Errorf("%q is in %d updates, not %d", words, count, want)
	}
}

func TestTheDispatchersDraftIsSentOnceAndNeverSwallowed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSlip(t, 0, keys.dispatchersLink, map[string]func(*testing.T, *meshtest.Mesh, *screen){
		"an order that went out by itself is spent": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.blind()
			s.loseAnswers()
			s.tryOrder("Go")
			s.Value(`sessionStorage.clear()`)
			s.reload()
			s.shows("#order .outcome", "has gone out")
			s.holds("#order-text", "")
			s.sendOrder("Go", "0")
			s.count("#order-list li", 2)
			expectCopies(t, mesh.Nodes[0], "Go", 2)
		},
		"the words of a cancelled order are a new one": func(_ *testing.T, _ *meshtest.Mesh, s *screen) {
			s.sendOrder("Go", "0")
			s.confirm("#order-list .cancel")
			s.shows("#order-list", "CANCELLED: Go")
			s.Type("#order-words", "nothing")
			s.sendOrder("Go", "0")
			s.count("#order-list li", 3)
			s.Until(noAlerts)
		},
		"so are those of one that the map has forgotten": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.sendOrder("Go", "0")
			s.Value(fmt.Sprintf(`(asking => window.fetch = (path, options) => path === "keys" && options.body.get("order") ? new Response('%q') : asking(path, options))(fetch)`, newAtlas().drawKey("Go")))
			s.sendOrder("Go", "0")
			s.count("#order-list li", 2)
			expectCopies(t, mesh.Nodes[0], "Go", 2)
		},
		"an order with an expiry is retried after a reload": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.blind()
			s.loseAnswers()
			s.Value(`document.querySelector("#expiry").value = 900`)
			s.tryOrder("Go")
			s.reload()
			s.shows("#order .outcome", "Try again")
			s.holds("#expiry", "900")
			s.Picture("draft-restored")
			s.press("#send-order")
			s.shows("#order-list", "Go", "valid until")
			expectCopies(t, mesh.Nodes[0], "Go", 1)
		},
		"an order is retried after another": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.blind()
			s.loseAnswers()
			s.tryOrder("Go")
			s.tryOrder("Stay")
			s.reload()
			s.Type("#order-text", "Go")
			s.shows("#order .outcome", "This may have been sent")
			s.press("#send-order")
			s.shows("#order-list", "Go", "Stay")
			expectCopies(t, mesh.Nodes[0], "Go", 1)
			expectCopies(t, mesh.Nodes[0], "Stay", 1)
		},
		"an order in doubt is given another expiry": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.Value(`(sending => window.fetch = (path, options) => path !== "dispatch/order" || window.arrive ? sending(path, options)
				: (window.arrive = () => void sending(path, options), Promise.reject(new TypeError())))(fetch)`)
			s.Value(`document.querySelector("#expiry").value = 900`)
			s.tryOrder("Go")
			s.sendOrder("Go", "0")
			s.Value(`arrive()`)
			s.count("#order-list li", 2)
			if state, err := mesh.Nodes[0].State(t.Context(), orderSubjects); err != nil || len(state.Values) != 2 {
				t.Errorf("the orders that stand are %v, with %v", state.Values, err)
			}
		},
		"a tapped marker is retried after a reload": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.blind()
			s.loseAnswers()
			s.open("marker")
			s.press("#map")
			s.Type("#marker-name", "Tent")
			s.press("#send-marker")
			s.shows("#marker .outcome", "Try again")
			place := s.Value(`document.querySelector("#marker-place").value`)
			s.reload()
			s.holds("#marker-place", place)
			s.Until(`document.querySelector(".leaflet-calls-pane path")`)
			s.press("#send-marker")
			s.Until(`document.querySelector("#panel").hidden`)
			expectCopies(t, mesh.Nodes[0], "Tent", 1)
		},
		"a comma is not everybody": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.open("order")
			s.Type("#order-to", ",")
			s.Type("#order-text", "Go")
			s.press("#send-order")
			s.shows("#order .outcome", "NOT SENT")
			expectCopies(t, mesh.Nodes[0], "Go", 0)
		},
		"two markers with one name and place are two": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			for range 2 {
				s.placeMarker("Tent", "51.5, 5.5")
				s.Until(`document.querySelector("#panel").hidden`)
			}
			s.Await("Features: 2.")
		},
		"a refusal does not deny an earlier try": func(_ *testing.T, _ *meshtest.Mesh, s *screen) {
			s.breakSending(false)
			s.tryOrder("Go")
			s.Value(`window.fetch = (path, options) => path === "dispatch/order" ? new Response("the disk is full", {status: 400}) : trueFetch(path, options)`)
			s.press("#send-order")
			s.shows("#order .outcome", "the disk is full", "may have been sent")
		},
	})
}

func TestACrewsDraftIsSentOnceAndKeepsItsWords(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachSlip(t, 1, keys.crewsLink, map[string]func(*testing.T, *meshtest.Mesh, *screen){
		"a note with a photo outlasts reloads": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.blind()
			s.open("note")
			s.Type("#note-text", "Levee")
			s.Pick("#photo", fileWith(t, "levee.png", cameraPhoto()))
			s.Until(`document.querySelector("#preview img")?.complete`)
			s.reload()
			s.shows("#note", "Leave the photo out")
			s.holds("#note-text", "Levee")
			s.loseAnswers()
			s.press("#send-note")
			s.shows("#note .outcome", "Try again")
			s.reload()
			s.Until(`document.querySelector("#preview img")?.naturalWidth > 300`)
			s.press("#send-note")
			s.holds("#note-text", "")
			s.shows("#sent li:only-child", "Note with a photo", "Got through")
			s.Until(`!document.querySelector("#preview img")`)
			expectCopies(t, mesh.Nodes[0], "Levee", 1)
		},
		"an SOS whose answer was lost is spent": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.loseAnswers()
			s.open("sos")
			s.Type("#sos-text", "Water")
			s.press("#send-sos")
			s.shows("#sos .outcome", "has gone out")
			s.reload()
			s.open("sos")
			s.Type("#sos-text", "Water")
			s.press("#send-sos")
			s.holds("#sos-text", "")
			s.shows("#sos-fate", "Got through")
			s.count("#sent li", 1)
			expectCopies(t, mesh.Nodes[0], "Water", 1)
		},
		"the end of a second SOS is not the first's": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.blind()
			for range 2 {
				s.open("sos")
				s.press("#send-sos")
				s.shows("#sos-fate", "Got through")
				s.loseAnswers()
				s.confirm("#end-sos")
				s.shows("#sos-fate", "Call for help")
				s.reload()
			}
			expectCopies(t, mesh.Nodes[0], `"kind":"safe"`, 2)
		},
		"a late second tap on a note is no error": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.open("note")
			s.Type("#note-text", "Levee")
			s.press("#send-note")
			s.holds("#note-text", "")
			s.press("#send-note")
			s.Until(`!document.querySelector("#send-note").disabled`)
			if outcome := s.Value(`document.querySelector("#note .outcome").textContent`); outcome != "" {
				t.Errorf("the form says %q", outcome)
			}
		},
		"a note that waits has not gone out": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			mesh.Nodes[1].Stop()
			s.loseAnswers()
			s.open("note")
			s.Type("#note-text", "Levee")
			s.press("#send-note")
			s.shows("#note .outcome", "Saved, and waiting")
			mesh.StartNode(1)
			s.shows("#note .outcome", "has gone out")
		},
		"a second tab has the same draft": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.open("note")
			s.Type("#note-text", "Levee")
			second := &screen{Tab: s.Beside("http://" + s.address + "/")}
			second.holds("#note-text", "Levee")
			second.press("#send-note")
			second.shows("#sent li:only-child", "Got through")
			s.holds("#note-text", "")
		},
		"a second press is the same SOS": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			s.Await("You are here")
			s.open("sos")
			s.Type("#sos-text", "Water")
			s.press("#send-sos")
			s.shows("#sos-fate", "Got through")
			s.press("#send-sos")
			s.Until(`!document.querySelector("#send-sos").disabled`)
			s.shows("#sos-fate", "Got through")
			expectCopies(t, mesh.Nodes[0], `"kind":"sos"`, 1)
			s.shows("#sos-state", "Water")
		},
	})
}

func TestALaterEmptySOSSoundsAgainWithTheCallsWords(t *testing.T) {
	s := server{follower: follower{atlas: newAtlas()}, outbox: newOutbox(nil, func([]message, message) error { return nil }), locator: &locator{}}
	for i, d := range []draft{{Kind: "sos", Text: "Water"}, {Kind: "sos"}, {Kind: "safe"}, {Kind: "sos"}} {
		d.Key = fmt.Sprint(i)
		if err := s.send(t.Context(), d); err != nil {
			t.Fatal(err)
		}
		last := &s.outbox.messages[len(s.outbox.messages)-1]
		last.Time, last.Parts[0].Fate = last.Time.Add(-secondPress), tidecast.ReportAccepted
	}
	var got []string
	for _, m := range s.outbox.messages {
		got = append(got, m.Text)
	}
	if !slices.Equal(got, []string{"Water", "Water", "", ""}) {
		t.Errorf("the crew sent %q", got)
	}
}

// startWithSpare has tablet-1 ready to take over.
func startWithSpare(t *testing.T, size int) *meshtest.Mesh {
	mesh := meshtest.New(t, size)
	if _, err := mesh.Office.Spare("tablet-1"); err != nil {
		t.Fatal(err)
	}
	for i, node := range mesh.Nodes {
		node.Config.MaxLinks = size // so that no link is swapped
		mesh.StartNode(i)
	}
	mesh.Nodes[0].Await("a term", func(s tidecast.Status) bool { return s.Accepting })
	publish(t, mesh, "first")
	mesh.Nodes[1].Await("readiness", func(s tidecast.Status) bool { return s.Takeover })
	return mesh
}

func accepts(s tidecast.Status) bool { return s.Accepting }

func TestAnOrderThatIsTriedAtThePostAndAtTheSpareIsPublishedOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := startWithSpare(t, 5)
	// The post's map takes its node for frozen while this is held.
	var frozen sync.RWMutex
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: mesh.Nodes[0].HTTP})
	node.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		frozen.RLock()
		frozen.RUnlock() //nolint:staticcheck // it only waits
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	post := openScreen(t, &meshtest.Node{HTTP: front.Listener.Addr().String()}, "", keys.dispatchersLink, lonLat{5, 51})
	spare := openScreen(t, mesh.Nodes[1], "", keys.dispatchersLink, lonLat{5, 51})
	post.blind()

	frozen.Lock()
	thaw := sync.OnceFunc(frozen.Unlock)
	defer thaw()
	mesh.Nodes[0].Stop()
	post.tryOrder("Leave now")
	mesh.Nodes[1].Await("a takeover", accepts)
	spare.sendOrder("Leave now", "0")
	thaw()
	mesh.StartNode(0)
	mesh.Nodes[0].Await("the hand-back", accepts)

	post.shows("#order .outcome", "trying again will not send it twice")
	post.press("#send-order")
	post.shows("#order-list", "Leave now")
	expectCopies(t, mesh.Nodes[0], "Leave now", 1)
}

func (s *screen) placeMarker(name, place string) {
	s.open("marker")
	s.Until(`!document.querySelector("#send-marker").disabled`)
	s.Type("#marker-name", name)
	s.Type("#marker-place", place)
	s.press("#send-marker")
}

func TestAMarkerThatIsTriedAtThePostAndPlacedAtTheSpareIsOne(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := startWithSpare(t, 5)
	post, spare := openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51}), openScreen(t, mesh.Nodes[1], "", keys.dispatchersLink, lonLat{5, 51})
	mesh.Nodes[0].Stop()
	post.breakSending(false)
	post.placeMarker("Tent", "51.50001, 5.5")
	post.shows("#marker .outcome", "trying again will not send it twice")
	mesh.Nodes[1].Await("a takeover", accepts)
	spare.placeMarker("Tent", "51.50002, 5.5")
	spare.Until(named("Tent"))
	mesh.StartNode(0)
	post.shows("#marker .outcome", "has gone out")
	post.holds("#marker-name", "")
}

func TestASpareThatWaitsSaysWhatToDoAndThatNothingWasSent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := startWithSpare(t, 7)
	spare := mesh.Nodes[1]
	// Three of the panel stay away with the post. The spare stops first, or it might hear from them in time to take over.
	spare.Stop()
	panel := mesh.Nodes[0].Await("a full panel", func(s tidecast.Status) bool { return len(s.Panel) >= 4 }).Panel
	mesh.Nodes[0].Stop()
	for _, name := range slices.DeleteFunc(panel, func(name string) bool { return name == "tablet-1" })[:3] {
		i, _ := strconv.Atoi(strings.TrimPrefix(name, "tablet-"))
		mesh.Nodes[i].Stop()
	}
	mesh.StartNode(1)
	spare.Await("the wait", func(s tidecast.Status) bool { return len(s.Links) == 2 && slices.Contains(s.Awaited, "post") })
	s := openScreen(t, spare, "", keys.dispatchersLink, lonLat{5, 51})
	s.shows("#notice", "It waits for post", "First ask by voice radio", "terminal on tablet-1 and run: sudo tidecast promote")

	s.open("order")
	s.Type("#order-text", "Go")
	s.press("#send-order")
	s.Until(`/^(NOT SENT|Try again)/.test(document.querySelector("#order .outcome").textContent)`)
	s.Picture("spare-waits")
	if page := s.Value("document.body.innerText"); !strings.Contains(page, "NOT SENT") || strings.Contains(page, "`") || strings.Count(page, "promote") != 1 {
		t.Errorf("the page says %q", page)
	}
	page := browsertest.Open(t, "http://"+spare.HTTP)
	page.Await("This node waits for post", "First ask by voice radio", "terminal on tablet-1")
	page.Picture("spare-waits-page")
	if text := page.Value("document.body.innerText"); strings.Contains(text, "`") || strings.Count(text, "promote") != 1 {
		t.Errorf("the node's page says %q", text)
	}
	if err := spare.Promote(); err != nil {
		t.Fatal(err)
	}
	s.shows("#order .outcome", "Not sent yet. This node can send it now.")
	s.press("#send-order")
	s.shows("#order-list", "Go")
	expectCopies(t, spare, "Go", 1)
}

func TestOnlyAPostAndItsStandInDrawOneKeyForTheSameWords(t *testing.T) {
	keyAt := func(s tidecast.Status) string {
		a := newAtlas()
		s.Role, s.Post = "post", s.Name
		a.noteStatus(s)
		a.noteStatus(tidecast.Status{}) // its node has stopped answering
		return a.drawKey("Evacuate now")
	}
	keys := []string{
		keyAt(tidecast.Status{Name: "post"}), keyAt(tidecast.Status{Name: "post", Term: 2, ForcedSteps: 1}),
		keyAt(tidecast.Status{Name: "district", Term: 2, ForcedSteps: 1}), keyAt(tidecast.Status{Name: "district", Term: 3, Sure: true}),
	}
	if standIn := keyAt(tidecast.Status{Name: "spare", StandIn: true, PreviousPost: "post"}); standIn != keys[0] || len(slices.Compact(slices.Sorted(slices.Values(keys)))) != len(keys) {
		t.Errorf("the stand-in draws %s, and the others %q", standIn, keys)
	}
}

func TestAPressOfSOSIsSentAfterARestartWithTheClockBehind(t *testing.T) {
	saved := message{Key: "a", Kind: "sos", Time: time.Now().Add(time.Hour).Round(0), Parts: []part{{progress: progress{Fate: tidecast.ReportAccepted}}}}
	s := server{follower: follower{atlas: newAtlas()}, outbox: newOutbox([]message{saved}, func([]message, message) error { return nil }), locator: &locator{}}
	if err := s.send(t.Context(), draft{Key: "b", Kind: "sos"}); err != nil || len(s.outbox.messages) != 2 {
		t.Errorf("the crew has sent %+v: %v", s.outbox.messages, err)
	}
}

func TestAnSOSThatItsNodeTakesBackFromAThiefIsNotThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"waiting":[{"id":"7","status":"queued"}]}`)
		})), time.Minute)
		defer stop()
		o := newOutbox([]message{{Key: "a", Kind: "sos", Parts: []part{{Body: []byte("SOS")}}}}, func([]message, message) error { return nil })
		o.change("a", 0, func(p *part) { p.ID, p.Fate = "7", tidecast.ReportAccepted })
		if o.takeBack(ctx, follower{node: sourceAt("127.0.0.1:0"), health: &health{status: tidecast.Status{Revoked: []string{"spare"}}}}); !o.messages[0].waits() {
			t.Error("it has got through")
		}
	})
}
