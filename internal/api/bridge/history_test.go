package bridge

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/api/client"
)

func TestAStepThatIsCutShortSendsNoOutdatedEventUnlessTheRestDoesNotCome(t *testing.T) {
	for _, restComes := range []bool{true, false} {
		n, p := &scriptedNode{}, newPicture(func() {})
		n.keep(0, 1, eventText("boat", "oldest", time.Hour), eventText("boat", "older", time.Hour))
		b := &Bridge{Node: client.New(n.start(t).HTTP, ""), Notice: func(string) {}}
		h, w := &history{follower: &follower{Bridge: b, picture: p, served: b.newServed()}}, p.watch(func() {})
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
			n.keep(2, 1, eventText("boat", "latest", time.Hour))
			turn, want = t.Context(), "latest"
		}
		err := h.Read(turn, backfill.Span{After: 2, Through: 3})
		if got = append(got, remarksOf(t, p.take(w)...)...); err != nil || !slices.Equal(got, []string{want}) {
			t.Errorf("the client got %q, and not only %q: %v", got, want, err)
		}
	}
}
