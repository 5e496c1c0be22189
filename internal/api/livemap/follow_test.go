package livemap

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// urgently, before a text, makes a fakeNode deliver it as urgent.
const urgently = "urgently "

// fakeNode serves a stream with a history that would take a real mesh hours to get.
type fakeNode struct {
	sync.Mutex // a test holds it to freeze the node
	address    string
	texts      []string
	postWait   float64
	token      string
	news       string // members of its status, each with a comma after it
	busy       int    // how many more readers it turns away
	// slowly has it take this long over each update.
	slowly time.Duration
	// The node is still fetching the updates up to fetching, and lacks those after lacksAfter up to lacksThrough.
	fetching, lacksAfter, lacksThrough uint64
	// The node lacks so many packets, which hold these updates. It goes to them once a reader of the latest has waited 3 s.
	behind int
	toCome []string
	// seeksOrders says that it has yet to fetch the urgent updates up to fetching.
	seeksOrders bool
	watches     int
}

func newFakeNode(t *testing.T) *fakeNode {
	n := &fakeNode{}
	server := httptest.NewServer(n)
	t.Cleanup(server.Close)
	n.address = server.Listener.Addr().String()
	return n
}

func (n *fakeNode) change(edit func()) {
	n.Lock()
	defer n.Unlock()
	edit()
}

func (n *fakeNode) publish(texts ...string) { n.change(func() { n.texts = append(n.texts, texts...) }) }

func (n *fakeNode) goToTheLatest() {
	if n.toCome != nil {
		n.texts, n.toCome, n.behind = append(n.texts, n.toCome...), nil, 0
	}
}

func (n *fakeNode) turnsAway() (busy bool) {
	n.change(func() { n.busy, busy = n.busy-1, n.busy > 0 })
	return busy
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var now fakeNode
	look := func() {
		n.change(func() {
			now.texts, now.fetching, now.lacksAfter, now.lacksThrough = n.texts, n.fetching, n.lacksAfter, n.lacksThrough
			now.postWait, now.token, now.slowly, now.behind, now.news = n.postWait, n.token, n.slowly, n.behind, n.news
		})
	}
	lacks := func(after uint64) bool { return after >= now.lacksAfter && after < now.lacksThrough }
	after := max(seqOf(r.FormValue("after"))+1, seqOf(r.FormValue("from"))) - 1
	switch look(); {
	case strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ") != now.token:
		w.WriteHeader(http.StatusUnauthorized)
		return
	case r.URL.Path == "/v1/status":
		fmt.Fprintf(w, `{"post_contact":"heard",%s"delivered":%d,"packets_made":%d,"live_stale_s":%[3]d.3,"post_wait_s":%v}`,
			now.news, len(now.texts), now.behind, now.postWait)
		return
	case r.URL.Path == "/v1/holder":
		http.NotFound(w, r)
		return
	case r.URL.Path == "/v1/state":
		n.serveState(w, r, now.texts)
		return
	case r.FormValue("urgent") == "true":
		n.serveOrders(w, r, after)
		return
	case r.FormValue("after") == "latest":
		if sleep.For(r.Context(), 3*time.Second) {
			n.change(n.goToTheLatest)
		}
		return
	case n.turnsAway():
		w.WriteHeader(http.StatusTooManyRequests)
		return
	case lacks(after):
		w.WriteHeader(http.StatusGone)
		fmt.Fprintf(w, `{"reason":"a hole","kind":"hole","resume":%q}`, cursorAt(now.lacksThrough, 1))
		return
	}
	for ; !lacks(after); look() {
		for ; after >= now.fetching && after < uint64(len(now.texts)) && !lacks(after); after++ {
			if sendUpdate(w, r, after+1, now.texts[after]); now.slowly > 0 && (http.NewResponseController(w).Flush() != nil || !sleep.For(r.Context(), now.slowly)) {
				return
			}
		}
		if http.NewResponseController(w).Flush() != nil || !sleep.For(r.Context(), 10*time.Millisecond) {
			return
		}
	}
}

func sendUpdate(w http.ResponseWriter, r *http.Request, seq uint64, text string) {
	text, urgent := strings.CutPrefix(text, urgently)
	subject, rest, found := strings.Cut(text, subjectEnd)
	if !found {
		subject, rest = "", text
	}
	update{Subject: subject, Seq: seq, Cursor: cursorAt(seq, 1), Text: rest, Urgent: urgent, Time: time.Unix(1.9e9, 0)}.send(w, r)
}

func showMap(t *testing.T, node string) browsertest.Tab {
	address, _ := start(t, node, holding(t, ""), "127.0.0.1:0")
	return browsertest.Open(t, "http://"+address)
}

