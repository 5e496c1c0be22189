package httpapi_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/watch"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestThePageShowsARealSiteAndThenThatThePostIsGone(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	post := mesh.Nodes[0]
	for _, node := range mesh.Nodes { // a tablet that ran on could still hand the post a last report of tablet-3
		node.Stop()
	}
	post.Token = "a-token-of-some-length"
	for node := range 3 {
		mesh.StartNode(node)
	}
	tab := browsertest.Open(t, "http://anyone:"+post.Token+"@"+post.HTTP)
	if err := post.PublishStream(meshtest.Context(t), tidecast.Stream{Bodies: meshtest.Bodies(t.Context(), 1, 100, 100)}); err != nil {
		t.Fatal(err)
	}
	tab.Await("100 updates, term 2", "Current 2", "Nothing has been heard of 1 tablet: tablet-3.", "tablet-1", "No link is seen to limit the stream.")
	post.Stop()
	tab.Await("This node is not answering. What is shown is from")
	tab.Picture("post-gone")
	tab.Visit("http://" + mesh.Nodes[1].HTTP)
	tab.Await("This node is not the post.")
}

const markup = `<img src=x onerror="document.title='run'">`

// crowd is the view of a ring of 800 tablets, of which the last 200 are behind two slow links.
func crowd() overview.Overview { return crowdOf(800) }

func crowdOf(tablets site.ID) overview.Overview {
	const now, near = time.Hour, 600
	s := overview.Sources{Now: now, Revoked: map[site.ID]bool{9: true}, Stream: core.Status{Pace: 115, HoldingBack: true}}
	s.Growth = watch.Growth{Bytes: 480e6, Span: time.Hour}
	for id := range tablets + 1 {
		s.Roster = append(s.Roster, site.Member{ID: id, Name: fmt.Sprint("Équipe ", id)})
		report := watch.Report{ID: id, Made: now - time.Duration(id%5)*time.Second, Flags: watch.RoomKnown, Free: 9e9 + 1e8*int64(id%97), Behind: 40, Intake: 115}
		first, count := site.ID(0), site.ID(near+1)
		if id > near {
			first, count = near+1, tablets-near
		}
		for _, step := range []site.ID{1, 7, count - 1, count - 7} {
			report.Links = append(report.Links, watch.Link{Peer: first + (id-first+step)%count, Rate: 400})
		}
		if far, bridge := map[site.ID]site.ID{100: 700, 700: 100, 200: 750, 750: 200}[id]; bridge {
			report.Links = append(report.Links, watch.Link{Peer: far, Rate: 60})
		}
		s.Contacts = append(s.Contacts, watch.Contact{Report: report, Arrived: now, SilentAt: now})
	}
	s.Roster[33].Name = markup
	s.Contacts[33].Made, s.Contacts[33].SilentAt = now-20*time.Minute, now-20*time.Minute
	s.Roster[41].Name, s.Roster[42].Name, s.Roster[43].Name, s.Roster[48].Name = "Boat 2", "Boat 21", "O’Brien", "Łódź"
	s.Roster[2].Name, s.Roster[8].Name = "قارب", "סירה"
	s.Contacts[50].Free = 1e9
	s.Contacts[720].Behind, s.Contacts[720].Lag = 90000, 13*time.Minute
	s.Roster = append(s.Roster, site.Member{ID: tablets + 1, Name: "Late"})
	o := s.Draw()
	history := make([]overview.Second, 300)
	for i := range history {
		history[i] = overview.Second{Offered: 300, Accepted: 300 - 185*min(i/200, 1)}
	}
	o.SetHistory(history)
	return o
}

// showing opens the page of a real post, with another handler for its overview.
func showing(t *testing.T, overview http.HandlerFunc) browsertest.Tab {
	return showingRoutes(t, map[string]http.HandlerFunc{"/v1/overview": overview})
}

func showingRoutes(t *testing.T, handlers map[string]http.HandlerFunc) browsertest.Tab {
	return browsertest.OpenWith(t, meshtest.Start(t, 3).Nodes[0].HTTP, handlers)
}

