package cotout

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

// frozenClient has read nothing yet.
func frozenClient(t *testing.T, s *screen) (far net.Conn, near line, _ *takClient) {
	listener := anyPort(t)
	defer func() { _ = listener.Close() }()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	served, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = far.Close(), served.Close() })
	_ = far.SetReadDeadline(time.Now().Add(2 * time.Minute))
	near, _ = admit(t.Context(), cotnet.NewCaller(served), nil, nil)
	return far, near, &takClient{Bridge: &bridge.Bridge{Notice: func(string) {}}, screen: s, watcher: s.watch(nil)}
}

// thaw reads until the connection ends, or has brought some remarks.
func thaw(t *testing.T, far net.Conn, last string) (got []string) {
	for e, err := range cot.Read(far) {
		if err != nil {
			t.Fatal(err)
		} else if got = append(got, remarksOf(t, e.XML)...); got[len(got)-1] == last {
			break
		}
	}
	return got
}

func TestAFrozenClientIsSentOneEventThatMayExpireAndThenItsWithdrawal(t *testing.T) {
	ctx, s := meshtest.Context(t), newStory(t)
	for n := range 100 {
		s.send(fmt.Sprint("boat ", n), "a-f-G", "here", "", 9*time.Minute)
	}
	far, near, c := frozenClient(t, s.screen)
	defer bridge.InBackground(ctx, func(ctx context.Context) {
		for sleep.For(ctx, time.Millisecond) {
			if unread, _ := near.unread(); unread > 0 {
				s.tellAll(cot.Chat(time.Now(), "later"))
			}
		}
	})()
	if c.feed(ctx, near, 2*bridge.RetryGap); ctx.Err() != nil {
		t.Error("it was not dropped")
	}
	_ = near.socket.CloseWrite()
	if got := thaw(t, far, ""); !slices.Equal(got, []string{"here", "greys boat 0"}) {
		t.Errorf("it was sent %q", got)
	}
}

func TestWhatExpiresUnreadIsWithdrawnWhetherOrNotTheSystemShowsTheClientsSocket(t *testing.T) {
	t.Parallel()
	for _, isSeen := range []bool{true, false} {
		s := newStory(t)
		s.isLive = func(time.Time, tidecast.Update, cot.Event) bool { return true }
		far, near, c := frozenClient(t, s.screen)
		if !isSeen {
			near.unread = func() (int, bool) { return 0, false }
		}
		s.picture.Early(picture.Read(tidecast.Update{Cursor: bridgetest.Place(1, 1), Body: cot.Post.Position(cot.Point{Lat: 1}, time.Now(), time.Second)}))
		s.refresh()
		s.with(func() { c.watcher.queue(picture.KeyOfUID(cot.Post.UID), false, time.Now().Add(time.Hour)) }) // so that it is sent on the slowest machine
		if err := cotnet.Send(near, s.take(c.watcher)...); err != nil {
			t.Fatal(err)
		}
		stop := bridge.InBackground(t.Context(), func(ctx context.Context) {
			sleep.Wake(c.watcher.ready)
			c.feed(ctx, near, time.Hour)
		})
		for ctx, unread := meshtest.Context(t), 1; unread > 0 && sleep.For(ctx, 10*time.Millisecond); {
			s.with(func() { unread = len(c.watcher.perishables) })
		}
		if got := thaw(t, far, "greys "+cot.Post.UID); len(got) != 2 {
			t.Errorf("seen: %v, and it read %q", isSeen, got)
		}
		stop()
	}
}
