package cotout

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/catcher"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

func TestACrewIsToldJustIfItsBridgeWasKilled(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		r := newErrandRig(t, 0)
		r.restart()
		untilPong := func(sent string) (said string) {
			_, _ = r.Write([]byte(sent + fromATAK("ping", "t-x-c-t", "")))
			for e, _, more := r.next(); more && !e.IsControl(); e, _, more = r.next() {
				said += e.Remarks
			}
			return said
		}
		if untilPong(""); isKilled {
			left := t.TempDir()
			if err := os.CopyFS(left, os.DirFS(r.folder)); err != nil {
				t.Fatal(err)
			}
			r.folder = left
		}
		r.restart()
		if said := untilPong(""); strings.Contains(said, "may be lost") {
			t.Error("a client that has sent nothing was told")
		}
		if said := untilPong(fromATAK("tree", "a-u-G", "")); strings.Contains(said, "may be lost") != isKilled {
			t.Errorf("killed: %v, and the crew was told %q", isKilled, said)
		}
		r.stop()
	}
}

func TestWithNoFolderAndNoMemoryEveryClientIsToldThatThePictureIsIncomplete(t *testing.T) {
	longtest.Only(t)
	longtest.Unraced(t)
	t.Parallel()
	s := newStory(t)
	connected, long := s.watch(nil), strings.Repeat("x", 60_000)
	for n := 0; s.incomplete == nil; n++ {
		s.take(connected)
		s.send(fmt.Sprint(n), "a-f-G", long, "", time.Hour)
	}
	s.send("sos", "b-a-o-tbl", "alarm", "", time.Hour)
	s.expect(connected, incompletePicture, "alarm")
	if got := remarksOf(t, s.takeUpTo(s.watch(nil), 1000)...); !slices.Equal(got[:2], []string{incompletePicture, "alarm"}) {
		t.Errorf("a new client got %.100q first", got)
	}
}

// The bridge used to forget past 100,000 uids or 64 MiB.
func TestAClientGetsEverythingAtTwiceTheOldBounds(t *testing.T) {
	longtest.Only(t)
	longtest.Unraced(t)
	t.Parallel()
	const count = 200_000
	s, long := newStory(t), strings.Repeat("x", 600)
	s.startAfresh(picture.NewScratch(filepath.Join(t.TempDir(), "picture"), func(text string) { t.Error(text) }))
	defer s.picture.Close()
	for n := range uint64(count) {
		s.picture.Early(picture.Read(tidecast.Update{Cursor: bridgetest.Place(1, n+1), Body: []byte(bridgetest.EventText(fmt.Sprint(n), long, time.Hour))}))
		s.refresh()
	}
	got := 0
	for w := s.watch(nil); len(w.queued) > 0; {
		got += len(s.takeUpTo(w, mostAtOnce))
	}
	if got != count {
		t.Errorf("it got %d", got)
	}
}

func TestWhatWasCaughtLateNeverEndsALaterAlarm(t *testing.T) {
	marker := fromATAK("sandbags", "a-f-G", "")
	for name, c := range map[string]struct {
		turn         catcher.Turn
		live, caught string
		want         []string
	}{
		"an end, in its turn":            {catcher.ThisRunSince, "", cancelText() + marker, []string{"Your cancellation", "What you shared"}},
		"an end, after a new alarm":      {catcher.ThisRunSince, sosText(), cancelText(), nil},
		"an end, after other runs":       {catcher.OtherRunsSince, "", cancelText() + marker, nil},
		"an alarm, after other runs":     {catcher.OtherRunsSince, "", sosText(), []string{"Your emergency alert"}},
		"an alarm, after its end":        {catcher.ThisRunSince, cancelText(), sosText(), nil},
		"an alarm, after another's news": {catcher.ThisRunSince, marker, sosText(), []string{"Your emergency alert"}},
	} {
		s := newTablet(t)
		s.deliver(s.next("Boat 1", "cot/A-1-9-1-1", true, sosText())) // so that the picture has something to queue
		courier := s.client().courier
		if e, err := cot.Parse([]byte(c.live)); err == nil {
			courier.seniority.Note(e)
		}
		courier.takeCaught(s.screen, []catcher.Caught{{ID: "tap", Data: []byte(c.caught), Turn: c.turn}})
		var got []string
		for _, e := range courier.waiting.all() {
			got = append(got, e.What)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it sends %q", name, got)
		}
	}
}
