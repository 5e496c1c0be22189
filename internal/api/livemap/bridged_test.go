package livemap

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

const (
	here, nowhere = `lat="51.5" lon="-2.6"`, `lat="0.0" lon="0.0"`
	boat          = `<contact callsign="Boat 7"/>`
	boatLink      = `<link uid="b7" type="a-f-G" relation="none"/>`
)

func event(uid, kind, point, detail string) string {
	return fmt.Sprintf(`<event version="2.0" how="m-g" uid="%s" type="%s" time="2030-01-31T08:59:00Z" start="2030-01-31T08:59:00Z" stale="2030-01-31T09:00:00Z">`+
		`<point %s hae="0" ce="9" le="9"/><detail>%s</detail></event>`, uid, kind, point, detail)
}

func TestWhatTheBridgesPublishIsDrawn(t *testing.T) {
	const point = `"geometry":{"coordinates":[-2.6,51.5],"type":"Point"}`
	const corners = `<link point="51.5,-2.6"/><link point="51.6, -2.7,12"/><link point="junk"/><link point="51.7,-2.6"/>`
	const path = `[[-2.6,51.5],[-2.7,51.6],[-2.6,51.7]]`
	for update, want := range map[string]string{
		event("b7", "a-f-G", here, boat):                                   `"id":"b7","properties":{"name":"Boat 7","stale":"2030-01-31T09:00:00Z","type":"a-f-G"},` + point,
		event("d1", "t-x-d-d", nowhere, boatLink+"<__forcedelete/>"):       `"id":"b7","geometry":null`,
		event("r", "b-m-r", nowhere, corners):                              `{"coordinates":` + path + `,"type":"LineString"}`,
		event("r", "u-d-r", here, corners):                                 `{"coordinates":[` + path + `],"type":"Polygon"}`,
		event("r", "u-d-f", here, corners+`<link point="51.5,-2.6"/>`):     `"type":"Polygon"}`,
		event("b7-9-1-1", "b-a-o-can", here, `<emergency cancel="true"/>`): `"id":"b7-9-1-1","geometry":null`,
		`{"topic":"g/4","json":{"lat":51.5,"lon":-2.6}}`:                   `"id":"g/4","properties":{"lat":51.5,"lon":-2.6,"name":"g/4"},` + point,
		`{"topic":"g/4","json":{"type":"Feature","id":1,` + point + `}}`:   `"id":1,` + point,
	} {
		words := picture.Read(tidecast.Update{Body: []byte(update)}).Words
		if len(words) != 1 {
			t.Fatalf("%s has %d words", update, len(words))
		}
		got := string(featureOf(words[0]))
		if words[0].Kind == picture.Deletion || words[0].Kind == picture.Cancellation {
			got = fmt.Sprintf(`"id":%q,"geometry":null`, words[0].UID)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s drew %s", update, got)
		}
	}
}

func TestWhatHasNoPlaceIsNotDrawn(t *testing.T) {
	for _, update := range []string{
		event("GeoChat.b7.1", "b-t-f", here, `<__chat senderCallsign="Boat 7"/><remarks>Hello</remarks>`), event("1", "b-t-f-d", nowhere, ""),
		event("f", "b-f-t-r", here, ""), event("task", "t-s-v", here, ""), event("r", "b-m-r", here, ""), event("b7", "a-f-G", nowhere, boat),
		event("d", "t-x-d-d", nowhere, ""), `{"topic":"g/4","json":{"lat":0,"lon":0}}`, `{"type":"Feature","geometry":{"type":"Point","coordinates":[0,-0.0,5]}}`,
	} {
		if a := add(newAtlas(), update); a.drawnNow() != 0 {
			t.Errorf("%s drew %+v", update, a.now().Features)
		}
	}
}

func TestAnEndThatWasPassedLeavesTheAlarmAsItIs(t *testing.T) {
	for _, end := range [][]byte{cot.Cancellation("b7", time.Now()), cot.Deletion(time.Now(), cot.Event{UID: "b7", Type: "none"})} {
		a := add(newAtlas(), event("b7", "b-a-o-tbl", here, boat))
		before := a.board.version
		a.apply(update{Seq: 2, Cursor: cursorAt(2, 1), Urgent: true, Text: string(cot.Event{XML: end, Passed: true}.Stamped(time.Now()))})
		if a.board.version != before || !strings.Contains(shown(a, "b7"), "51.5") {
			t.Errorf("after %s the map has %q, and its panel %+v", end, shown(a, "b7"), a.board.alerts)
		}
	}
}

func TestACrewThatDropsOutStaysAtItsLastPlaceInAnyOrder(t *testing.T) {
	fix, lost, gone := event("b7", "a-f-G", here, boat), event("b7", "a-f-G", nowhere, boat), event("d", "t-x-d-d", nowhere, boatLink)
	for why, texts := range map[string][]string{disconnected: {lost, fix, lost, gone}, noFix: {gone, fix, lost}, "": {fix, lost, gone, fix}} {
		for seed := range uint64(30) {
			a := newAtlas()
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(texts)) {
				a.apply(update{Seq: uint64(i + 1), Cursor: cursorAt(uint64(i+1), 1), Text: texts[i]})
			}
			if e := a.now().Features["id b7"]; a.drawnNow() != 1 || !strings.Contains(shown(a, "b7"), "51.5") || (e.Doubt == nil) != (why == "") || why != "" && e.Doubt.Why != why {
				t.Fatalf("with %q wanted, it is %s, %+v", why, e.Feature, e.Doubt)
			}
		}
	}
}

func TestWhatAnEarlierReleaseDrewWronglyIsGoneFromItsFile(t *testing.T) {
	a := open(t, holding(t, `{"cursor":"3","seq":3,"format":2,"features":{"id b":{"feature":`+unit("b", "Boat", 5, 51)+`},`+
		`"id chat":{"feature":{"type":"Feature","id":"chat","geometry":{"coordinates":[0,0],"type":"Point"}}},`+
		`"id sos":{"feature":{"type":"Feature","id":"sos","properties":{"type":"b-a-o-can"},"geometry":{"coordinates":[5,51],"type":"Point"}}}}}`)).atlas
	if a.drawnNow() != 1 || a.now().Features["id b"].Removed {
		t.Errorf("the map is %+v", a.now())
	}
}

func TestAReadingThatWaitedInItsBridgeMovesNoBoatBack(t *testing.T) {
	report := func(seq uint64, published, arrived int) update {
		stamp := ""
		if arrived > 0 {
			stamp = fmt.Sprintf(`,"arrived":%q`, dawn.Add(time.Duration(arrived)*time.Second).Format(time.RFC3339))
		}
		return update{Seq: seq, Cursor: cursorAt(seq, 1), Time: dawn.Add(time.Duration(published) * time.Second),
			Text: fmt.Sprintf(`{"topic":"boat","text":"{\"lat\":51,\"lon\":5}"%s}`, stamp)}
	}
	for name, c := range map[string]struct {
		second update
		want   uint64
	}{"older": {report(2, 60, 10), 1}, "newer": {report(2, 60, 30), 2}, "unstamped": {report(2, 5, 0), 2}, "by a slow clock": {report(2, 5, 5), 2}} {
		for _, order := range [][]update{{report(1, 20, 0), c.second}, {c.second, report(1, 20, 0)}} {
			a := newAtlas()
			a.merge(order[0])
			if a.merge(order[1]); a.now().Features[geojson.KeyOf("boat")].Seq != c.want || a.now().Skipped > 0 {
				t.Errorf("with one that is %s, the map has %+v", name, a.now())
			}
		}
	}
}
