package client

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/meshtest"
)

// fakeSite is the log that fake nodes share.
type fakeSite struct {
	mu    sync.Mutex
	taken []string
}

// fakeNode neither answers nor refuses while it has no status.
type fakeNode struct {
	*Client
	status atomic.Pointer[tidecast.Status]
}

func (f *fakeNode) become(role string, term uint32) {
	f.status.Store(&tidecast.Status{Name: f.address(), Site: "site", Role: role, Term: term, Accepting: role == "post", Post: "another"})
}

func (s *fakeSite) node(t *testing.T, name, role string) *fakeNode {
	f := new(fakeNode)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		_ = control.EnableFullDuplex()
		if status := f.status.Load(); status == nil {
			<-t.Context().Done()
		} else if r.URL.Path == "/v1/status" {
			_ = json.NewEncoder(w).Encode(status)
		} else if r.URL.Path == "/v1/updates" {
			_, _ = w.Write(apiwire.AppendDelivery(nil, tidecast.Update{Cursor: tidecast.Cursor{Seq: 1}, Body: []byte(name)}))
			_ = control.Flush()
			<-r.Context().Done()
		}
		counter, _ := strconv.Atoi(r.URL.Query().Get("sent"))
		for body, err := range apiwire.ReadBodies(r.Body, apiwire.Framed) {
			if status := f.status.Load(); status == nil || err != nil {
				<-t.Context().Done()
				return
			} else if status.Accepting {
				s.mu.Lock()
				if counter++; counter > len(s.taken) {
					s.taken = append(s.taken, name+string(body))
				}
				s.mu.Unlock()
				_, _ = fmt.Fprintln(w, `{"verdict":"accepted","seq":1}`)
			} else {
				_, _ = fmt.Fprintln(w, `{"verdict":"refused","untaken":true,"reason":"not the post"}`)
			}
			_ = control.Flush()
		}
	}))
	t.Cleanup(server.Close)
	f.Client = New(server.Listener.Addr().String(), "")
	f.become(role, 1)
	return f
}

func TestAStreamFollowsThePostPastAFrozenOneAndBack(t *testing.T) {
	t.Parallel()
	var site fakeSite
	home, spare := site.node(t, "home", "post"), site.node(t, "spare", "spare")
	bodies, accepted, moves := make(chan []byte, 1), 0, 0
	bodies <- []byte("1")
	err := Nodes{spare.Client, home.Client}.Publish(meshtest.Context(t), Stream{Bodies: bodies, Report: func(a Attempt) {
		if a.Verdict != tidecast.Accepted {
			return
		}
		switch accepted++; accepted {
		case 1:
			home.status.Store(nil)
			time.AfterFunc(2*askGap, func() { spare.become("post", 2) })
		case 2:
			spare.become("spare", 3)
			home.become("post", 3)
		default:
			close(bodies)
			return
		}
		bodies <- fmt.Append(nil, accepted+1)
	}}, func(string) { moves++ })
	site.mu.Lock()
	defer site.mu.Unlock()
	if err != nil || moves < 2 || !slices.Equal(site.taken, []string{"home1", "spare2", "home3"}) {
		t.Errorf("after %d moves the log is %q: %v", moves, site.taken, err)
	}
}