func TestALongHistoryIsReadBehindTheLiveStream(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.change(func() {
		node.texts = make([]string, 2*longHistory)
		node.texts[0], node.texts[1] = unit("shelter", "Shelter", 5, 51), unit("boat", "Boat yesterday", 5.1, 51)
		node.texts[5000] = unit("call", "Call", 5.1, 51.1)
		node.texts[2*longHistory-1] = unit("boat", "Boat now", 5.2, 51)
		node.fetching, node.lacksAfter, node.lacksThrough = 2*longHistory-1, 100, 600
	})
	tab := showMap(t, node.address)
	tab.Await("Features: 1. Live.", "Boat now", "This picture is partial", "still to read: 19,999")
	tab.Picture("map-partial")
	node.change(func() { node.fetching = 0 })
	tab.Await("Features: 3. Other updates: 19496. Live.", "Boat now", "Shelter", "out of date. Earlier updates that this node lacks: 500.")
}

// It runs in virtual time, since the map takes what a starved machine has not read in seconds for lacking.
func TestALateMapShowsTheNewestPictureFirst(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, readLate)
}

func readLate(t *testing.T) {
	const units, rounds = 800, 30
	node, a := &fakeNode{slowly: 200 * time.Microsecond}, newAtlas() // so that the picture is looked at after every 25 updates
	node.publish(unit("call", "Three on a roof", 5, 51))
	for round := range rounds {
		fleet(node, float64(round))
	}
	node.publish(withGeometry("call", "null"))
	fleet(node, rounds)
	oldest := uint64(units*rounds + 2)
	ctx, giveUp := context.WithTimeout(servedBy(t.Context(), node), time.Minute)
	defer giveUp()
	followWithin(ctx, t, sourceAt("127.0.0.1:0"), a, func(s state) bool {
		for key, e := range s.Features {
			if e.Seq+backfill.StepUpdates < oldest || key == "id call" && !e.Removed {
				t.Errorf("%s was shown as of update %d", key, e.Seq)
				return true
			}
		}
		return s.Seq > 0 && len(s.Gaps) == 0
	})
	if a.drawnNow() != units {
		t.Errorf("%d features are drawn", a.drawnNow())
	}
}

func TestAShortBacklogThatIsSlowToComeIsLeftForLater(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{texts: []string{unit("boat", "then", 5, 51)}, toCome: []string{unit("boat", "now", 5, 51)}, behind: 200}
		ctx, giveUp := context.WithTimeout(servedBy(t.Context(), node), 6*time.Second)
		defer giveUp()
		followWithin(ctx, t, sourceAt("127.0.0.1:0"), newAtlas(), func(s state) bool { return s.Features["id boat"].Seq == 2 })
	})
}

func TestThePageSaysThatItShowsThePast(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.change(func() { node.texts, node.behind = []string{unit("boat", "Boat", 5, 51)}, 40 })
	tab := showMap(t, node.address)
	tab.Await("Catching up: what you see is the past.", "Packets still to come: 40.")
	tab.Until(`document.querySelector(".label.unsure")`)
	tab.Picture("map-catching-up")
	node.change(func() { node.behind = 0 })
	tab.Await("Live.")
	tab.Until(`!document.querySelector(".label.unsure")`)
}

func TestThePageTellsASilentPostFromBeingCutOffAndNamesTheNewPost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	tab := showMap(t, node.address)
	node.change(func() { node.news, node.behind = `"post_contact":"cut off",`, 9 })
	tab.Await("This tablet is cut off", "Out of date")
	node.change(func() { node.news = `"post_contact":"silent",` })
	tab.Await("The command post is silent.", "moving will not help")
	tab.Picture("map-silent-post")
	node.change(func() {
		node.news, node.behind = `"post_contact":"heard","post":"<b>truck","previous_post":"tent","post_changed_s":3,`, 0
	})
	tab.Await("Live.", "The command post is now", "<b>truck", "tent")
}

func TestALongLossIsOneGap(t *testing.T) {
	t.Parallel()
	node, a := newFakeNode(t), newAtlas()
	node.change(func() { node.texts, node.lacksAfter, node.lacksThrough = make([]string, 2*longHistory), 150, 9150 })
	followUntil(t, node.address, a, func(s state) bool { return s.Skipped == 2*longHistory-9000 && len(s.Gaps) == 1 && s.Gaps[0].Gone })
	if g := a.gaps()[0]; seqOf(g.After) != 150 || g.Through != 9150 {
		t.Errorf("the gap is %+v", g)
	}
}

func TestWhatAnUnreadGapMayChangeIsFaded(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.publish(unit("call", "Call", 5, 51))
	tab := showMap(t, node.address)
	tab.Await("Call")
	node.change(func() {
		node.texts, node.fetching = append(node.texts, "", "", unit("boat", "Boat", 5.01, 51)), 3
	})
	const faded = `[...document.querySelectorAll(".label.unsure")].map(label => label.innerText).join()`
	tab.Await("Boat", "They may change what is faded.")
	tab.Until(faded + ` === "Call"`)
	node.change(func() { node.fetching = 0 })
	tab.Until(faded + ` === ""`)
}

