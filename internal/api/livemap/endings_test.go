package livemap

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/base/crew"
)

func TestCancellingOneOrderOfATopicLeavesTheOthers(t *testing.T) {
	a := newAtlas()
	for seq, text := range []string{"Sandbags", "Evacuate"} {
		a.apply(labelled(t, uint64(seq+1), `"urgent":true,"subject":"mqtt/all"`, `{"topic":"all","text":"`+text+`"}`))
	}
	ctx := servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		a.apply(update{Seq: 3, Cursor: cursorAt(3, 1), Urgent: true, Subject: r.FormValue("subject"), Removed: r.FormValue("remove") != "", Text: string(body)})
		reply(w, struct{}{})
	}))
	if err := (dispatcher{follower{node: sourceAt("127.0.0.1:0"), atlas: a}}).cancel(ctx, removal{Key: "k", Target: a.ringing()[1].Key}); err != nil {
		t.Fatal(err)
	}
	if got := sounding(a); !slices.Equal(got, []string{"all: Evacuate"}) || a.earlier("")[0].Text != "CANCELLED: all: Sandbags" {
		t.Errorf("the panel has %q, and the last order is %q", got, a.earlier("")[0].Text)
	}
}

func TestACancellationSoundsThoughTheStateLacksItsSubject(t *testing.T) {
	a := newAtlas()
	a.apply(labelled(t, 1, `"urgent":true,"subject":"s"`, "Go"))
	a.apply(labelled(t, 2, `"urgent":true,"subject":"s","removed":true`, ""))
	if exactly(a); len(sounding(a)) != 1 || !a.ringing()[0].Removal {
		t.Errorf("the panel has %q", sounding(a))
	}
}

func TestAnOrderThatBothSidesOfASplitCancelSoundsAsCancelledOnce(t *testing.T) {
	const order, cancel = `"urgent":true,"subject":"s"`, `"urgent":true,"subject":"s","removed":true`
	a := newAtlas()
	for i, members := range []string{order, cancel, cancel + `,"recovered":true`, order, cancel + `,"recovered":true`} {
		u := labelled(t, uint64(i+1), members, "")
		u.Origin = cursorAt(u.Seq, 2)
		if a.apply(u); len(sounding(a)) == 0 != (i == 2) {
			t.Errorf("after update %d the panel has %q", u.Seq, sounding(a))
		}
		dismissAll(a)
	}
	a.apply(labelled(t, 7, cancel, ""))
	a.merge(labelled(t, 6, order, ""))
	a.picture.WithPlace(func(p *backfill.Place) { p.Orders.Cursor = "7" })
	if a.owed(); len(sounding(a)) != 1 {
		t.Error("the cancellation of an order that was read after it is silent")
	}
}

func TestACancellationThatComesBackSupersededStillAnswersForTheWinners(t *testing.T) {
	const cancel = `"urgent":true,"subject":"s","removed":true`
	a, lost := newAtlas(), labelled(t, 2, cancel, "")
	order := labelled(t, 1, `"urgent":true,"subject":"s"`, "Go")
	order.Time = lost.Time.Add(-time.Minute)
	for _, u := range []update{order, lost} {
		a.apply(u)
		dismissAll(a)
	}
	a.rewind(order.Cursor)
	a.apply(labelled(t, 3, cancel, ""))
	lost.Seq, lost.Cursor, lost.Origin, lost.Recovered, lost.Superseded = 4, cursorAt(4, 1), lost.Cursor, true, true
	a.apply(lost)
	a.picture.WithPlace(func(p *backfill.Place) { p.Orders.Cursor = "4" })
	a.owed()
	expectPanel(t, a)
}

func TestAThiefsOrderSoundsAsWithdrawnThoughItWasAcknowledged(t *testing.T) {
	a := addUrgent(newAtlas(), "Cross")
	dismissAll(a)
	a.rewind(cursorAt(0, 2))
	for _, cursor := range a.awaitingVerdict() {
		a.withdraw(cursor, 0)
	}
	expectPanel(t, a, "Cross:withdrawn")
	if dismissAll(a); len(a.board.receipts()) > 0 {
		t.Errorf("the button waits for %v", a.board.receipts())
	}
}

func TestNoCrewAndNoChatPushesAnOrderOrACallOutOfThePanel(t *testing.T) {
	a := addUrgent(newAtlas(), "Keep off")
	a.apply(reported(2, "Boat", "sos", string(crew.Report{Kind: crew.SOS}.Encode())))
	for n := range 2 * mostAlerts {
		a.apply(labelled(t, uint64(3+2*n), `"urgent":true,"sender":"Loud"`, fmt.Sprint(n)))
		addUrgent(a, event(fmt.Sprint(n/2), "b-t-f", nowhere, fmt.Sprintf(`<remarks>SOS</remarks><marti><dest callsign="%d"/><dest callsign="Command post"/></marti>`, n)))
	}
	if got := sounding(a); !slices.Contains(got, "Keep off") || !slices.Contains(got, `SOS from the crew "Boat"`) {
		t.Error("the order or the call is not in the panel")
	}
	seen := 0
	for ; len(sounding(a)) > 0; dismissAll(a) {
		seen += len(sounding(a))
	}
	if seen != 2+3*mostAlerts {
		t.Errorf("the crew was shown %d", seen)
	}
}

