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
	deletion := strings.NewReplacer("a-f-G", "t-x-d-d", "<detail>", `<detail><link uid="tent"/>`).Replace(eventText("d1", "tent gone", -time.Hour))
	for _, u := range []tidecast.Update{
		{Cursor: place(2, 5), Body: []byte(eventText("bridge", "closed", time.Hour))},
		{Cursor: place(2, 6), Body: []byte(eventText("raft", "expired", -time.Hour))},
		{Cursor: place(2, 7), Body: []byte(deletion)},
		{Cursor: place(2, 8), Recovered: true, Origin: place(1, 9), Body: []byte(eventText("bridge", "open", time.Hour))},
		{Cursor: place(2, 9), Recovered: true, Origin: place(1, 10), Body: []byte(eventText("raft", "afloat", time.Hour))},
		{Cursor: place(2, 10), Recovered: true, Body: []byte(eventText("tent", "pitched", time.Hour))},
		{Cursor: place(2, 11), Recovered: true, Origin: place(1, 11), Body: []byte(eventText("boat", "only word", time.Hour))},
	} {
		event, _ := eventIn(u)
		p.add(event, u.Place(), true)
	}
	if got := remarksOf(t, p.take(live)...); !slices.Equal(got, []string{"closed", "expired", "tent gone", "only word"}) {
		t.Errorf("a connected client got %q", got)
	}
	if got := remarksOf(t, p.take(p.watch(nil))...); !slices.Equal(got, []string{"only word", "closed"}) {
		t.Errorf("a new client got %q", got)
	}
}

func TestAFullPictureSaysSoAndLetsNothingOutdatedBackIn(t *testing.T) {
	forgotten, later := 0, time.Now().Add(time.Hour)
	p := newPicture(func() { forgotten++ })
	for n := range maxUIDs + 1 {
		p.add(cot.Event{UID: fmt.Sprint(n), Stale: later, XML: []byte("x")}, place(1, uint64(10+n)), true)
	}
	p.add(cot.Event{UID: "0", Stale: later, XML: []byte("outdated")}, place(1, 1), false)
	if _, back := p.entries["0"]; back || len(p.entries) != maxUIDs*3/4 || p.bytes != len(p.entries) || forgotten != maxUIDs/4+1 {
		t.Errorf("%d entries of %d bytes, %d forgotten, and the outdated one is back: %v", len(p.entries), p.bytes, forgotten, back)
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
