package livemap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
)

// fakeOutbox is a node that takes reports, and gives each the fate that the test sets.
type fakeOutbox struct {
	sync.Mutex
	sent        []string // the key and the words of each
	fates       map[string]tidecast.Fate
	routineFull bool
	calledNew   []string
	drawn       int
	refusals    int // how many more POSTs it does not answer
}

func (n *fakeOutbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.Lock()
	defer n.Unlock()
	switch id := path.Base(r.URL.Path); {
	case r.Method == http.MethodPost && n.refusals > 0:
		n.refusals--
		w.WriteHeader(http.StatusServiceUnavailable)
	case id == "keys":
		n.drawn++
		reply(w, map[string]string{"key": fmt.Sprint("drawn-", n.drawn)})
	case r.Method == http.MethodPost && n.routineFull && r.FormValue("urgent") != "true":
		http.Error(w, `{"reason":"the outbox is full"}`, http.StatusInsufficientStorage)
	case r.Method == http.MethodPost:
		body, _ := io.ReadAll(r.Body)
		report, _ := crew.Parse("", body)
		n.sent = append(n.sent, strings.TrimSpace(fmt.Sprint(r.Header.Get("Idempotency-Key"), " ", report.Kind)))
		if r.FormValue("new") == "true" {
			n.calledNew = append(n.calledNew, n.sent[len(n.sent)-1])
		}
		id = fmt.Sprint(len(n.sent))
		n.fates[id] = tidecast.ReportQueued
		fallthrough
	case n.fates[id] != "":
		reply(w, progress{ID: id, Fate: n.fates[id]})
	case id == "outbox":
		var waiting []progress
		for id, fate := range n.fates {
			if fate == tidecast.ReportQueued {
				waiting = append(waiting, progress{ID: id, Fate: fate})
			}
		}
		reply(w, map[string]any{"waiting": waiting})
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

// pass lets virtual time go by, and whatever falls due at its last instant run to the end.
func pass(span time.Duration) {
	time.Sleep(span)
	synctest.Wait()
}

// after makes a change between two rounds of the sender, waits, and returns what has been sent in all.
func (n *fakeOutbox) after(wait time.Duration, change func()) []string {
	synctest.Wait()
	n.Lock()
	change()
	n.Unlock()
	pass(wait)
	n.Lock()
	defer n.Unlock()
	return slices.Clone(n.sent)
}

func TestAMessageHasGotThroughOnlyWhenTheNodeSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake, o := &fakeOutbox{fates: map[string]tidecast.Fate{}, routineFull: true}, newOutbox(nil, func([]message, message) error { return nil })
		f := follower{node: sourceAt("127.0.0.1:0"), atlas: newAtlas()}
		go o.deliver(servedBy(t.Context(), fake), f)
		add := func(key string, kind crew.Kind) {
			if err := (server{follower: f, outbox: o, locator: &locator{}}).send(t.Context(), draft{Key: key, Kind: kind, Text: "x"}); err != nil {
				t.Fatal(err)
			}
		}
		seen := 0
		for i, step := range []struct {
			change      func()
			sent, fates string
		}{
			{func() { add("n", crew.Note); add("s", crew.SOS); add("s", crew.SOS) }, "[drawn-1 map s 0 sos]", "[unsent: the outbox is full queued: ]"},
			{func() { fake.routineFull = false }, "[map n 0 note]", "[queued:  queued: ]"},
			{func() { fake.fates["1"] = tidecast.ReportLost }, "[drawn-1 map s 0 sos]", "[queued:  queued: ]"},
			{func() { add("e", crew.Safe) }, "[drawn-2 map e 0 safe]", "[queued:  queued:  queued: ]"},
			{func() { clear(fake.fates) }, "[drawn-1 map s 0 sos drawn-2 map e 0 safe map n 0 note]", "[queued:  queued:  queued: ]"},
			// The SOS would take the place of its own end.
			{func() { delete(fake.fates, "5"); fake.fates["7"] = tidecast.ReportAccepted }, "[]", "[accepted:  replaced:  queued: ]"},
		} {
			sent := fake.after(time.Minute, step.change)
			var fates []string
			for _, m := range o.forPage("") {
				fates = append(fates, fmt.Sprint(m.Parts[0].Fate, ": ", m.Parts[0].Reason))
			}
			if fmt.Sprint(sent[seen:]) != step.sent || fmt.Sprint(fates) != step.fates {
				t.Errorf("step %d sent %v, and the page has %v", i, sent[seen:], fates)
			}
			seen = len(sent)
		}
		fake.after(0, func() {
			if fmt.Sprint(fake.calledNew) != "[drawn-1 map s 0 sos drawn-2 map e 0 safe]" {
				t.Errorf("%q were called new, and only first tries are", fake.calledNew)
			}
		})
	})
}

