package bridge

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
)

func eventText(uid, remarks string, life time.Duration) string {
	return fmt.Sprintf(`<event uid="%s" type="a-f-G" stale="%s"><point lat="1" lon="2"/><detail><remarks>%s</remarks></detail></event>`,
		uid, time.Now().Add(life).Format(time.RFC3339), remarks)
}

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
		}
		all = append(all, event.Remarks)
	}
	return all
}

func place(term uint32, seq uint64) (c tidecast.Cursor) {
	c.Term.Count, c.Seq = term, seq
	return c
}

func TestAnEarlierEventNeverReplacesALater(t *testing.T) {
	p := newPicture(nil)
	live := p.watch(nil)
	deletion := strings.NewReplacer("a-f-G", "t-x-d-d", "<detail>", `<detail><link uid="tent"/><__forcedelete/>`).Replace(eventText("d1", "tent gone", -time.Hour))
	for _, u := range []tidecast.Update{
		{Cursor: place(2, 5), Body: []byte(eventText("bridge", "closed", time.Hour))},
		{Cursor: place(2, 6), Body: []byte(eventText("raft", "expired", -time.Hour))},
		{Cursor: place(2, 7), Body: []byte(deletion)},
		{Cursor: place(2, 8), Recovered: true, Origin: place(1, 9), Body: []byte(eventText("bridge", "open", time.Hour))},
		{Cursor: place(2, 9), Recovered: true, Origin: place(1, 10), Body: []byte(eventText("raft", "afloat", time.Hour))},
		{Cursor: place(2, 10), Recovered: true, Body: []byte(eventText("tent", "pitched", time.Hour))},
		{Cursor: place(2, 11), Recovered: true, Origin: place(1, 11), Body: []byte(eventText("boat", "only word", time.Hour))},
	} {
		p.add(wordIn(u), !u.Recovered)
	}
	if got := remarksOf(t, p.take(live)...); !slices.Equal(got, []string{"closed", "expired", "tent gone", "greys raft", "only word"}) {
		t.Errorf("a connected client got %q", got)
	}
	if got := remarksOf(t, p.take(p.watch(nil))...); !slices.Equal(got, []string{"only word", "closed", "greys raft", "tent gone"}) {
		t.Errorf("a new client got %q", got)
	}
}

// story adds events to a picture in order. Each is a uid, a type, and its detail.
type story struct {
	t *testing.T
	*picture
	seq uint64
}

func (s *story) send(uid, kind, remarks, detail string, life time.Duration) {
	event, err := cot.Parse([]byte(strings.NewReplacer("a-f-G", kind, "<detail>", "<detail>"+detail).Replace(eventText(uid, remarks, life))))
	if err != nil {
		s.t.Fatal(err)
	}
	s.seq++
	s.add(wordIn(tidecast.Update{Cursor: place(1, s.seq), Body: event.XML}), true)
}

func (s *story) expect(w *watcher, want ...string) {
	s.t.Helper()
	if got := remarksOf(s.t, s.take(w)...); !slices.Equal(got, want) {
		s.t.Errorf("the client got %q, not %q", got, want)
	}
}

func TestAClientThatWasAwayGetsWhatItMissed(t *testing.T) {
	s := story{t: t, picture: newPicture(nil)}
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
	s.expect(s.watch(nil), "tent deleted", "crew here", "crew offline", "boat back", "first cancelled", "second alarm", "archived")
}

func TestAnAddressedEventGoesOnlyToItsAddressees(t *testing.T) {
	s := story{t: t, picture: newPicture(nil)}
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

func TestFiltersAreCoveredByOthersThatDoNotOverlap(t *testing.T) {
	for given, want := range map[string]string{
		"a/1 a/2 a": "a/1 a/2 a", "a/1 a/2 a/# a": "a/#", "a/+/x a/b/+": "a/+/+", "# $SYS/#": "# $SYS/#", "a/1 b/2 +/1 c/2": "b/2 +/1 c/2", "a/1 +/2 b/+": "+/+",
	} {
		if got := strings.Join(withoutOverlap(strings.Fields(given)), " "); got != want {
			t.Errorf("%s became %s", given, got)
		}
	}
	if !matchesAny([]string{"$share/crew/a/+"}, "a/1") || matchesAny([]string{"a/+", "+/b/#"}, "a/1/2") {
		t.Error("a topic was matched wrongly")
	}
}

func TestAFullPictureSaysSoAndLetsNothingOutdatedBackIn(t *testing.T) {
	forgotten, later := 0, time.Now().Add(time.Hour)
	p := newPicture(func() { forgotten++ })
	for n := range maxUIDs + 1 {
		p.add(&word{Event: cot.Event{UID: fmt.Sprint(n), Stale: later, XML: []byte("x")}, rank: rank{place: place(1, uint64(10+n))}}, true)
	}
	p.add(&word{Event: cot.Event{UID: "0", Stale: later, XML: []byte("outdated")}, rank: rank{place: place(1, 1)}}, false)
	if _, back := p.things["0"]; back || len(p.things) != maxUIDs*3/4 || p.bytes != len(p.things) || forgotten != maxUIDs/4+1 {
		t.Errorf("%d entries of %d bytes, %d forgotten, and the outdated one is back: %v", len(p.things), p.bytes, forgotten, back)
	}
}

func TestAnEnvelopeKeepsItsPayloadWhole(t *testing.T) {
	for payload, want := range map[string]string{
		`{"a": 1.50}`:       `"json":{"a": 1.50}`,
		`{"a":1},"topic":1`: `"text":"{\"a\":1},\"topic\":1"`,
		"3.2 <m>":           `"text":"3.2 <m>"`,
		"":                  `"text":""`,
		"\xff":              `"base64":"/w=="`,
	} {
		if got := envelope(`a/"b"`, []byte(payload)); string(got) != `{"topic":"a/\"b\"",`+want+"}" || !json.Valid(got) {
			t.Errorf("%q became %s", payload, got)
		}
	}
}

func TestAMistypedBrokerOrTopicIsRefusedAtOnce(t *testing.T) {
	for want, m := range map[string]MQTT{
		"give 1 to":     {Broker: "127.0.0.1"},
		"a last #":      {Broker: "127.0.0.1", Topics: []string{"gauges#"}},
		"must be host[": {Broker: "ws://127.0.0.1", Topics: []string{"#"}},
	} {
		if err := new(Bridge).FromMQTT(t.Context(), m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", m, err)
		}
	}
}