func TestAnOldOrdersAnswerCountsUntilThePostHasIt(t *testing.T) {
	a := addUrgent(newAtlas(), "First")
	dismissAll(a)
	for range 20 {
		addUrgent(a, "Next")
	}
	if a.board.receipts()[onNode] != 1 {
		t.Errorf("the button goes by %v", a.board.receipts())
	}
}

func TestAnOrderSoundsThoughThePostsClockHasLostTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, order := newAtlas(), labelled(t, 2, `"subject":"s","expires_s":60,"urgent":true`, "Go")
		a.apply(labelled(t, 1, "", "before the power cut"))
		time.Sleep(70 * time.Second)
		order.Time = order.Time.Add(time.Second)
		if a.apply(order); len(sounding(a)) != 1 {
			t.Error("it has expired as it came")
		}
	})
}

func TestARestartGivesAnOrderNoMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := open(t, holding(t, ""))
		f.atlas.apply(labelled(t, 1, `"subject":"s","expires_s":60,"urgent":true`, "Go"))
		saved(t, f)
		time.Sleep(50 * time.Second)
		saved(t, f)
		f.close()
		a := open(t, f.name).atlas
		if time.Sleep(10 * time.Second); len(sounding(a)) > 0 {
			t.Error("it still sounds")
		}
	})
}

func TestACrewsThingIsDrawnOnceWhateverItsSubjects(t *testing.T) {
	for _, subjects := range [][]string{{"", ""}, {"cot/m/to/post", "cot/m"}} {
		a := newAtlas()
		send := func(subject, text string) {
			u := reported(a.now().Seq+1, "Boat", subject, text)
			u.Urgent = true
			a.apply(u)
		}
		send(subjects[0], event("m", "a-u-G", `lat="51" lon="5"`, ""))
		send(subjects[1], event("m", "a-u-G", `lat="52" lon="5"`, ""))
		expectCrews(t, a, "after a move,", "Boat marker 5,52")
		send(subjects[1], event("d", "t-x-d-d", nowhere, `<link uid="m"/><__forcedelete/>`))
		send("", event("b-9-1-1", "b-a-o-tbl", nowhere, ""))
		send("position", "50,4")
		expectCrews(t, a, "after a deletion, and a call with no fix,", "Boat position 4,50", "Boat sos 4,50")
		send("", event("b-9-1-1", "b-a-o-can", nowhere, ""))
		expectCrews(t, a, "after its end,", "Boat position 4,50", "Boat safe ")
	}
}

func TestACallFollowsItsCrewThoughItsClockWasFast(t *testing.T) {
	a, call, fix := newAtlas(), reported(1, "Boat", "sos", string(crew.Report{Kind: crew.SOS, At: crew.Place{Lat: 51, Lon: 5}}.Encode())), reported(2, "Boat", "position", "52,6")
	call.Time, call.Sent = dawn, dawn.Add(time.Hour)
	fix.Time, fix.Sent, fix.Urgent = dawn.Add(movingGap), dawn.Add(movingGap), true
	a.apply(call)
	a.apply(fix)
	expectCrews(t, a, "once it has drifted,", "Boat position 6,52", "Boat sos 6,52")
}

func TestAReadingIsShownHoweverLooseOrItsOldValueIsDoubted(t *testing.T) {
	const old = `{"topic":"g","json":{"m":1,"lat":51,"lon":5}}`
	for payload, isRead := range map[string]bool{
		`{"m":4,"c":NaN,"lat":51,"lon":5}`: true, `{"m":4,"c":-inf,"s":"nan, ]","lat":"51","lon":5,}` + "\x00": true, `{"m":4,"lat":null,"lon":null}`: false, `{m:4}`: false, "": false,
	} {
		e := add(newAtlas(), old, fmt.Sprintf(`{"topic":"g","text":%s}`, strings.Replace(fmt.Sprintf("%q", payload), `\x00`, `\u0000`, 1))).now().Features["id g"]
		if strings.Contains(string(e.Feature), `"m":4`) != isRead || isRead != (e.Doubt == nil) {
			t.Errorf("after %s the map has %s, with the doubt %v", payload, e.Feature, e.Doubt)
		}
	}
	if got := sounding(addUrgent(newAtlas(), `{"topic":"all","text":""}`)); !slices.Equal(got, []string{"all: This topic has been cleared."}) {
		t.Errorf("an empty message is shown as %q", got)
	}
}