func TestACallThatFindsTheNodeStoppingStillGetsADrawnKey(t *testing.T) {
	// The node may be back between any two requests.
	for _, refusals := range []int{1, 2, 3, 4, 100} {
		synctest.Test(t, func(t *testing.T) {
			fake, o := &fakeOutbox{fates: map[string]tidecast.Fate{}, refusals: refusals}, newOutbox(nil, func([]message, message) error { return nil })
			f := follower{node: sourceAt("127.0.0.1:0"), atlas: newAtlas()}
			go o.deliver(servedBy(t.Context(), fake), f)
			if err := (server{follower: f, outbox: o, locator: &locator{}}).send(t.Context(), draft{Key: "s", Kind: crew.SOS, Text: "x"}); err != nil {
				t.Fatal(err)
			}
			if sent := fake.after(2*time.Minute, func() {}); fmt.Sprint(sent) != "[drawn-1 map s 0 sos]" {
				t.Errorf("after %d refusals it sent %q", refusals, sent)
			}
		})
	}
}

func TestMessagesOutlastARestartAndDamageIsToldOf(t *testing.T) {
	name := holding(t, "")
	f := open(t, name)
	o := newOutbox(nil, func(all []message, changed message) error {
		if err := f.saveMessages(all, changed); err != nil {
			t.Fatal(err)
		}
		return nil
	})
	for _, key := range []string{"a", "b"} {
		if m, err := (draft{Key: key, Kind: crew.SOS, Text: "Help " + key}).message(fix{}); err != nil || o.add(m) != nil {
			t.Fatal(err)
		}
	}
	o.change("a", 0, func(p *part) { p.progress = progress{ID: "1", Fate: tidecast.ReportAccepted} })
	if got, damaged := f.loadMessages(); damaged || len(got) != 2 || got[0].waits() || !strings.Contains(string(got[1].Parts[0].Body), "Help b") {
		t.Errorf("it loads %+v", got)
	}
	f.sent.name = holding(t, strings.Replace(string(contentsOf(t, f.sent.name)), "Help b", "Help c", 1))
	if got, damaged := f.loadMessages(); !damaged || len(got) != 1 {
		t.Errorf("after damage it loads %+v", got)
	}
}

func TestAPositionIsReportedOftenWhileItMovesAndNeverOnceItIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake, l := &fakeOutbox{fates: map[string]tidecast.Fate{}}, &locator{}
		go l.tell(servedBy(t.Context(), fake), sourceAt("127.0.0.1:0"))
		feed := func(query string) int {
			answer := httptest.NewRecorder()
			l.take(answer, httptest.NewRequestWithContext(context.Background(), http.MethodPost, "/position?"+query, nil))
			return answer.Code
		}
		seen := 0
		for _, c := range []struct {
			query      string
			code, want int
		}{{"lat=51.%03d&lon=5", 204, 30}, {"lat=51.599&lon=5&accuracy_m=%d", 204, 5}, {"lat=51,%d&lon=5", 400, 1}, {"lat=0&lon=0&accuracy_m=%d", 400, 0}} {
			var sent []string
			for second := range 600 {
				sent = fake.after(time.Second, func() {
					if code := feed(fmt.Sprintf(c.query, second)); code != c.code {
						t.Errorf("%s got %d", c.query, code)
					}
				})
			}
			if got := len(sent) - seen; got < c.want-1 || got > c.want+min(c.want, 1) {
				t.Errorf("ten minutes of %s made %d reports", c.query, got)
			}
			seen = len(sent)
		}
		if r := l.last().report(crew.SOS); r.FixAge < 1200 || !r.At.IsValid() {
			t.Errorf("an SOS would say %+v", r)
		}
	})
}

func TestADrillsSOSGoesWithItsMap(t *testing.T) {
	name := holding(t, "")
	drill := open(t, name)
	call, _ := draft{Key: "a", Kind: crew.SOS}.message(fix{})
	if err := errors.Join(drill.saveMessages([]message{call}, call), os.Remove(name)); err != nil {
		t.Fatal(err)
	}
	drill.close()
	for run := range 2 {
		f := open(t, name)
		if saved(t, f); len(f.messages) > 0 {
			t.Errorf("run %d of the new map would send %+v", run, f.messages)
		}
		f.close()
	}
}

func TestAMessageThatIsKeptNowhereIsNotCalledSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s server
		s.atlas, s.locator, s.outbox = newAtlas(), new(locator), newOutbox(nil, func([]message, message) error { return errors.New("the disk is full") })
		press := func() (code int) {
			answer := httptest.NewRecorder()
			action(s.send)(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/send", strings.NewReader(`{"key":"k","kind":"sos","text":"Sinking"}`)))
			return answer.Code
		}
		for range 2 {
			if code := press(); code != http.StatusGatewayTimeout || len(s.spent([]string{"k"})) > 0 || len(s.outbox.copy()) != 1 {
				t.Fatalf("it answers %d, and holds %+v", code, s.outbox.copy())
			}
		}
		time.AfterFunc(time.Second, func() { s.outbox.change("k", 0, func(p *part) { p.Fate = tidecast.ReportQueued }) })
		if code := press(); code != http.StatusOK || len(s.spent([]string{"k"})) != 1 {
			t.Errorf("once the node has it, it answers %d", code)
		}
	})
}
