package livemap

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
)

// The files are what the fifth release's map saved, and the stream that it had read.
func TestTheFifthReleasesFilesOpenWhole(t *testing.T) {
	name := holding(t, string(contentsOf(t, "testdata/map5.json")))
	replace(t, name+alertsSuffix, contentsOf(t, "testdata/map5.json.alerts"))
	f := open(t, name)
	check := func(when string) {
		saved(t, f)
		f.close()
		f = open(t, name)
		var panel []string
		for _, one := range f.atlas.list(f.atlas.ringing()) {
			panel = append(panel, one.headline())
		}
		if a := f.atlas; !slices.Equal(panel, []string{"CANCELLED: Wrong", "Stands"}) || a.drawnNow() != 1 || a.reports != 1 || len(a.earlier("")) != 6 {
			t.Errorf("%s the panel has %q, of %d alerts, with %d features and %d notes", when, panel, len(a.earlier("")), a.drawnNow(), a.reports)
		}
	}
	check("at first")
	for _, u := range updatesIn(t, "testdata/map5.sse") {
		if u.Sender != "" && u.Subject != "" { // whose name is not that of its place
			u.Name[0] = byte(u.Seq)
		}
		f.atlas.merge(u)
	}
	check("once it has read the stream again,")
}

// gist is what a person sees on a page.
func gist(t *testing.T, release string, page []byte) (lines []string) {
	var shown struct {
		Features map[string]struct {
			entry
			Doubt *doubt
		}
		Alerts []alert
	}
	if err := json.Unmarshal(page, &shown); err != nil {
		t.Fatal(err)
	}
	for key, e := range shown.Features {
		if isCrewsSubject(key) && release != "release6" { // which only that one has saved
			continue
		}
		var f struct{ Geometry, Properties map[string]any }
		if _ = json.Unmarshal(e.Feature, &f); e.Report != nil && !e.Removed {
			lines = append(lines, fmt.Sprint(e.Report.Sender, e.Report.Kind, e.Report.Text, e.Report.Photo, f.Geometry))
		} else if !e.Removed {
			lines = append(lines, fmt.Sprint(f.Geometry, f.Properties, e.Doubt))
		}
	}
	for _, one := range shown.Alerts {
		lines = append(lines, "rings "+one.Text)
	}
	return slices.Sorted(slices.Values(lines))
}

// Each folder has what that release's map saved after one stream, and what it then gave its page.
func TestEachReleasesMapShowsWhatItDidWithNoNodeAndGoesOn(t *testing.T) {
	for _, release := range []string{"release4", "release5", "release6"} {
		folder := filepath.Join("testdata", release)
		name := holding(t, string(contentsOf(t, folder+"/map.json")))
		replace(t, name+alertsSuffix, contentsOf(t, folder+"/map.json.alerts"))
		expect := func(when string) {
			t.Helper()
			page, _ := json.Marshal(open(t, name).atlas.now())
			if got, want := gist(t, release, page), gist(t, release, contentsOf(t, folder+"/page.json")); !slices.Equal(got, want) {
				t.Errorf("%s, the map of %s shows\n%s\nand not\n%s", when, release, strings.Join(got, "\n"), strings.Join(want, "\n"))
			}
		}
		expect("at first")
		saved(t, open(t, name))
		expect("once it is saved")
		if release != "release6" { // the others drew less of the stream
			continue
		}
		f := open(t, name)
		for _, u := range updatesIn(t, "testdata/releases.sse") {
			f.atlas.merge(u)
		}
		saved(t, f)
		expect("once it has read the stream again")
	}
}

