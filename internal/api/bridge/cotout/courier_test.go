package cotout

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/meshtest"
)

// noAnswer is the code of a node that breaks the connection.
const noAnswer = -1

// outboxNode is a node's outbox, whose fates the test decides.
type outboxNode struct {
	sync.Mutex
	// code is its answer to a report, if that is not 200. With 504 it has taken the report all the same.
	code     int
	attempts int
	reports  []tidecast.ReportStatus
	bodies   []string
	// tries has the key of each attempt, and whether it said that it was new.
	tries [][2]string
	// noKeys has it draw none, and count that.
	noKeys      bool
	refusedKeys int
}

func (n *outboxNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	n.Lock()
	defer n.Unlock()
	code, answer := http.StatusServiceUnavailable, any(map[string]string{"reason": "not now"})
	id, isAsked := strings.CutPrefix(r.URL.Path, "/v1/outbox/")
	find := func() int {
		return slices.IndexFunc(n.reports, func(s tidecast.ReportStatus) bool { return s.ID == id })
	}
	switch {
	case r.URL.Path == "/v1/outbox/keys" && n.noKeys:
		n.refusedKeys++
	case r.URL.Path == "/v1/outbox/keys":
		code, answer = http.StatusOK, map[string]string{"key": "drawn-" + rand.Text()}
	case r.Method == http.MethodPost:
		n.attempts++
		n.tries = append(n.tries, [2]string{r.Header.Get("Idempotency-Key"), r.URL.Query().Get("new")})
		if id = fmt.Sprintf("%s%x", r.Header.Get("Idempotency-Key"), r.URL.Query().Get("subject")); find() < 0 && (n.code == 0 || n.code == http.StatusGatewayTimeout) {
			n.reports, n.bodies = append(n.reports, tidecast.ReportStatus{ID: id, Fate: tidecast.ReportQueued}), append(n.bodies, string(body))
		}
		if code = n.code; code == noAnswer {
			panic(http.ErrAbortHandler)
		} else if code == 0 {
			code, answer = http.StatusOK, n.reports[find()]
		}
	case isAsked && find() < 0:
		code, answer = http.StatusNotFound, map[string]string{"reason": tidecast.ErrNoSuchReport.Error()}
	case isAsked:
		code, answer = http.StatusOK, n.reports[find()]
	case r.URL.Path == "/v1/outbox":
		code, answer = http.StatusOK, tidecast.Outbox{Waiting: slices.DeleteFunc(slices.Clone(n.reports), func(s tidecast.ReportStatus) bool { return s.Fate != tidecast.ReportQueued })}
	}
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(answer)
}

// errandRig is a bridge, its client and its node.
type errandRig struct {
	atak
	node   *outboxNode
	server *httptest.Server
	folder string
	port   *net.TCPListener
	stop   func()
}

func newErrandRig(t *testing.T, code int) *errandRig {
	r := &errandRig{atak: atak{t: t}, node: &outboxNode{code: code}, folder: t.TempDir(), port: anyPort(t), stop: func() {}}
	r.server = httptest.NewServer(r.node)
	t.Cleanup(func() { r.stop(); r.server.Close(); _ = r.port.Close() })
	return r
}

func (r *errandRig) restart() {
	r.stop()
	file, err := r.port.File()
	if err != nil {
		r.t.Fatal(err)
	}
	listener, err := net.FileListener(file)
	if _ = file.Close(); err != nil {
		r.t.Fatal(err)
	}
	b := &bridge.Bridge{Node: client.New(r.server.Listener.Addr().String(), ""), StateDir: r.folder, Notice: func(string) {}}
	stop := bridge.InBackground(context.Background(), func(ctx context.Context) { _ = Run(ctx, b, listener.(*net.TCPListener), nil) })
	r.atak = connectATAK(r.t, listener.Addr())
	r.stop = func() { _ = r.Close(); stop() }
}