func serving(o overview.Overview) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(o) }
}

func TestThePageIsUsableWith800Tablets(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	tab := showing(t, serving(crowd()))
	tab.Await("Holding back: the links to the 200 tablets from Équipe 7", "Équipe 100 to Équipe 700: 60 packets/s", "100 of 801 tablets",
		"Reports have stopped from 1 tablet: "+markup, "Nothing has been heard of 1 tablet: Late.", "Silent 1", "Trouble 1", "Behind 1", "Not heard yet 1", "Current 796", "Revoked 1",
		markup+"\tSilent\t\t20 min ago", "Équipe 50\tTrouble: disk nearly full", "Équipe 720\tBehind, about 13 min to catch up\t13 min")
	tab.Picture("800")
	background := func(row int) string {
		return tab.Value(fmt.Sprintf("getComputedStyle(document.querySelectorAll('#rows tr')[%d]).backgroundColor", row))
	}
	if background(0) == background(10) || tab.Value("document.images.length") != "0" {
		t.Error("a silent row looks like a current one, or a name has become an element")
	}
	tab.Do(chromedp.Click("#beyond"))
	tab.Await("100 of 200 tablets")
	tab.Do(chromedp.Click("#more"))
	tab.Await("200 of 200 tablets")
	tab.Do(chromedp.Click("[data-filter=all]"), chromedp.SendKeys("#search", "equipe 44"), chromedp.EmulateViewport(420, 1100))
	tab.Await("11 of 11 tablets")
	tab.Picture("800-narrow")
	if tab.Value("document.documentElement.scrollWidth > innerWidth") != "false" {
		t.Error("the page is wider than a phone")
	}
}

func TestThePageWorksByTouchOnATablet(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	tab := showing(t, serving(crowd()))
	tab.Await("100 of 801 tablets")
	for _, width := range []int64{360, 600, 1024, 768} {
		tab.Touchscreen(width, 1024)
		if tab.Value(fmt.Sprintf(`[...document.querySelectorAll("th, td")].some(cell => cell.getBoundingClientRect().right > %d)`, width)) != "false" {
			t.Errorf("the table is wider than a screen of %d pixels", width)
		}
	}
	// Équipe 1 has links to two right-to-left names in a row, and each rate must follow its own name.
	tab.Until(`(() => {
		const text = [...document.querySelectorAll("#rows tr")].find(row => row.cells[0].innerText === "Équipe 1").cells[5].firstChild;
		const left = at => { const r = new Range(); r.setStart(text, at); r.setEnd(text, at + 1); return r.getBoundingClientRect().x; };
		const s = text.data, order = [s.indexOf("ق"), s.indexOf("400"), s.indexOf("ס"), s.indexOf("400", s.indexOf("ס"))].map(left);
		return order.every((x, i) => !i || x > order[i - 1]);
	})()`)
	tab.Tap("[data-sort=name]")
	tab.Until(`document.querySelector("[data-sort=name]").ariaPressed === "true"`)
	tab.Tap("[data-sort=need]")
	tab.Value(`document.querySelector("table").scrollIntoView()`)
	tab.Picture("800-tablet")
	for typed, name := range map[string]string{"boat-2": "Boat 2", "o'brien": "O’Brien", "lodz": "Łódź"} {
		tab.Type("#search", typed)
		tab.Until(fmt.Sprintf(`document.querySelector("#rows td")?.innerText === %q && document.querySelectorAll("#rows tr").length < 3`, name))
	}
}

func TestTheBannerSaysThatUpdatesWait(t *testing.T) {
	t.Parallel()
	o := overview.Overview{Tablets: []overview.Tablet{}, Counts: map[overview.State]int{}, Waiting: 2700, Waited: 71, MoreWaiting: true}
	o.Warnings = []string{markup}
	o.SetHistory([]overview.Second{{Offered: 38, Accepted: 38}})
	tab := showing(t, serving(o))
	tab.Await("Not keeping up with what is offered. At least 2,700 updates waiting, the oldest for at least 71 s. More are waiting",
		"Waiting, the oldest for at least 71 s", "2,700 or more", "38 or more", markup)
	tab.Picture("waiting")
}