func TestAnSOSThatStandsThroughAnUpgradeIsSeenAndALaterPressIsNot(t *testing.T) {
	name := holding(t, string(contentsOf(t, "testdata/release6/map.json")))
	replace(t, name+alertsSuffix, contentsOf(t, "testdata/release6/map.json.alerts"))
	a := open(t, name).atlas
	a.name = "tablet-1"
	stream := updatesIn(t, "testdata/releases.sse")
	sos := stream[slices.IndexFunc(stream, func(u update) bool { return u.Subject == "crews/tablet-1/sos" })]
	a.merge(labelled(t, 100, fmt.Sprintf(`"urgent":true,"subject":%q`, picture.AnswerTo(sos.Name)), picture.SeenWords))
	press := func(at time.Time) message {
		return message{Kind: crew.SOS, Text: "Sinking", Time: at, Parts: []part{{progress: progress{Fate: tidecast.ReportAccepted}}}}
	}
	presses := []message{press(sos.Sent.Add(-time.Hour)), press(sos.Sent.Add(-time.Second)), press(sos.Sent.Add(time.Minute))}
	call, _ := a.ownCall()
	if call = call.among(presses); len(call.Answers) != 1 || call.Made != presses[1].Time.UnixMilli() {
		t.Errorf("the page is given %+v", call)
	}
}

func TestWhatAnEarlierReleaseHadInItsPanelHasRung(t *testing.T) {
	for _, release := range []string{"release4", "release5", "release6"} {
		name := holding(t, string(contentsOf(t, filepath.Join("testdata", release, "map.json"))))
		replace(t, name+alertsSuffix, contentsOf(t, filepath.Join("testdata", release, "map.json.alerts")))
		panel := open(t, name).atlas.now().Alerts
		if len(panel) == 0 || slices.ContainsFunc(panel, func(a alert) bool { return !a.HasRung || !a.Leave.sounds() }) {
			t.Errorf("after %s it would wait to sound one of these, or would not sound its end: %+v", release, panel)
		}
	}
}

func TestAnAlertThatAnEarlierReleaseSavedIsOneAlertAndEnds(t *testing.T) {
	for _, c := range []struct {
		format    int
		key, kind string
	}{{5, "id T", "b-a-o-tbl"}, {5, "id T", "b-a-g"}, {6, "alarm T", "b-a-g"}} {
		raised := update{Seq: 1, Cursor: cursorAt(1, 1), Urgent: true, Text: event("T", c.kind, here, "<emergency/>")}
		word := picture.Read(raised.native()).Words[0]
		old, _ := appendLine(nil, map[string]any{"cursor": raised.Cursor, "seq": 1, "format": c.format, "features": map[string]entry{c.key: {mark: markOf(word), Feature: featureOf(word)}}})
		alerts, _ := appendLine(nil, alertRecord{Alert: &alert{Key: "alarm T", Text: wordsOf(word), mark: markOf(word), Alarm: new(alarm)}})
		name := holding(t, string(old))
		replace(t, name+alertsSuffix, alerts)
		a := open(t, name).atlas
		if a.merge(raised); a.drawnNow() != 1 || len(sounding(a)) != 1 {
			t.Errorf("%+v gives %s", c, seen(a))
		}
		if add(a, event("T", "b-a-o-can", here, "")); a.drawnNow() != 0 || len(sounding(a)) != 1 {
			t.Errorf("%+v and its cancellation give %s", c, seen(a))
		}
	}
}

func TestACallThatTheFifthReleaseRemovedStaysRemoved(t *testing.T) {
	typed := reported(1, "Boat", "", "SOS: taking water")
	typed.Urgent, typed.Name = true, tidecast.Name{} // that release named no update
	removal := withGeometry(cot.Crew("Boat").Own(cot.MadeUp(picture.FormerID(typed.native())+"-0")), "null")
	a := newAtlas()
	if a.apply(typed); len(sounding(a)) != 1 {
		t.Fatal("it does not ring")
	}
	if add(a, removal); len(sounding(a)) > 0 || len(a.now().Features) > 0 || !distress.Concerns(packet.Label{}, []byte(removal)) {
		t.Errorf("the map has %s, or the post's list would not read the removal", seen(a))
	}
}
