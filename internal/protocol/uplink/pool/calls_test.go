package pool

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/crew"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/uplink/try"
	"tidecast/internal/testkit/longtest"
)

const alarm = `<event uid="a" type="b-a-o-tbl" time="2000-01-01T00:00:00Z" stale="2000-01-01T00:01:00Z"><point lat="1" lon="2"/></event>`

func TestACallAndItsEndGoAsUrgentUnaskedAndNothingReplacesThem(t *testing.T) {
	for body, isCall := range map[string]bool{
		"SOS: taking water": true, " mayday": true, alarm: true, string(crew.Report{Kind: crew.SOS}.Encode()): true, string(crew.Report{Kind: crew.Safe}.Encode()): true,
		"Sossons is dry": false, "No SOS here": false,
	} {
		n := newTablet(t)
		first := n.send(Report{Body: []byte(body), Subject: "status"})
		if n.send(Report{Body: []byte("engine off"), Subject: "status"}); first.Urgent != isCall || n.fate(first) == Queued != isCall {
			t.Errorf("%q is %+v, and now %s", body, first, n.fate(first))
		}
	}
	for _, routine := range []Report{{Body: []byte(alarm), Subject: "cot/a"}, {Body: []byte("SOS " + strings.Repeat("a", try.MaxUrgent))}} {
		if newTablet(t).send(routine).Urgent {
			t.Errorf("%.20q is urgent", routine.Body)
		}
	}
}

func TestAnOutboxThatIsFullOfChatterTakesACall(t *testing.T) {
	longtest.Middling(t)
	n := newTablet(t)
	for i := range MaxWaiting {
		n.Send(n.now, Report{Body: fmt.Append(nil, i), Urgent: true}, func(Entry, error) {})
	}
	if err := n.try(Report{Body: []byte("news"), Urgent: true}); !errors.Is(err, ErrFull) {
		t.Fatal(err)
	}
	n.send(Report{Body: []byte("SOS")})
}

func TestAKeeperGivesUpChatterBeforeACall(t *testing.T) {
	w := newWorld(t)
	boat, keeper := w.next(), w.next()
	keeper.quota = 1
	keeper.restart().link(boat)
	boat.send(Report{Body: []byte("SOS")})
	for range 200 {
		boat.send(Report{Body: make([]byte, try.MaxShort), Urgent: true})
	}
	w.wait(time.Minute)
	if kept := keeper.shelves[1].all(); len(kept) > 200 || string(kept[0].try.Body) != "SOS" {
		t.Errorf("of the %d that it keeps, the first has %d bytes", len(kept), kept[0].Bytes)
	}
}

func TestAKeyThatIsDrawnOutOfReachKeepsItsPlaceAmongTheRunsReports(t *testing.T) {
	n := newTablet(t).restart()
	earlier := n.DrawKey(n.now)
	n.wait(time.Second)
	n.send(Report{Body: []byte("sinking"), Subject: "sos", Urgent: true, Key: n.DrawKey(n.now), New: true})
	n.wait(time.Second)
	n.send(Report{Body: []byte("safe"), Subject: "sos", Urgent: true, Key: earlier})
	n.greet().wantSending("safe", "sinking")
}

func TestARevokedTabletsReportsEndAndSayWhy(t *testing.T) {
	n := newTablet(t)
	call := n.send(Report{Body: []byte("SOS")})
	n.revoked = n.identity.Name
	n.wait(time.Second)
	if got := n.Find(call.ID.String()); got.Fate != Lost || got.Why != ErrRevoked.Error() || len(n.Lost()) != 1 {
		t.Errorf("it is %+v", got)
	}
}

func TestAKeeperCountsWhatWaitsForEachNeighbour(t *testing.T) {
	w := newWorld(t)
	boat, keeper := w.next(), w.next()
	keeper.link(boat)
	boat.send(Report{Body: []byte("two left on the roof"), Urgent: true})
	if w.wait(time.Minute); keeper.restart().Kept()[boat.identity.Name] != 1 {
		t.Errorf("it keeps %v", keeper.Kept())
	}
}

func TestATryThatIsHandedBackBeforeTheDiskGivesItWaitsOnce(t *testing.T) {
	w := newWorld(t)
	boat, keeper := w.next(), w.next()
	keeper.link(boat)
	boat.send(words("note"))
	w.wait(time.Minute)
	unreadable := boat.journalFiles()
	boat.files.SetFault(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && slices.Contains(unreadable, name) {
			return errors.New("input/output error")
		}
		return nil
	})
	boat.restart().link(keeper)
	w.wait(10 * time.Second)
	boat.files.SetFault(nil)
	w.wait(time.Minute)
	for range 2 {
		if waiting := len(boat.own.all()); waiting != 1 {
			t.Fatalf("it waits %d times", waiting)
		}
		boat.wait(time.Minute)
		boat.restart()
	}
}

func TestAThiefsTermIsAskedForOnlyUntilItIsDismissed(t *testing.T) {
	n := newTablet(t)
	for _, place := range []string{"here", "there"} {
		n.send(position(place))
		n.accept()
	}
	if n.leaveBranch(true); len(n.Withheld()) != 1 {
		t.Errorf("it asks for %v, though the first report is gone", n.Withheld())
	}
	if n.isDismissed = true; len(n.Withheld()) > 0 {
		t.Errorf("it still asks for %v", n.Withheld())
	}
}

func TestAnEndIsInDoubtOnlyIfItsFirstTryMayHaveBeenMissed(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(n *tablet) (key string)
		isNew   bool
		want    bool
	}{
		"on a new card":          {func(*tablet) string { return "own" }, false, true},
		"said to be new":         {func(*tablet) string { return "own" }, true, false},
		"on the site's first":    {func(n *tablet) string { n.isFounding = true; return "own" }, false, false},
		"on a card that is used": {func(n *tablet) string { n.send(words("hello")); n.accept(); n.restart().greet(); return "own" }, false, false},
		"drawn out of reach":     {func(n *tablet) string { defer n.greet(); return n.restart().DrawKey(n.now) }, false, true},
	} {
		n := newTablet(t)
		n.send(Report{Body: crew.Report{Kind: crew.Safe}.Encode(), Subject: "sos", Key: c.prepare(n), New: c.isNew})
		if got := n.sending()[0].MayUndo; got != c.want {
			t.Errorf("%s, its doubt is %v", name, got)
		}
	}
}

func TestWhatMayBeALostCardsRetryIsInDoubtOverASurelyNewReportHoweverLate(t *testing.T) {
	for name, c := range map[string]struct{ sure, retry []byte }{
		"an end":  {crew.Report{Kind: crew.SOS}.Encode(), crew.Report{Kind: crew.Safe}.Encode()},
		"a value": {[]byte("closed"), []byte("open")},
	} {
		for _, isFounding := range []bool{false, true} {
			for _, isNew := range []bool{false, true} {
				n := newTablet(t)
				n.isFounding, n.now = isFounding, n.now+2*time.Hour
				n.send(Report{Body: c.sure, Subject: "sos"})
				n.accept()
				n.send(Report{Body: c.retry, Subject: "sos", Key: "own", New: isNew})
				if got := n.sending()[0].MayUndo; got != (!isFounding && !isNew) {
					t.Errorf("%s: on the site's first card %v, and said to be new %v, its doubt is %v", name, isFounding, isNew, got)
				}
			}
		}
	}
}