func TestThePagesSayThatUpdatesWaitAtAPublisher(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	go func() {
		for t.Context().Err() == nil {
			mesh.Nodes[0].ReportWait(5 * time.Minute)
			time.Sleep(100 * time.Millisecond)
		}
	}()
	tab := browsertest.Open(t, "http://"+mesh.Nodes[0].HTTP)
	tab.Await("Not keeping up with what is offered. Updates are waiting at their publisher, the oldest for at least 5 min.")
	tab.Visit("http://" + mesh.Nodes[1].HTTP)
	tab.Await("New updates wait at least 5 min before the post sends them.")
}

func TestNoFilterHidesWhatASearchShouldFind(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var shown atomic.Pointer[overview.Overview]
	shown.Store(new(crowd()))
	tab := showing(t, func(w http.ResponseWriter, r *http.Request) { serving(*shown.Load())(w, r) })
	tab.Await("100 of 801 tablets")
	for _, filter := range []string{"#beyond", "[data-filter=silent]"} {
		tab.Do(chromedp.Click(chromedp.CSS(filter)))
		tab.Type("#search", "lodz")
		tab.Await("1 of 1 tablet", "Łódź\tCurrent")
	}
	tab.Type("#search", "nobody")
	tab.Await("0 of 801 tablets")
	tab.Do(chromedp.Click("#beyond"))
	tab.Await("Beyond the narrowest place 200", "100 of 200 tablets")
	tab.Picture("beyond")
	relieved := crowd()
	relieved.Narrowest.Limiting = false
	shown.Store(&relieved)
	tab.Await("100 of 801 tablets")
}

func TestAWrongTokenIsNotShownAsAnOutage(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	showing(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }).Await("running, but the token is wrong")
}

func TestAReplacedPostsPageSaysWhenItIsOutOfDate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.New(t, 4)
	if _, err := mesh.Office.Spare("tablet-1"); err != nil {
		t.Fatal(err)
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	tab := browsertest.Open(t, "http://"+mesh.Nodes[0].HTTP)
	tab.Await("Current 3")
	if err := mesh.Nodes[1].Promote(); err != nil {
		t.Fatal(err)
	}
	tab.Await("tablet-1 has taken over. Point publishers at tablet-1")
	for _, node := range slices.Backward(mesh.Nodes[1:]) { // with a panel, it would take over again
		node.Stop()
	}
	tab.Await("This tablet is cut off", "It was last up to date")
	if strings.Contains(tab.Value(`document.querySelector("#verdict").innerText`), "Point publishers") {
		t.Error("the page points publishers at a post that has stopped")
	}
}

// showingStatus opens the page of a node that has that status, and as the post that overview.
func showingStatus(t *testing.T, status *atomic.Pointer[tidecast.Status]) browsertest.Tab {
	site := crowd()
	return showingRoutes(t, map[string]http.HandlerFunc{
		"/v1/status": func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status.Load()) },
		"/v1/overview": func(w http.ResponseWriter, r *http.Request) {
			if status.Load().Role == "post" {
				serving(site)(w, r)
			} else {
				_, _ = io.WriteString(w, "null")
			}
		},
	})
}

