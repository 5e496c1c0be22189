package livemap

import (
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
)

func stampedReport(seq uint64, subject, text string, mayRepeat bool) tidecast.Update {
	u := reported(seq, "Boat", subject, text).native()
	u.Stamp, u.MayRepeat = tidecast.StampAt(u.Sent), mayRepeat
	return u
}

func TestReportsThatMayBeOldRetriesEndNoSOSAndSaySo(t *testing.T) {
	a := newAtlas()
	safe := stampedReport(2, "sos", string(crew.Report{Kind: crew.Safe}.Encode()), true)
	for _, u := range []tidecast.Update{stampedReport(1, "sos", string(crew.Report{Kind: crew.SOS}.Encode()), false), safe, stampedReport(3, "position", "51,5", true)} {
		follower{atlas: a}.Live(u)
		a.ringing()
	}
	expect := func(want ...string) {
		t.Helper()
		var got []string
		for _, one := range a.list(a.ringing()) {
			got = append(got, one.headline())
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("the panel has %q", got)
		}
	}
	expect(`It is NOT KNOWN whether the crew "Boat" has ended its SOS. It may be an old report, sent again`, `SOS from the crew "Boat"`)
	features := a.changes("", 0).Features
	if call, at := features["crews/Boat/sos"], features["crews/Boat/position"]; call.Report.Kind != crew.SOS || !at.Report.MayBeOlder || at.Doubt == nil {
		t.Errorf("the map has %+v and %+v", call, at)
	}

	settled := tidecast.Event{Kind: tidecast.Value, Update: safe} // the state no longer calls it unjudged
	a.picture.Take(settled, picture.ReadEvent(settled))
	expect(`The crew "Boat" has ended its SOS`)
}
