package cotout

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/bridgetest"
)

func TestALateEventBringsBackNoForgottenMarker(t *testing.T) {
	var removals []string
	for n := range 100 {
		removals = append(removals, fmt.Sprintf(`<event uid="d" type="t-x-d-d" stale="2100-01-01T00:00:00Z"><point lat="1" lon="2"/><detail><link uid="%d"/><__forcedelete/></detail></event>`, n))
	}
	n, p := &bridgetest.ScriptedNode{}, newPicture(func() {})
	n.Keep(0, 2, removals...)
	p.mostUIDs, p.mostTombstones = 4, 4
	for _, u := range n.Stream {
		p.add(wordIn(u), true)
	}
	p.mostUIDs = maxUIDs // or the late ones are themselves forgotten at once
	w := p.watch(func() {})
	p.take(w)
	for i, uid := range []string{"0", "never removed"} {
		late := tidecast.Update{Cursor: bridgetest.Place(2, uint64(101+i)), Recovered: true, Origin: bridgetest.Place(1, uint64(1+i)), Body: []byte(bridgetest.EventText(uid, uid, time.Hour))}
		n.Stream = append(n.Stream, late)
		p.add(wordIn(late), false)
	}
	b := &bridge.Bridge{Node: client.New(n.Start(t).HTTP, ""), Notice: func(string) {}}
	f := &follower{Bridge: b, picture: p, served: newServed(b), translator: &translator{Bridge: b}}
	defer bridge.InBackground(t.Context(), func(ctx context.Context) { _ = f.keepSearching(ctx) })()
	var got []string
	for !slices.Contains(got, "never removed") {
		select {
		case <-w.ready:
			got = append(got, remarksOf(t, p.take(w)...)...)
		case <-time.After(time.Minute):
			t.Fatalf("the client got only %q", got)
		}
	}
	if slices.Contains(got, "0") {
		t.Errorf("the client got %q", got)
	}
}