func TestThePageSaysHowItsNodeStandsWithThePost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	well := tidecast.Status{Name: "Boat 7", Role: "tablet", State: "following", Term: 3, Post: "Shelter 1", PostContact: tidecast.PostHeard, Links: make([]tidecast.LinkStatus, 2)}
	var shown atomic.Pointer[tidecast.Status]
	shown.Store(&well)
	tab := showingStatus(t, &shown)
	for name, c := range map[string]struct {
		change      func(*tidecast.Status)
		says, hides string
	}{
		"well":    {func(*tidecast.Status) {}, "All is well. This tablet is up to date.", "cut off"},
		"behind":  {func(s *tidecast.Status) { s.Stale = 40 }, "hears the command post. It was last up to date 40 s ago", "All is well"},
		"silent":  {func(s *tidecast.Status) { s.PostContact, s.Stale = tidecast.PostSilent, 9 }, "The command post is silent.", "Move towards"},
		"lost":    {func(s *tidecast.Status) { s.PostContact, s.PostHeard, s.Stale = tidecast.PostLost, new(9.0), 9 }, "No command post has been heard for 9", "cut off"},
		"cut-off": {func(s *tidecast.Status) { s.PostContact, s.Stale = tidecast.CutOff, 9 }, "This tablet is cut off", "silent"},
		"new-post": {
			func(s *tidecast.Status) { s.PreviousPost, s.PostChanged = markup, new(20.0) }, "Shelter 1 took over from " + markup + " as the command post, 20 s ago or earlier", "silent",
		},
		"replaced":  {func(s *tidecast.Status) { s.State, s.Reason = "fenced", "it was replaced" }, "the site's page. This node is up to date.", "All is well"},
		"restarted": {func(s *tidecast.Status) { s.Role, s.State = "post", "recovering" }, "finding out who the post is", "Ready"},
		"second-promotion": {
			func(s *tidecast.Status) {
				s.State, s.Reason, s.NextPost = "fenced", "this node is no longer the post", "Shelter 2"
			}, "Shelter 2 is taking over", "Shelter 1",
		},
		"word-of-an-earlier-post": {
			func(s *tidecast.Status) {
				s.State, s.Reason, s.PreviousPost, s.PostChanged, s.PostHeard = "fenced", "another has the role", "post", new(0.5), new(1.5)
			}, "another has the role", "Point publishers",
		},
		"quiet-successor": {
			func(s *tidecast.Status) { s.State, s.Reason, s.PostHeard = "fenced", "it was replaced", new(4.0) }, "last heard 4.0 s ago, and may have stopped", "All is well",
		},
		"revoked": {func(s *tidecast.Status) { s.PostContact = tidecast.Revoked }, "enrol it anew", "Move towards"},
		"stand-in": {
			func(s *tidecast.Status) {
				s.Name, s.Role, s.Accepting, s.StandIn, s.PreviousPost, s.PostChanged = s.Post, "post", true, true, "post", new(20.0)
			}, "This node took over from post as the command post, 20 s ago. This node is standing in", "without the panel",
		},
		"forced": {
			func(s *tidecast.Status) {
				s.Name, s.Role, s.Accepting, s.ForcedSteps, s.Unanswered = s.Post, "post", true, 1, []string{"Boat 9"}
			}, "opened without the panel. Bring Boat 9 into reach", "standing in",
		},
	} {
		status := well
		c.change(&status)
		shown.Store(&status)
		if tab.Await(c.says); strings.Contains(tab.Value(`document.querySelector("#verdict").innerText`), c.hides) {
			t.Errorf("%s: the page also says %q", name, c.hides)
		}
		tab.Picture(name)
	}
}

func TestThePageExplainsTheMinimumRate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var shown atomic.Pointer[tidecast.Status]
	shown.Store(&tidecast.Status{Role: "post", Accepting: true, MinRate: 60})
	tab := showingStatus(t, &shown)
	tab.Await("The narrowest place that the post slows for is")
	tab.Value(`document.querySelector("#min-rate button").value = "wrong"`)
	tab.Do(chromedp.Click("#min-rate button"))
	tab.Await("has not confirmed that change")
	shown.Store(&tidecast.Status{Role: "post", Accepting: true, MinRateSet: true})
	tab.Await("whatever its --min-rate says")
	tab.Until(`!document.querySelector("#min-rate-trouble").textContent`)
}

func TestAWrongTokenForThePageGetsAHint(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 3)
	mesh.Nodes[0].Token = "a-token-of-some-length"
	mesh.StartNode(0)
	answer, err := http.Get("http://" + mesh.Nodes[0].HTTP)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = answer.Body.Close() }()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusUnauthorized || !strings.Contains(string(text), "give the token as the password") {
		t.Errorf("%s: %s", answer.Status, text)
	}
}