// when waits for a state of the node, and then changes that.
func (r *errandRig) when(isSo func(*outboxNode) bool, change func(*outboxNode)) {
	r.t.Helper()
	for ctx := meshtest.Context(r.t); sleep.For(ctx, time.Millisecond); {
		r.node.Lock()
		done := isSo(r.node)
		if done {
			change(r.node)
		}
		if r.node.Unlock(); done {
			return
		}
	}
	r.t.Fatal("the node never got that far")
}

func hasReport(n *outboxNode) bool { return len(n.reports) > 0 }

const arrived = "Your emergency alert has reached the command post."

func (r *errandRig) acceptTheOneCall() {
	r.t.Helper()
	r.when(hasReport, func(n *outboxNode) { n.reports[0].Fate = tidecast.ReportAccepted })
	r.await(arrived)
	r.when(hasReport, func(n *outboxNode) {
		if len(n.bodies) != 1 || !strings.Contains(n.bodies[0], "b-a-o-tbl") {
			r.t.Errorf("the node has %q", n.bodies)
		}
	})
}

func TestACallIsSentOnceWhateverErrorTheNodeGives(t *testing.T) {
	t.Parallel()
	for _, code := range []int{400, 401, 500, 504, 507} {
		t.Run(fmt.Sprint(code), func(t *testing.T) {
			t.Parallel()
			r := newErrandRig(t, code)
			r.restart()
			r.send(sosText())
			r.when(func(n *outboxNode) bool { return n.attempts >= 2 }, func(*outboxNode) {})
			r.restart()
			r.when(func(*outboxNode) bool { return true }, func(n *outboxNode) { n.code = 0 })
			r.acceptTheOneCall()
		})
	}
}

func TestAPositionWhoseAnswerIsLostIsSentAgainUnderItsKey(t *testing.T) {
	t.Parallel()
	r := newErrandRig(t, noAnswer)
	r.restart()
	r.send(selfOf("A-1"))
	r.when(func(n *outboxNode) bool { return n.attempts >= 2 }, func(n *outboxNode) {
		if key := n.tries[0][0]; !strings.HasPrefix(key, "drawn-") || n.tries[0][1] != "true" || n.tries[1] != [2]string{key, ""} {
			t.Errorf("the keys, and whether each was called new: %q", n.tries)
		}
	})
}

func TestACallThatWaitsForTheNodeThroughARestartGetsADrawnKey(t *testing.T) {
	t.Parallel()
	r := newErrandRig(t, 0)
	r.node.noKeys = true
	r.restart()
	r.send(sosText())
	r.when(func(n *outboxNode) bool { return n.refusedKeys > 1 }, func(*outboxNode) {})
	r.stop()
	r.when(func(*outboxNode) bool { return true }, func(n *outboxNode) { n.noKeys = false })
	r.stop = func() {}
	r.restart()
	r.when(hasReport, func(n *outboxNode) {
		if slices.ContainsFunc(n.tries, func(try [2]string) bool {
			return !strings.HasPrefix(try[0], "drawn-") || len(strings.Fields(try[0])) != 2
		}) {
			t.Errorf("the keys, and whether each was called new: %q", n.tries)
		}
	})
}

func TestACallThatTheNodeHasLostIsSentAgain(t *testing.T) {
	t.Parallel()
	r := newErrandRig(t, 0)
	r.restart()
	r.send(sosText())
	r.when(hasReport, func(n *outboxNode) { n.reports, n.bodies = nil, nil })
	r.acceptTheOneCall()
}

func TestACrewHearsOfArrivalThroughRestartsOfTheBridge(t *testing.T) {
	t.Parallel()
	r := newErrandRig(t, 0)
	r.restart()
	r.send(sosText())
	r.when(hasReport, func(*outboxNode) {})
	r.restart()
	r.acceptTheOneCall()
	r.restart()
	r.await(arrived)
}

