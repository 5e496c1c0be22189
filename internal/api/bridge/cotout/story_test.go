package cotout

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
)

func remarksOf(t *testing.T, events ...[]byte) (all []string) {
	for _, text := range events {
		event, err := cot.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if event.Remarks == "" && event.Disconnects != "" {
			event.Remarks = "greys " + event.Disconnects
		} else if event.Remarks == "" && event.Deletes != "" {
			event.Remarks = "deletes " + event.Deletes
		} else if event.Remarks == "" && event.IsCancel() {
			event.Remarks = "cancels " + event.UID
		} else if strings.HasPrefix(event.Callsign, "NOT CONFIRMED") {
			event.Remarks = event.Callsign
		}
		all = append(all, event.Remarks)
	}
	return all
}

func TestAnEarlierEventNeverReplacesALater(t *testing.T) {
	p := bareScreen()
	live := p.watch(nil)
	deletion := strings.NewReplacer("a-f-G", "t-x-d-d", "<detail>", `<detail><link uid="tent"/><__forcedelete/>`).Replace(bridgetest.EventText("d1", "tent gone", -time.Hour))
	for _, u := range []tidecast.Update{
		{Cursor: bridgetest.Place(2, 5), Body: []byte(bridgetest.EventText("bridge", "closed", time.Hour))},
		{Cursor: bridgetest.Place(2, 6), Body: []byte(bridgetest.EventText("raft", "expired", -time.Hour))},
		{Cursor: bridgetest.Place(2, 7), Body: []byte(deletion)},
		{Cursor: bridgetest.Place(2, 8), Recovered: true, Origin: bridgetest.Place(1, 9), Body: []byte(bridgetest.EventText("bridge", "open", time.Hour))},
		{Cursor: bridgetest.Place(2, 9), Recovered: true, Origin: bridgetest.Place(1, 10), Body: []byte(bridgetest.EventText("raft", "afloat", time.Hour))},
		{Cursor: bridgetest.Place(2, 10), Recovered: true, Body: []byte(bridgetest.EventText("tent", "pitched", time.Hour))},
		{Cursor: bridgetest.Place(2, 11), Recovered: true, Origin: bridgetest.Place(1, 11), Body: []byte(bridgetest.EventText("boat", "only word", time.Hour))},
	} {
		p.add(u, !u.Recovered)
	}
	if got := remarksOf(t, p.take(live)...); !slices.Equal(got, []string{"closed", "expired", "tent gone", "only word"}) {
		t.Errorf("a connected client got %q", got)
	}
	if got := remarksOf(t, p.take(p.watch(nil))...); !slices.Equal(got, []string{"closed", "greys raft", "tent gone", "only word"}) {
		t.Errorf("a new client got %q", got)
	}
}

// story adds events to a picture in order. Each is a uid, a type, and its detail.
type story struct {
	t *testing.T
	*screen
	seq uint64
}

func newStory(t *testing.T) story { return story{t: t, screen: bareScreen()} }

func bareScreen() *screen {
	return newScreen(newServed(&bridge.Bridge{Notice: func(string) {}}), picture.New())
}

func (s *screen) add(u tidecast.Update, isLive bool) {
	before := s.isLive
	s.isLive = func(now time.Time, other tidecast.Update, e cot.Event) bool {
		return isLive && other.Cursor == u.Cursor || before(now, other, e)
	}
	s.picture.Early(picture.Read(u))
	s.look(math.MaxUint64)
	s.keepUp()
}

// keepUp has each client read at once, so that it is sent every step.
func (s *screen) keepUp() {
	for w := range s.watchers {
		events := s.take(w)
		for _, event := range events {
			w.put(event)
		}
	}
}

func (s *screen) strand(shared uint64) {
	s.picture.Strand(bridgetest.Place(1, shared))
	s.refresh()
}

func (s *screen) withdrawAll() {
	s.picture.Withdraw(picture.Anybody)
	s.refresh()
}

func (s *screen) take(w *watcher) (events [][]byte) {
	for more := true; more; s.with(func() { more = len(w.notices)+len(w.queued) > 0 }) {
		events = append(events, s.takeUpTo(w, math.MaxInt)...)
	}
	return events
}

func (s *story) send(uid, kind, remarks, detail string, life time.Duration) {
	event, err := cot.Parse([]byte(strings.NewReplacer("a-f-G", kind, "<detail>", "<detail>"+detail).Replace(bridgetest.EventText(uid, remarks, life))))
	if err != nil {
		s.t.Fatal(err)
	}
	s.seq++
	s.add(tidecast.Update{Cursor: bridgetest.Place(1, s.seq), Body: event.XML}, true)
}

func (s *story) expect(w *watcher, want ...string) {
	s.t.Helper()
	if got := remarksOf(s.t, s.take(w)...); !slices.Equal(got, want) {
		s.t.Errorf("the client got %q, not %q", got, want)
	}
}

func TestAClientThatWasAwayGetsWhatItMissed(t *testing.T) {
	s := newStory(t)
	s.send("tent", "b-m-p", "pitched", "", time.Hour)
	s.send("d1", "t-x-d-d", "tent deleted", `<link uid="tent"/><__forcedelete/>`, -time.Hour)
	s.send("crew", "a-f-G", "crew here", "", time.Hour)
	s.send("d2", "t-x-d-d", "crew offline", `<link uid="crew"/>`, -time.Hour)
	s.send("d3", "t-x-d-d", "boat offline", `<link uid="boat"/>`, time.Hour)
	s.send("boat", "a-f-G", "boat back", "", time.Hour)
	s.send("sos-1", "b-a-o-tbl", "first alarm", `<emergency type="911 Alert"/>`, -time.Minute)
	s.send("sos-1", "b-a-o-can", "first cancelled", `<emergency cancel="true"/>`, -time.Minute)
	s.send("sos-2", "b-a-o-tbl", "second alarm", `<emergency type="911 Alert"/>`, -time.Minute)
	s.send("cordon", "u-d-f", "archived", `<archive/>`, -time.Hour)
	s.send("passer-by", "a-n-G", "expired", "", -time.Minute)
	s.expect(s.watch(nil), "first cancelled", "second alarm", "tent deleted", "crew here", "crew offline", "boat back", "archived")
}

func TestAnAddressedEventGoesOnlyToItsAddressees(t *testing.T) {
	s := newStory(t)
	seven, eight := s.watch(nil), s.watch(nil)
	s.name(eight, "uid-8", "Boat 8")
	s.send("meet", "b-m-p", "for all", "", time.Hour)
	s.send("meet", "b-m-p", "for seven", `<marti><dest callsign="Boat 7"/></marti>`, time.Hour)
	s.send("chat", "b-t-f", "for eight", `<marti><dest uid="uid-8"/></marti>`, time.Hour)
	s.expect(eight, "for all", "for eight")
	s.expect(seven, "for all")
	s.name(seven, "uid-7", "Boat 7")
	s.expect(seven, "for seven")
	s.expect(s.watch(nil), "for all")
}
