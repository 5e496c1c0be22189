package cotout

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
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

func TestEveryClientIsToldThatThePictureIsIncomplete(t *testing.T) {
	for life, isLacking := range map[time.Duration]bool{-time.Hour: false, time.Hour: true} {
		s := story{t: t, picture: newPicture(func() {})}
		s.mostUIDs = 8
		early := s.watch(nil)
		for n := range 20 {
			s.send(fmt.Sprint(n), "a-f-G", "boat", "", life)
		}
		for _, w := range []*watcher{early, s.watch(nil)} {
			if got := remarksOf(t, s.take(w)...); slices.Contains(got, incompletePicture) != isLacking {
				t.Errorf("with events that last %v, a client got %q", life, got)
			}
		}
	}
}
