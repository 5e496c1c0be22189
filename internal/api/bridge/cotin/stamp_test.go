package cotin

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
)

func TestAnEventIsPublishedWithItsTimeOfArrival(t *testing.T) {
	sent, err := cot.Parse([]byte(bridgetest.EventText("boat", "here", time.Hour)))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := cot.Parse(messageOf(newBarn(t).open().Outbox, heardEvent{Event: sent}).Update()); err != nil || got.Arrived.IsZero() || !bytes.Equal(got.XML, sent.XML) {
		t.Errorf("%s arrived at %v: %v", got.XML, got.Arrived, err)
	}
}

func TestEachEventNamesItsBridgeWhichKeepsItsNumber(t *testing.T) {
	folder := newBarn(t)
	o := folder.open().Outbox
	number := ownNumber(o.Bridge)
	if again, other := ownNumber(o.Bridge), ownNumber(newBarn(t).open().Bridge); again != number || other == number {
		t.Errorf("it has %d and then %d, and another has %d", number, again, other)
	}
	for _, s := range []*stamper{newStamper(), readyStamper(time.Now())} {
		s.bridge = number
		forged := eventIn(t, []byte(bridgetest.EventText("boat", "here", time.Hour)))
		forged.Bridge = number ^ 1
		(&intake{stamper: s}).taking(cotnet.Call{}, func(e heardEvent) {
			m := messageOf(o, e)
			u := tidecast.Update{Body: m.Update()}
			if u.Stamp = m.Stamp; picture.Read(u).Words[0].Bridge != number {
				t.Errorf("%s with the stamp %v does not name the bridge %d", u.Body, u.Stamp, number)
			}
		})(forged)
	}
}

func readyStamper(postsTime time.Time) *stamper {
	s := newStamper()
	s.hearPostsTime(postsTime)
	s.learn(&s.hasState)
	return s
}

func TestStampsFollowThePostsClockAndNeverGoBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if s := newStamper(); !s.stamp(time.Time{}).IsZero() {
			t.Error("it stamps before it knows the post's time")
		}
		postsTime := time.Now().Add(-time.Hour)
		s := readyStamper(postsTime)
		time.Sleep(time.Second)
		last := s.stamp(time.Time{})
		if !last.Time().Equal(postsTime.Add(time.Second)) {
			t.Errorf("it stamps %v", last.Time())
		}
		for _, step := range []func(){
			func() {},
			func() { s.hearPostsTime(postsTime.Add(-time.Hour)) },
			func() { last = tidecast.StampAt(postsTime.Add(time.Hour)); s.hear(last) },
		} {
			step()
			next := s.stamp(time.Time{})
			if next.Compare(last) <= 0 {
				t.Errorf("%v follows %v", next, last)
			}
			last = next
		}
	})
}

func TestAnEventThatWasHeldUpCountsFromItsFirstBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, stamps := &intake{stamper: readyStamper(time.Now())}, map[string]tidecast.Stamp{}
		var mu sync.Mutex
		take := in.taking(cotnet.Call{}, func(e heardEvent) {
			mu.Lock()
			defer mu.Unlock()
			stamps[e.Remarks] = e.stamp
		})
		position := func(remarks string) string { return worded("T", "a-f-G", remarks, time.Now()) }
		held, broken := position("held"), position("broken")
		input, sender := io.Pipe()
		go func() {
			for i, part := range []string{position("before") + held[:30], held[30:] + cot.Declaration + broken[:30], position("after")} {
				_, _ = io.WriteString(sender, part)
				time.Sleep(time.Second)
				take(eventIn(t, []byte(position(fmt.Sprint("passing ", i)))))
				time.Sleep(time.Second)
			}
			_ = sender.Close()
		}()
		for e, err := range cot.Read(input) {
			if err == nil {
				take(e)
			}
		}
		got := slices.SortedFunc(maps.Keys(stamps), func(a, b string) int { return stamps[a].Compare(stamps[b]) })
		if want := []string{"before", "held", "passing 0", "passing 1", "after", "passing 2"}; !slices.Equal(got, want) {
			t.Errorf("the order is %q", got)
		}
	})
}