func TestThePageIsNotLiveWhileUpdatesWaitAtThePost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.change(func() { node.postWait = 140 })
	tab := showMap(t, node.address)
	tab.Await("Features: 0. Delayed: updates wait at least 2 min before the post sends them.")
	tab.Until(`document.querySelector("header.stale") && !document.body.innerText.includes("Live")`)
	node.change(func() { node.postWait = 5 })
	tab.Await("Live.")
}

func TestAShortGapThatIsSlowToFillHoldsUpNothing(t *testing.T) {
	t.Parallel()
	node, a := newFakeNode(t), newAtlas()
	node.change(func() { node.texts, node.fetching = make([]string, 500), 400 })
	followUntil(t, node.address, a, func(s state) bool { return s.Seq == 500 })
	if gaps := a.gaps(); len(gaps) != 1 || gaps[0] != (gap{After: "0", Through: 499}) {
		t.Errorf("the gaps are %+v", gaps)
	}
}

func TestAGapThatFillsSteadilyHoldsUpNothing(t *testing.T) {
	t.Parallel()
	node, a := newFakeNode(t), newAtlas()
	node.change(func() { node.texts, node.slowly = make([]string, 900), 400*time.Millisecond })
	followUntil(t, node.address, a, func(s state) bool { return s.Seq == 900 })
}

func TestTheMapGivesItsTokenAndOutlastsABusyNode(t *testing.T) {
	t.Parallel()
	fake, a := newFakeNode(t), newAtlas()
	fake.change(func() { fake.texts, fake.token, fake.busy = []string{point("a")}, "sixteen-letters-", 2 })
	if err := (follower{sourceAt(fake.address), a, &health{}}).follow(t.Context()); err == nil || !strings.Contains(err.Error(), "--token-file") {
		t.Errorf("with no token: %v", err)
	}
	followAs(t, node{client.New(fake.address, "sixteen-letters-")}, a, func(s state) bool { return s.Seq == 1 })
}

func TestWhatAHoleMayChangeIsFaded(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	node.publish(unit("call", "Call", 5, 51), "", unit("boat", "Boat", 5.01, 51))
	node.change(func() { node.lacksAfter, node.lacksThrough = 1, 2 })
	tab := showMap(t, node.address)
	tab.Await("Boat", "features and urgent updates may be missing", "this node lacks: 1.")
	tab.Until(`[...document.querySelectorAll(".label.unsure")].map(label => label.innerText).join() === "Call"`)
}

func TestAHoleIsPassedOverAndTakenIfItIsMended(t *testing.T) {
	t.Parallel()
	node, a := newFakeNode(t), newAtlas()
	node.publish(unit("shelter", "Shelter", 5, 51), unit("boat", "then", 5, 51), unit("boat", "now", 5, 51))
	node.change(func() { node.lacksThrough = 2 })
	followUntil(t, node.address, a, func(s state) bool { return s.Seq == 3 })
	if gaps := a.gaps(); len(gaps) != 1 || gaps[0] != (gap{After: "0", Through: 2, Gone: true}) || a.drawnNow() != 1 {
		t.Fatalf("the map is %+v", a.now())
	}
	node.change(func() { node.lacksThrough = 0 })
	followUntil(t, node.address, a, func(s state) bool { return len(s.Gaps) == 0 })
	if !strings.Contains(shown(a, "boat"), "now") || a.drawnNow() != 2 {
		t.Errorf("the map is %+v", a.now())
	}
}

func followUntil(t *testing.T, address string, a *atlas, done func(state) bool) {
	t.Helper()
	followAs(t, sourceAt(address), a, done)
}

func sourceAt(address string) node {
	c := client.New(address, "")
	c.Transport = inMemory{client.New(address, "")}
	return node{c}
}

func followAs(t *testing.T, source node, a *atlas, done func(state) bool) {
	t.Helper()
	followWithin(meshtest.Context(t), t, source, a, done)
}

func followWithin(ctx context.Context, t *testing.T, source node, a *atlas, done func(state) bool) {
	t.Helper()
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for !done(a.now()) && sleep.For(ctx, 5*time.Millisecond) {
		}
		cancel()
	}()
	h := &health{}
	go h.watch(ctx, source, a)
	if err := (follower{source, a, h}).follow(ctx); err != nil || !done(a.now()) {
		t.Fatalf("the map is %+v: %v", a.now(), err)
	}
}

func TestThePageNoticesAFrozenNode(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	tab := showMap(t, node.address)
	tab.Await("Live.")
	node.change(func() { tab.Await("The node is not answering. Out of date: last up to date") })
	tab.Await("Live.")
}

const longHistory, longBacklog = backfill.LongHistory, backfill.LongBacklog

func (a *atlas) gaps() (gaps []gap) {
	a.picture.WithPlace(func(p *backfill.Place) { gaps = append(gaps, p.Gaps...) })
	return gaps
}
