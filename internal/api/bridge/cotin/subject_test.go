package cotin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/base/cot"
)

func TestAnEventsSubjectIsItsUID(t *testing.T) {
	const minute = `time="2030-01-01T00:00:00Z" start="2030-01-01T00:00:00Z" stale="2030-01-01T00:01:00Z"`
	var told string
	b := &bridge.Bridge{LabelOf: labelOf, Notice: func(text string) { told += text }}
	for _, c := range []struct {
		kind, detail string
		want         tidecast.Label
	}{
		{"a-f-G", "", tidecast.Label{Subject: "cot/boat 7", Expires: time.Minute}},
		{"b-m-p", "<archive/>", tidecast.Label{Subject: "cot/boat 7"}},
		{"b-m-p", `<marti><dest callsign="Ann"/></marti>`, tidecast.Label{Subject: "cot/boat 7/to/Ann", Expires: time.Minute}},
		{"b-a-o-tbl", "", tidecast.Label{Subject: "cot/boat 7/alert", Expires: time.Minute + noticeLife}},
		{"b-a-g", "", tidecast.Label{Subject: "cot/boat 7/breach", Expires: time.Minute + noticeLife}},
		{"b-a-o-can", "", tidecast.Label{Subject: "cot/boat 7/alert", Expires: time.Minute + noticeLife}},
		{"t-x-d-d", `<link uid="buoy" relation="none" type="none"/><__forcedelete/>`, tidecast.Label{Subject: "cot/buoy", Expires: time.Minute + noticeLife}},
		{"b-m-p", "<remarks>" + strings.Repeat("x", tidecast.MaxValue) + "</remarks>", tidecast.Label{}},
	} {
		xml := fmt.Appendf(nil, `<event version="2.0" uid="boat 7" type=%q how="m-g" %s><point lat="1" lon="2" hae="0" ce="1" le="1"/><detail>%s</detail></event>`, c.kind, minute, c.detail)
		if got, err := b.Label(cot.Stamp(xml, time.Now())); got != c.want || err != nil {
			t.Errorf("%s %.40s has the label %+v, %v", c.kind, c.detail, got, err)
		}
	}
	if b.LastNotices(); !strings.Contains(told, "without its subject") {
		t.Errorf("the bridge said %q", told)
	}
}

func TestAnEventWithNoTimesHasTheSameLabelAtEachTry(t *testing.T) {
	for _, times := range []string{"", `stale="2040-01-01T00:00:00Z"`, `time="2020-01-01T00:00:00Z"`, `time="soon" stale="2030-01-01T00:00:00Z"`} {
		e, err := cot.Parse([]byte(`<event uid="a" type="a-f-G" ` + times + `><point lat="1" lon="2"/></event>`))
		if err != nil {
			continue
		}
		first := labelOf(e.XML)
		if time.Sleep(2 * time.Millisecond); labelOf(e.XML) != first || first.Subject == "" {
			t.Errorf("%s: %+v, and then %+v", times, first, labelOf(e.XML))
		}
	}
}

func TestAnEventThatIsTooLongForTheStateStillTellsItsUID(t *testing.T) {
	b, now := &bridge.Bridge{LabelOf: labelOf, Notice: func(string) {}}, time.Now()
	about := func(uid, filler string) uint64 {
		xml := fmt.Appendf(nil, `<event version="2.0" uid=%q type="b-m-p" time=%[2]q start=%[2]q stale=%[2]q><point lat="1" lon="2"/><detail>%s</detail></event>`,
			uid, now.UTC().Format(time.RFC3339), strings.Repeat(filler, tidecast.MaxValue))
		label, _ := b.Label(cot.Stamp(xml, now))
		if err := label.Check(len(xml)); err != nil {
			t.Fatal(err)
		}
		return label.About
	}
	if boat, again, raft := about("boat", "x"), about("boat", "y"), about("raft", "x"); boat != again || boat == raft {
		t.Errorf("the boat's events are about %x and %x, and the raft's about %x", boat, again, raft)
	}
}

// Only a label with a trailer lets the post know another bridge's copy.
func TestAnEventWithABadClockCanBeKnownAfterASplit(t *testing.T) {
	o, senders, wrong := newBarn(t).open().Outbox, new(intake), time.Now().Add(-time.Hour)
	for i, c := range []struct {
		sent    time.Time
		isKnown bool
	}{{wrong, false}, {wrong, false}, {wrong.Add(time.Second), true}, {wrong.Add(2 * time.Second), true}, {time.Now(), true}} {
		e := eventIn(t, []byte(worded("boat", "a-f-G", "", c.sent)))
		m := messageOf(o, heardEvent{Event: e, clockRuns: senders.noteTime(e)})
		if trailer := max(m.Trailer, labelOf(m.Update()).Trailer); trailer > 0 != c.isKnown {
			t.Errorf("event %d has a trailer of %d", i, trailer)
		}
	}
}