func TestAPublisherWaitsOnlyForANodeThatMayBecomeThePost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		status   tidecast.Status
		patience time.Duration
		waits    bool
	}{
		{tidecast.Status{Role: "tablet", State: "joining"}, 0, false},
		{tidecast.Status{Role: "spare", State: "joining"}, time.Hour, true},
		{tidecast.Status{Role: "spare", State: "fenced", Post: "another"}, 0, true},
		{tidecast.Status{Role: "spare", State: "following", Post: "another"}, time.Hour, false},
	} {
		node, bodies := new(fakeSite).node(t, "", ""), make(chan []byte, 1)
		node.status.Store(&c.status)
		bodies <- []byte("1")
		close(bodies)
		err := Nodes{node.Client}.Publish(meshtest.Context(t), Stream{Bodies: bodies, Patience: c.patience, Report: func(Attempt) {
			if c.waits {
				node.become("post", 2)
			}
		}}, func(string) {})
		if c.waits && err != nil || !c.waits && !strings.Contains(fmt.Sprint(err), "not the post") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestASurveyPrefersTheLaterPostAndRefusesTwoSites(t *testing.T) {
	t.Parallel()
	nodes := Nodes{New("old", ""), New("new", "")}
	old := &answer{status: tidecast.Status{Site: "a", Role: "post", Term: 1, Accepting: true}}
	if s, err := nodes.judge([]*answer{old, {status: tidecast.Status{Site: "a", Role: "post", Term: 2}}}); err != nil || s.Node != nodes[1] {
		t.Errorf("it chose %+v: %v", s.Status, err)
	}
	if _, err := nodes.judge([]*answer{old, {status: tidecast.Status{Site: "b"}}}); err == nil {
		t.Error("it took two sites for one")
	}
	for lastTerm, awaited := range []bool{false, true} {
		if nodes[1].contact.term.Store(uint32(lastTerm)); nodes.isSettled([]*answer{old, nil}, askGap) == awaited {
			t.Errorf("a silent node that was last in term %d is awaited: %t", lastTerm, !awaited)
		}
	}
}

func TestANodeThatAnotherListsAsRevokedIsNeverChosen(t *testing.T) {
	t.Parallel()
	var site fakeSite
	ctx, thief, home := meshtest.Context(t), site.node(t, "thief", "post"), site.node(t, "home", "post")
	thief.status.Store(&tidecast.Status{Site: "site", Role: "post", Term: 9, Accepting: true, Key: []byte{1}})
	nodes := Nodes{thief.Client, home.Client}
	var sources []string
	err := nodes.Any().Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
		home.status.Store(&tidecast.Status{Site: "site", Role: "post", Term: 1, Accepting: true, RevokedKeys: []ed25519.PublicKey{{1}}})
		if sources = append(sources, string(updates[0].Body)); len(sources) == 2 {
			return io.EOF
		}
		return nil
	})
	if !slices.Equal(sources, []string{"thief", "home"}) {
		t.Errorf("a reader read from %q: %v", sources, err)
	}
	if best, err := nodes.Best(ctx); best != home.Client {
		t.Errorf("a publisher chose the thief: %v", err)
	}
	if s, _ := nodes.judge([]*answer{{status: *thief.status.Load()}, nil}); s.Node != nil {
		t.Error("the thief is chosen again once the post is silent")
	}
}

func TestAPublisherDoesNotTurnBackToALowerTermAndSaysWhyItWaits(t *testing.T) {
	t.Parallel()
	var site fakeSite
	home, promoted := site.node(t, "home", "post"), site.node(t, "promoted", "post")
	promoted.status.Store(&tidecast.Status{Site: "site", Role: "post", Term: 2})
	promoted.contact.term.Store(2) // so that a survey waits for it on a busy machine
	bodies, reason := make(chan []byte, 1), ""
	bodies <- []byte("1")
	close(bodies)
	err := Nodes{home.Client, promoted.Client}.Publish(meshtest.Context(t), Stream{Bodies: bodies, Report: func(a Attempt) {
		if a.Verdict == tidecast.Refused {
			reason = a.Reason
			promoted.become("post", 2)
		}
	}}, func(string) {})
	site.mu.Lock()
	defer site.mu.Unlock()
	if err != nil || reason == "" || !slices.Equal(site.taken, []string{"promoted1"}) {
		t.Errorf("it was told %q, and the log is %q: %v", reason, site.taken, err)
	}
}

func TestAPostThatAcceptsIsPreferredToALaterOneThatIsStuck(t *testing.T) {
	t.Parallel()
	nodes := Nodes{New("one", ""), New("other", "")}
	old := &answer{status: tidecast.Status{Role: "post", Term: 1, Accepting: true}}
	for _, c := range []struct {
		later tidecast.Status
		want  uint32
	}{
		{tidecast.Status{Uptime: 60}, 1},
		{tidecast.Status{Uptime: 60, PostChanged: new(30.0)}, 1},
		{tidecast.Status{Uptime: 60, PostChanged: new(3.0)}, 2},
		{tidecast.Status{Uptime: 60, Accepting: true}, 2},
	} {
		c.later.Role, c.later.Term = "post", 2
		for _, answers := range [][]*answer{{old, {status: c.later}}, {{status: c.later}, old}} {
			if s, err := nodes.judge(answers); err != nil || s.Status.Term != c.want {
				t.Errorf("beside %+v it chose term %d: %v", c.later, s.Status.Term, err)
			}
		}
	}
}
