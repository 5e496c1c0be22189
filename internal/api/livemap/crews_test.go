package livemap

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
)

func reported(seq uint64, sender, subject, text string) update {
	u := update{Name: place{2: seq}.Name(), Seq: seq, Cursor: cursorAt(seq, 1), Sender: sender, Text: text, Sent: time.Unix(int64(seq), 0)}
	if subject != "" {
		u.Subject, u.Urgent = crew.Prefix+sender+"/"+subject, subject == "sos"
	}
	return u
}

func expectCrews(t *testing.T, a *atlas, when string, want ...string) {
	t.Helper()
	c := a.changes("", 0)
	var got []string
	for _, key := range slices.Sorted(maps.Keys(c.Features)) {
		if e := c.Features[key]; !e.Removed {
			_, place, _ := strings.Cut(string(e.Feature), "[")
			place, _, _ = strings.Cut(place, "]")
			got = append(got, fmt.Sprint(e.Report.Sender, " ", e.Report.Kind, " ", place, map[bool]string{true: "?"}[e.Unsure]))
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s the page gets %q, not %q", when, got, want)
	}
}

func TestCrewsAreWhereTheStateSaysAndACallDoesNotWaitForIt(t *testing.T) {
	a := newAtlas()
	value := func(u update) { a.watch(tidecast.Event{Kind: tidecast.Value, Update: u.native()}) }
	event := func(kind tidecast.EventKind, seq uint64) {
		a.watch(tidecast.Event{Kind: kind, Update: tidecast.Update{Cursor: tidecast.Cursor{Seq: seq}}})
	}
	call := reported(3, "Boat", "sos", string(crew.Report{Kind: crew.SOS}.Encode()))
	value(reported(1, "Boat", "position", "51,5"))
	a.apply(reported(2, "Boat", "position", "50,4"))
	event(tidecast.Exact, 2)
	expectCrews(t, a, "after an older position has come late,", "Boat position 5,51")
	a.apply(call)
	expectCrews(t, a, "after a call with no fix,", "Boat position 5,51", "Boat sos 5,51")
	expectPanel(t, a, `SOS from the crew "Boat":`)
	value(call)
	event(tidecast.Exact, 3)
	before := a.changes("", 0)
	value(reported(4, "Boat", "position", "52,6"))
	since := a.changes(before.Edition, before.Revision)
	if len(since.Features) != 2 {
		t.Errorf("a page that is open is told only of %v", since.Features)
	}
	a.watch(tidecast.Event{Kind: tidecast.Reset})
	expectCrews(t, a, "once it has drifted, and the state is reset,", "Boat position 6,52?", "Boat sos 6,52?")
	value(reported(1, "Boat", "position", "51,5"))
	event(tidecast.Exact, 2)
	expectCrews(t, a, "when a node with an old disk is exact again,", "Boat position 5,51", "Boat sos 5,51")
	a.apply(call)
	event(tidecast.Exact, 3)
	expectCrews(t, a, "after a call that the state finds outdated,", "Boat position 5,51")
	value(reported(5, "Boat", "position", "0,0"))
	expectCrews(t, a, "when it has lost its fix,", "Boat position 5,51")
}

func TestWhatCrewsSendIsQuotedWhateverItsForm(t *testing.T) {
	for text, want := range map[string]string{
		"Evacuate\nnow":                               `note: From the crew "Boat": "Evacuate now"`,
		"a\u200cb\u00a0\"c\"\u202e":                   "note: From the crew \"Boat\": \"a\u200cb\u00a0'c'\"",
		string(crew.Report{Kind: crew.Safe}.Encode()): `safe: The crew "Boat" has ended its SOS`,
		event("b7", "b-a-o-tbl", here, `<emergency type="911 Alert">Post</emergency>`): `sos: SOS from the crew "Boat": "911 Alert from Post."`,
		unit("shelter", "Closed", 5, 51):                                               `marker: From the crew "Boat": "Closed"`,
	} {
		if r := reportIn(reported(1, "Boat", "x", text)); fmt.Sprint(r.Kind, ": ", r.words()) != want {
			t.Errorf("%s gave %s: %s", text, r.Kind, r.words())
		}
	}
}

func TestATalkativeCrewCrowdsOutNeitherOthersNorThePost(t *testing.T) {
	t.Parallel()
	name := holding(t, "")
	f := open(t, name)
	f.atlas.mostDrawn = 2
	quiet := reported(1, "Quiet", "", "The levee is giving way")
	f.atlas.apply(quiet)
	for seq := range uint64(2 * mostReports) {
		f.atlas.apply(reported(seq+2, "Loud", "", unit(fmt.Sprintf("shelter%.d", seq), "Closed", 5, 51)))
	}
	f.atlas.apply(update{Seq: 9000, Cursor: cursorAt(9000, 1), Text: unit("shelter", "Open", 5, 51)})
	saved(t, f)
	f.close()
	a := open(t, name).atlas
	if a.now().Features[reportKey+reportIn(quiet).ID].Report == nil || a.reports > mostReports || a.drawnNow() != 1 || !a.now().OldReportsGone {
		t.Errorf("it has %d reports and %d features, or lacks the quiet crew's", a.reports, a.drawnNow())
	}
}

func FuzzReports(f *testing.F) {
	f.Add(unit("a", "A", 5, 51))
	f.Add(event("b7", "a-f-G", here, ""))
	f.Fuzz(func(t *testing.T, text string) {
		a := newAtlas()
		a.apply(reported(1, "Boat", "", text))
		a.apply(reported(2, "Boat", "sos", text))
		c := a.changes("", 0)
		if _, err := appendLine(nil, c); err != nil || a.drawnNow() > 0 || !strings.Contains(c.Alerts[0].Text, `crew "Boat"`) {
			t.Errorf("%v, with %d of the post's features and the alerts %v", err, a.drawnNow(), c.Alerts)
		}
	})
}

func TestThePostRemovesWhatACrewHasSentUntilItSendsAgain(t *testing.T) {
	a := newAtlas()
	mark := func(seq uint64) {
		a.watch(tidecast.Event{Kind: tidecast.Value, Update: reported(seq, "Boat", "cot/m1", event("m1", "a-u-G", `lat="51" lon="5"`, "")).native()})
	}
	mark(1)
	a.apply(reported(2, "Boat", "", unit("tree", "Tree", 6, 52)))
	for i, target := range []string{"crews/Boat/cot/m1", reportKey + "crews/Boat/tree"} {
		before, seq := a.changes("", 0), uint64(3+i)
		id := before.Features[target].Report.ID
		if id != []string{"crews/Boat/m1", "crews/Boat/tree"}[i] {
			t.Errorf("ATAK does not know %s as %q", target, id)
		}
		a.apply(update{Seq: seq, Cursor: cursorAt(seq, 1), Text: withGeometry(id, "null")})
		since := a.changes(before.Edition, before.Revision)
		if !since.Features[target].Removed {
			t.Errorf("a page that is open keeps %s", target)
		}
	}
	expectCrews(t, a, "after the post has removed both,")
	mark(5)
	expectCrews(t, a, "once one is sent again,", "Boat marker 5,51")
}

func TestACallThatAThiefAcceptedIsNeverWithdrawnAndShowsOnce(t *testing.T) {
	a, call := newAtlas(), reported(1, "Boat", "sos", string(crew.Report{Kind: crew.SOS}.Encode()))
	a.watch(tidecast.Event{Kind: tidecast.Value, Update: call.native()})
	call.Signed = true
	a.apply(call)
	a.rewind("0")
	a.withdraw(call.Cursor, 0)
	expectPanel(t, a, `SOS from the crew "Boat":unconfirmed`)
	call.Seq, call.Cursor = 2, cursorAt(2, 2)
	a.apply(call)
	expectPanel(t, a, `SOS from the crew "Boat":`)
}