func TestACallThatTheFirstFormatSavedIsSent(t *testing.T) {
	t.Parallel()
	r := newErrandRig(t, 0)
	body, _ := json.Marshal([]byte(sosText()))
	name := fmt.Sprintf("cot-out-%d.unsent1", r.port.Addr().(*net.TCPAddr).Port)
	saved := fmt.Appendf(nil, `{"what":"Your emergency alert","emergency":true,"report":{"Body":%s,"Subject":"cot/a","Urgent":true,"Key":"K"}}`, body)
	if err := os.WriteFile(filepath.Join(r.folder, name), bridge.AppendRecord(nil, name, saved), 0o600); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.acceptTheOneCall()
}

func hearAll(c *takClient, texts ...string) {
	for _, text := range texts {
		e, _ := cot.Parse([]byte(text))
		c.hear(e)
	}
}

func (s *tablet) client() *takClient {
	c := newClient(s.screen, newCourier(s.Bridge, nil, s.screen.tellAll), s.atak, "")
	c.courier.name.Store(new(cot.Crew("Boat 2")))
	return c
}

func TestACallIsOnDiskAsSoonAsItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTablet(t)
		if s.StateDir = t.TempDir(); s.OpenFolder() != nil {
			t.Fatal("no folder")
		}
		c, next := s.client(), s.client().courier
		c.courier.load("calls")
		defer bridge.InBackground(t.Context(), c.courier.keepSaving)()
		hearAll(c, sosText())
		synctest.Wait()
		if next.load("calls"); len(next.waiting.all()) != 1 {
			t.Error("a kill would lose it")
		}
	})
}

func TestAMessageToATeamIsOneShortReport(t *testing.T) {
	for _, c := range []struct {
		room             string
		members, reports int
	}{{"Cyan", 3, 1}, {"Cyan", 200, 1}, {"Divers", 40, 1}} {
		synctest.Test(t, func(t *testing.T) {
			sender, list := newTablet(t).client(), ""
			for n := range c.members {
				list += fmt.Sprintf(` uid%d="crews/Boat %d"`, n+2, n)
			}
			for n := range c.members {
				hearAll(sender, strings.NewReplacer("<chatgrp", "<chatgrp"+list, "</detail>", fmt.Sprintf(`<marti><dest callsign="Boat %d"/></marti></detail>`, n)).Replace(chatOf(c.room, c.room, "rising")))
			}
			time.Sleep(time.Second)
			sent, other := sender.courier.due(time.Now(), &sender.courier.waiting.chat, false), newTablet(t)
			if len(sent) != c.reports || len(sent[0].Report.Body) > 2000 {
				t.Fatalf("%v: %d reports", c, len(sent))
			}
			hearAll(other.client(), selfOf("A-2"))
			other.deliver(other.next("Boat 900", "", true, string(sent[0].Report.Body)))
			if got := other.screen.take(other.atak); len(got) != 1 || !strings.Contains(string(got[0]), "rising") {
				t.Errorf("%v: a member got %q", c, got)
			}
		})
	}
}

func TestALongRouteReachesTheOthersOrItsCrewIsTold(t *testing.T) {
	route := func(points int) string {
		return fromATAK("way", "b-m-r", strings.Repeat(`<link uid="01234567-89ab-cdef-0123-456789abcdef" callsign="" type="b-m-p-c" point="51.5000037,-2.6000091,12.345" remarks="" relation="c"/>`, points))
	}
	s := newTablet(t)
	s.deliver(s.next("Boat 1", "", false, route(425)))
	s.expect(`b-m-r crews/Boat 1/way "Boat 1" at 51.5`)
	c := s.client()
	hearAll(c, route(460))
	if got := s.screen.take(s.atak); len(got) != 1 || !strings.Contains(string(got[0]), "NOT SENT") || len(c.courier.waiting.all()) > 0 {
		t.Errorf("the crew was told %q", got)
	}
}

func TestAnOrderThatTheNodeSeeksHoldsUpNoOtherAcknowledgement(t *testing.T) {
	if newTablet(t).client().courier.isHeldUp(&errand{Order: tidecast.Cursor{Seq: 1}}, client.ErrBusy) {
		t.Error("it does")
	}
}