func TestEachOfATAKsShapesCoversItsGround(t *testing.T) {
	for detail, want := range map[string]string{
		`<shape><ellipse major="500" minor="500" angle="360"/><ellipse major="1111.95" minor="300" angle="360"/></shape>`: `[[[-2.6,51.51],`,
		`<shape><polyline closed="false"><vertex lat="51" lon="5"/><vertex lat="52" lon="6"/></polyline></shape>`:         `[[5,51],[6,52]],"type":"LineString"`,
		`<range value="1111.95"/><bearing value="180"/>`:                                                                  `[[-2.6,51.5],[-2.6,51.49]]`,
		`<link line="&lt;event>&lt;detail>&lt;link point='51,5'/>&lt;link point='52,6'/>&lt;/detail>&lt;/event>"/>`:       `[[[5,51],[6,52]]],"type":"MultiLineString"`,
	} {
		if got := shown(add(newAtlas(), event("z", "u-d-c-c", here, detail)), "z"); !strings.Contains(got, want) {
			t.Errorf("%s is drawn as %.400s", detail, got)
		}
	}
}

func FuzzWhatTheBridgesPublishCanBeSaved(f *testing.F) {
	f.Add(`{"lat":"51","lon":5,"c":NaN,}`)
	f.Add(`<shape><ellipse major="1e300" minor="-3" angle="9e99"/></shape>`)
	f.Fuzz(func(t *testing.T, text string) {
		a := add(newAtlas(), text, fmt.Sprintf("{\"topic\":\"g\",\"bytes\":1}\n%s", text), event("z", "u-d-c-c", here, text))
		if _, err := appendLine(nil, a.changes("", 0)); err != nil {
			t.Error(err)
		}
	})
}

func TestAnUnfinishedCopyOfABaseMapGoesAtTheStart(t *testing.T) {
	t.Parallel()
	name := holding(t, "")
	drafts := []string{name + ".pmtiles.new", filepath.Join(name+keptSuffix, "ab.new")}
	if err := errors.Join(os.Mkdir(name+keptSuffix, 0o700), os.WriteFile(drafts[0], nil, 0o600), os.WriteFile(drafts[1], nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	address, _ := start(t, newFakeNode(t).address, name, "127.0.0.1:0")
	call(t, http.MethodGet, address+"/orders", "", "")
	for _, draft := range drafts {
		if _, err := os.Stat(draft); err == nil {
			t.Errorf("%s is still there", draft)
		}
	}
}

func TestACallIsSavedOnceTheDiskTakesIt(t *testing.T) {
	t.Parallel()
	name := holding(t, "")
	obstacle := filepath.Join(name+sentSuffix, "full")
	if err := os.MkdirAll(obstacle, 0o700); err != nil {
		t.Fatal(err)
	}
	address, stop := start(t, newFakeNode(t).address, name, "127.0.0.1:0")
	call(t, http.MethodPost, address+"/send", "", `{"key":"a","kind":"sos"}`)
	if err := os.RemoveAll(filepath.Dir(obstacle)); err != nil {
		t.Fatal(err)
	}
	if stop(); len(open(t, name).messages) != 1 {
		t.Error("a restart forgets the call")
	}
}

func TestAnEmptiedNodeThatIsCutOffCostsNoBaseMap(t *testing.T) {
	b := newBaseMaps(sourceAt("127.0.0.1:0"), Config{State: holding(t, "")})
	if err := errors.Join(os.Mkdir(b.kept.folder, 0o700), os.WriteFile(b.kept.path("ab"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx := servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { reply(w, struct{}{}) }))
	if b.list(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/base", nil)); b.kept.held().Version != "ab" {
		t.Error("its copy is gone")
	}
}

// The second dispatcher's request waited for a takeover, and its map had yet to read the first cancellation.
func TestAnOrderThatTwoPostsInTurnCancelSoundsAsCancelledOnce(t *testing.T) {
	const order, cancel = `"urgent":true,"subject":"s"`, `"urgent":true,"subject":"s","removed":true`
	a, second := newAtlas(), labelled(t, 3, cancel, "")
	second.Cursor = cursorAt(3, 2)
	for _, u := range []update{labelled(t, 1, order, "Go"), labelled(t, 2, cancel, ""), second} {
		dismissAll(a)
		a.apply(u)
	}
	a.picture.WithPlace(func(p *backfill.Place) { p.Orders.Cursor = "3" })
	if owed := a.owed(); len(owed) != 3 || len(sounding(a)) > 0 {
		t.Errorf("it acknowledges %v, and the panel has %q", owed, sounding(a))
	}
}
