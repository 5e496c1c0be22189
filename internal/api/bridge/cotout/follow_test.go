package cotout

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// The node never has anything to recover, as if it had been unable to keep the branch.
func TestABranchIsTakenBackOnlyOnceItsPostIsRevoked(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	n := &bridgetest.ScriptedNode{Honest: true}
	n.Keep(0, 1, bridgetest.EventText("boat", "true", time.Hour))
	n.Keep(1, 1_000_000, bridgetest.EventText("boat", "false", time.Hour))
	expect := connect(t, n.Start(t))
	expect("false")
	n.Keep(2, 1_000_000, bridgetest.EventText("hazard", "false hazard", time.Hour))
	expect("false hazard")
	n.Keep(1, 1)
	for enough := n.Looks.Load() + 10; n.Looks.Load() < enough; {
		time.Sleep(lookGap / 10)
	}
	n.Keep(1, 1, bridgetest.EventText("raft", "nothing came before this", time.Hour))
	expect("nothing came before this")
	n.Lock()
	n.Honest = false
	n.Unlock()
	expect("deletes boat", "deletes hazard", "true")
}

func TestARevokedPostsEventsAreTakenBack(t *testing.T) {
	n := &bridgetest.ScriptedNode{}
	n.Keep(0, 1, bridgetest.EventText("boat", "true", time.Hour), bridgetest.EventText("raft", "true raft", time.Hour))
	n.Keep(2, 1_000_000, bridgetest.EventText("raft", "false raft", time.Hour), bridgetest.EventText("boat", "false", time.Hour))
	node := n.Start(t)
	expect := connect(t, node)
	expect("false", "false raft")
	n.Keep(4, 1_000_000, bridgetest.EventText("hazard", "false hazard", time.Hour))
	expect("false hazard")
	n.Keep(2, 1, bridgetest.EventText("boat", "moved", time.Hour))
	expect("deletes boat", "deletes raft", "deletes hazard", "moved", "true raft")
}

func TestOnlyTheThiefsPartOfAVoidBranchIsTakenBack(t *testing.T) {
	for name, last := range map[string]uint32{"the thief's is the last term": thiefs, "the crew's is": crews} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := &bridgetest.ScriptedNode{Spared: map[uint32]tidecast.BranchError{honests: {}, crews: {Void: true, Honest: true}}}
			n.Keep(0, 1, bridgetest.EventText("boat", "true", time.Hour))
			n.Keep(1, honests, bridgetest.EventText("raft", "before the theft", time.Hour))
			n.Keep(2, thiefs, bridgetest.EventText("hazard", "false hazard", time.Hour))
			shown, deleted := []string{"true", "before the theft", "false hazard"}, []string{"deletes hazard"}
			if last == crews {
				n.Keep(3, crews, bridgetest.EventText("call", "the crew's own", time.Hour), bridgetest.EventText("decoy", "recovered", time.Hour))
				n.Stream[4].Recovered, n.Stream[4].Origin = true, bridgetest.Place(thiefs, 9)
				shown, deleted = append(shown, "the crew's own", "recovered"), append(deleted, "deletes decoy")
			}
			expect := connect(t, n.Start(t))
			expect(shown...)
			// Those may all have come as history. Only a reader with a whole cursor hears of a branch, and this shows that there is one.
			n.Keep(uint64(len(shown)), last, bridgetest.EventText("flare", "live", time.Hour))
			if expect("live"); last == thiefs {
				deleted = append(deleted, "deletes flare")
			}
			n.Keep(1, 1)
			expect(deleted...)
			n.Keep(1, 1, bridgetest.EventText("buoy", "nothing came before this", time.Hour))
			expect("nothing came before this")
		})
	}
}

