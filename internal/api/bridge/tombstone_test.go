package bridge

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

func TestALateEventBringsBackNoForgottenMarker(t *testing.T) {
	var removals []string
	for n := range 100 {
		removals = append(removals, fmt.Sprintf(`<event uid="d" type="t-x-d-d" stale="2100-01-01T00:00:00Z"><point lat="1" lon="2"/><detail><link uid="%d"/><__forcedelete/></detail></event>`, n))
	}
	n, p := &scriptedNode{}, newPicture(func() {})
	n.keep(0, 2, removals...)
	p.mostUIDs, p.mostTombstones = 4, 4
	for _, u := range n.stream {
		p.add(wordIn(u), true)
	}
	p.mostUIDs = maxUIDs // or the late ones are themselves forgotten at once
	w := p.watch(func() {})
	p.take(w)
	for i, uid := range []string{"0", "never removed"} {
		late := tidecast.Update{Cursor: place(2, uint64(101+i)), Recovered: true, Origin: place(1, uint64(1+i)), Body: []byte(eventText(uid, uid, time.Hour))}
		n.stream = append(n.stream, late)
		p.add(wordIn(late), false)
	}
	b := &Bridge{Node: client.New(n.start(t).HTTP, ""), Notice: func(string) {}}
	f := &follower{Bridge: b, picture: p, served: b.newServed()}
	defer inBackground(t.Context(), func(ctx context.Context) { _ = f.keepSearching(ctx) })()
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
