package cotout

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/bridgetest"
)

func TestAStepThatIsCutShortSendsNoOutdatedEventUnlessTheRestDoesNotCome(t *testing.T) {
	for _, restComes := range []bool{true, false} {
		n, p := &bridgetest.ScriptedNode{}, newPicture(func() {})
		n.Keep(0, 1, bridgetest.EventText("boat", "oldest", time.Hour), bridgetest.EventText("boat", "older", time.Hour))
		b := &bridge.Bridge{Node: client.New(n.Start(t).HTTP, ""), Notice: func(string) {}}
		h, w := &history{follower: &follower{Bridge: b, picture: p, served: newServed(b)}}, p.watch(func() {})
		h.add(backfill.Span{Through: 3})
		turn, end := context.WithCancel(t.Context())
		go func() {
			for rest := (backfill.Span{After: 2, Through: 3}); !h.Unread().Without(rest).IsEmpty() && turn.Err() == nil; {
				time.Sleep(time.Millisecond)
			}
			end()
		}()
		if err := h.Read(turn, backfill.Span{Through: 3}); err != nil {
			t.Fatal(err)
		}
		got, want := remarksOf(t, p.take(w)...), "older"
		if restComes {
			n.Keep(2, 1, bridgetest.EventText("boat", "latest", time.Hour))
			turn, want = t.Context(), "latest"
		}
		err := h.Read(turn, backfill.Span{After: 2, Through: 3})
		if got = append(got, remarksOf(t, p.take(w)...)...); err != nil || !slices.Equal(got, []string{want}) {
			t.Errorf("the client got %q, and not only %q: %v", got, want, err)
		}
	}
}

func TestAMarkerIsServedFromTheStateBeforeItsHistoryComes(t *testing.T) {
	t.Parallel()
	n := &bridgetest.ScriptedNode{Fetching: 2 * backfill.StepUpdates}
	n.Keep(0, 1, append([]string{bridgetest.EventText("ford", "of the first day", time.Hour)}, make([]string, n.Fetching)...)...)
	n.Stream[0].Subject = "cot/ford"
	connect(t, n.Start(t))("of the first day")
}

func TestNoValueIsServedThatTheStateReplacesOnItsWayToBeingExact(t *testing.T) {
	t.Parallel()
	n, p := &bridgetest.ScriptedNode{}, newPicture(func() {})
	n.Keep(0, 1, bridgetest.EventText("boat", "old", time.Hour), bridgetest.EventText("ford", "removed", time.Hour), bridgetest.EventText("boat", "latest", time.Hour), "")
	for i, subject := range []string{"cot/boat", "cot/ford", "cot/boat", "cot/ford"} {
		n.Stream[i].Subject = subject
	}
	n.Stream[3].Removes = true
	b := &bridge.Bridge{Node: client.New(n.Start(t).HTTP, ""), Notice: func(string) {}}
	h, w := &history{follower: &follower{Bridge: b, picture: p, served: newServed(b)}}, p.watch(func() {})
	exact := h.Watch(t.Context(), func(v backfill.Value) { v.Add() })
	if got := remarksOf(t, p.take(w)...); exact != 4 || !slices.Equal(got, []string{"latest"}) {
		t.Errorf("the client got %q, as of update %d", got, exact)
	}
}