func TestABranchThatIsLeftAsTheBridgeStartsIsTakenBack(t *testing.T) {
	t.Parallel()
	n, p := &bridgetest.ScriptedNode{}, bareScreen()
	n.Keep(0, 1, bridgetest.EventText("boat", "true", time.Hour))
	n.Keep(1, 1_000_000, bridgetest.EventText("hazard", "false hazard", time.Hour))
	var leave sync.Once
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if after, _ := tidecast.ParseCursor(r.FormValue("after")); r.URL.Path != "/v1/updates" || r.FormValue("urgent") == "true" {
			n.ServeHTTP(w, r)
		} else if from := r.FormValue("from"); from == "1" || from == "" && after == (tidecast.Cursor{}) { // the reader of history is served first
			n.ServeHTTP(w, r)
			leave.Do(func() { n.Keep(1, 1) })
		} else if after.Term.After(bridgetest.Place(1, 1).Term) {
			n.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	b, atak := &bridge.Bridge{Node: client.New(server.Listener.Addr().String(), ""), Notice: func(string) {}}, p.watch(func() {})
	defer bridge.InBackground(t.Context(), func(ctx context.Context) {
		_ = follow(ctx, b, p, newCourier(b, b.Node, nil), picture.New)
	})()
	for ctx := meshtest.Context(t); !slices.Contains(remarksOf(t, p.take(atak)...), "deletes hazard"); {
		if !sleep.For(ctx, bridge.SaveGap) {
			t.Fatal("the thief's event is never taken back")
		}
	}
}

func TestWhatAnEarlierRunServedOfARevokedPostsIsTakenBack(t *testing.T) {
	n, folder := &bridgetest.ScriptedNode{}, t.TempDir()
	n.Keep(0, 1, bridgetest.EventText("boat", "true", time.Hour))
	n.Keep(1, 1_000_000, bridgetest.EventText("hazard", "false hazard", time.Hour))
	node := n.Start(t)
	t.Run("while the thief is followed", func(t *testing.T) { connectAt(t, node, anyPort(t), folder)("true", "false hazard") })
	n.Keep(1, 1)
	for _, run := range []string{"after the revocation", "for a client that was still away"} {
		t.Run(run, func(t *testing.T) { connectAt(t, node, anyPort(t), folder)("true", "deletes hazard") })
	}
}

func TestAnOutlineGivesItsEventsRetraction(t *testing.T) {
	now, uid := time.Now(), regexp.MustCompile(`"[^"]*[A-Z2-7]{26}[^"]*"`) // which is drawn anew
	for kind, detail := range map[string]string{
		"a-f-G": "", "b-a-o-tbl": "", "b-a-o-can": "", "b-t-f": "<remarks>leave</remarks>", "t-x-d-d": `<link uid="boat" relation="none" type="a-f-G"/><__forcedelete/>`,
	} {
		e, err := cot.Parse(fmt.Appendf(nil, `<event uid="a" type=%q stale="2100-01-01T00:00:00Z"><point lat="1" lon="2"/><detail>%s</detail></event>`, kind, detail))
		var read cot.Outline
		if saved, _ := json.Marshal(e.Outline()); err != nil || json.Unmarshal(saved, &read) != nil {
			t.Fatal(kind, err)
		}
		if got, want := uid.ReplaceAll(cot.Retraction(now, read.Event()), nil), uid.ReplaceAll(cot.Retraction(now, e), nil); string(got) != string(want) {
			t.Errorf("%s is taken back with %s, not %s", kind, got, want)
		}
	}
}

func TestABusyNodeIsAskedAgain(t *testing.T) {
	n := &bridgetest.ScriptedNode{Busy: 6}
	n.Keep(0, 1, bridgetest.EventText("shelter", "shelter", time.Hour))
	connect(t, n.Start(t))("shelter")
}

func TestOnlyWhatComesStraightFromItsSenderIsLive(t *testing.T) {
	var p present
	now := time.Now()
	look := func(after time.Duration, delivered uint64, stale float64) {
		now = now.Add(after)
		p.note(now, tidecast.Status{Delivered: delivered, LiveStale: &stale})
	}
	expect := func(what string, seq uint64, waited time.Duration, want bool) {
		t.Helper()
		e := cot.Event{Time: time.Unix(0, 0), Stale: time.Unix(5, 0), Arrived: now.Add(-waited)}
		if p.has(now, tidecast.Update{Cursor: bridgetest.Place(1, seq), Time: now}, e) != want {
			t.Errorf("%s: live is not %v", what, want)
		}
	}
	p.start(now, tidecast.Status{Delivered: 10, LiveStale: new(0.1)})
	expect("history", 10, 0, false)
	expect("a new event", 11, 0, true)
	expect("one that waited for less than its life", 11, 4*time.Second, true)
	expect("one that was kept through an outage", 11, 20*time.Second, false)
	look(lookGap, 11, 30)
	expect("while the node is behind", 12, 0, false)
	look(lookGap, 1500, 0.1)
	look(lookGap, 2000, 0.1)
	expect("the backlog of a node that has jumped ahead", 2000, 0, false)
	expect("what follows that", 2001, 0, true)
	now = now.Add(time.Minute)
	expect("what piled up while the bridge was frozen", 2002, 0, false)
	look(0, 3000, 0.1)
	expect("the rest of that", 2003, 0, false)
}

func TestAnEventThatOutstaysItsLifeAtTheNodeIsNotLive(t *testing.T) {
	var p present
	now := time.Now()
	p.start(now, tidecast.Status{LiveStale: new(0.1)})
	for second := range uint64(60) {
		now = now.Add(lookGap)
		p.note(now, tidecast.Status{Delivered: 100 * (second + 1), LiveStale: new(0.1)})
	}
	for seq, want := range map[uint64]bool{1: false, 2500: false, 3500: true, 6001: true} {
		if p.has(now, tidecast.Update{Cursor: bridgetest.Place(1, seq)}, cot.Event{Time: time.Unix(0, 0), Stale: time.Unix(30, 0)}) != want {
			t.Errorf("update %d: live is not %v", seq, want)
		}
	}
}

func TestAClientThatReadsSlowlyHasNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience, lateBy = 2 * time.Second, 100 * time.Millisecond
		for stopsAt, wait := range map[int]time.Duration{0: 100 * time.Second, 1: 99*time.Second + patience, 100: patience} {
			began := time.Now()
			unread := func() int { return max(100-int(time.Since(began)/time.Second), stopsAt) }
			hasReadAll := new(takClient).awaitUptake(t.Context(), line{unread: func() (int, bool) { return unread(), false }}, patience)
			if took := time.Since(began); hasReadAll != (stopsAt == 0) || took < wait || took > wait+lateBy {
				t.Errorf("with %d bytes unread, it gave %v after %v, not %v", unread(), hasReadAll, took, wait)
			}
		}
	})
}
