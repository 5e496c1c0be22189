package livemap

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/cot"
	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/longtest"
)

func contentsOf(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func replace(t *testing.T, name string, data []byte) {
	t.Helper()
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

// catchUp reads what a map lacks of a stream.
func catchUp(a *atlas, stream []update) {
	for _, u := range stream {
		if _, seq := a.position(); u.Seq > seq {
			a.apply(u)
		} else {
			a.fill(u)
		}
	}
}

func TestDamageToAnyFileCostsOnlyReadingAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	f, stream := open(t, holding(t, "")), []update(nil)
	for i, text := range []string{unit("shelter", "Shelter", 5.05, 51), "Go", unit("boat", "Boat", 5, 51), "Stay"} {
		stream = append(stream, update{Seq: uint64(i + 1), Cursor: cursorAt(uint64(i+1), 1), Text: text, Urgent: i%2 == 1})
		if f.atlas.apply(stream[i]); i%2 == 1 {
			saved(t, f)
		}
	}
	panel := fmt.Sprint(f.atlas.ringing())
	f.close()
	files := map[string][]byte{f.name: contentsOf(t, f.name), f.name + pictureSuffix: contentsOf(t, f.name+pictureSuffix), f.alerts.name: contentsOf(t, f.alerts.name)}
	for name, whole := range files {
		for at := 0; at < len(whole); at += 13 + len(whole)/200 {
			flipped, zeroed := bytes.Clone(whole), bytes.Clone(whole)
			flipped[at] ^= 1 << (at % 8)
			clear(zeroed[at:min(at+512, len(whole))])
			for _, damaged := range [][]byte{flipped, zeroed, whole[:at]} {
				for other, data := range files {
					replace(t, other, data)
				}
				replace(t, name, damaged)
				again := open(t, f.name)
				a := again.atlas
				if catchUp(a, stream); shown(a, "shelter") != stream[0].Text || a.drawnNow() != 2 || fmt.Sprint(a.ringing()) != panel {
					t.Fatalf("damage to %s at %d gave %+v and %+v", name, at, a.now(), a.ringing())
				}
				again.close()
			}
		}
	}
}

func TestAFlippedBitOrAZeroedFileIsNoticed(t *testing.T) {
	f := open(t, holding(t, ""))
	add(f.atlas, unit("shelter", "Shelter", 5.05, 51))
	saved(t, f)
	f.close()
	whole := contentsOf(t, f.name+pictureSuffix)
	for _, damaged := range [][]byte{bytes.ReplaceAll(whole, []byte("5.05"), []byte("4.05")), make([]byte, len(whole))} {
		replace(t, f.name+pictureSuffix, damaged)
		again := open(t, f.name)
		if read := again.atlas.now(); len(read.Features) > 0 || !read.Lacks(1) {
			t.Errorf("it was believed: %+v", read)
		}
		again.close()
	}
	old := withSum(fmt.Appendf(nil, `{"cursor":"1","seq":1,"features":{"id shelter":{"seq":1,"feature":%s}},"format":6`, unit("shelter", "Shelter", 5.05, 51)))
	for _, damaged := range [][]byte{bytes.Replace(old, []byte("5.05"), []byte("4.05"), 1), make([]byte, len(old))} {
		if name := holding(t, string(damaged)); open(t, name).atlas.now().Seq != 0 || !bytes.Equal(contentsOf(t, name+".damaged"), damaged) {
			t.Errorf("%q was believed, or not kept", damaged)
		}
	}
}

func TestADismissalIsSavedBeforeItIsAnswered(t *testing.T) {
	f := open(t, holding(t, ""))
	addUrgent(f.atlas, "Go")
	saved(t, f)
	addUrgent(f.atlas, "Stay")
	answer, body := httptest.NewRecorder(), fmt.Sprintf(`{%q:"Go"}`, f.atlas.ringing()[1].Key)
	routes(f.atlas, &health{}, func() { _ = f.saveAlerts() }).ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "http://localhost/dismiss", strings.NewReader(body)))
	if got := sounding(open(t, f.name).atlas); !slices.Equal(got, []string{"Stay"}) || answer.Header().Get("Cache-Control") != "no-store" {
		t.Errorf("after a kill the panel has %q; the answer was %v", got, answer.Header())
	}
}

func TestASecondProgramSavesNothingUntilTheFirstHasGone(t *testing.T) {
	first := open(t, holding(t, ""))
	add(first.atlas, point("a"))
	saved(t, first)
	second := openBeside(t, first.name)
	add(first.atlas, point("b"), point("c"))
	saved(t, first)
	catchUp(second.atlas, []update{{Seq: 1, Cursor: cursorAt(1, 1), Text: point("a")}, {Seq: 2, Cursor: cursorAt(2, 1), Text: point("b")}})
	_, err := second.save()
	if first = open(t, first.name); err == nil || first.atlas.drawnNow() != 3 {
		t.Errorf("the second saved: %v", err)
	}
	first.close()
	saved(t, second)
	second.close()
	if a := open(t, first.name).atlas; a.drawnNow() != 2 || a.now().Seq != 2 {
		t.Errorf("the map is %+v", a.now())
	}
}

// reopened opens a file of the third release, saves it in today's format, and opens that.
func reopened(t *testing.T, content string) *atlas {
	f := open(t, holding(t, content))
	saved(t, f)
	return open(t, f.name).atlas
}

func TestTheThirdReleasesFileOpensWhole(t *testing.T) {
	archive, err := zip.OpenReader("../../../test/formats/testdata/release3.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = archive.Close() }()
	data, err := fs.ReadFile(archive, "map.json")
	if err != nil {
		t.Fatal(err)
	}
	a := reopened(t, string(data))
	if !slices.Equal(sounding(a), []string{"order: leave sector 4"}) || a.drawnNow() != 1 || a.now().Seq != 306 || a.now().Skipped != 304 || len(a.gaps()) > 0 {
		t.Errorf("the map is %+v, with %q", a.now(), sounding(a))
	}
}

func TestWhatTheThirdReleaseDismissedStaysSo(t *testing.T) {
	words := alarmWords("rr", 1)
	a := reopened(t, fmt.Sprintf(`{"cursor":%q,"seq":3,"alerts":[{"key":"[1 31 3]","text":"Go","seq":3,"place":[1,31,3],"dismissed":true,"seen":[1,31,3]},`+
		`{"key":"alarm sos","text":%q,"seq":1,"place":[1,31,1],"time":"2030-01-31T06:05:00Z","dismissed":true,"seen":[1,31,1]}],"alerts_dropped":2,"features":{},"format":2}`+"\n",
		cursorAt(3, 1), sosRaised))
	a.merge(words[1])
	if a.merge(update{Seq: 3, Cursor: cursorAt(3, 1), Text: "Go", Urgent: true}); sounding(a) != nil || a.board.dropped != 2 {
		t.Errorf("the panel has %q, and %d were dropped", sounding(a), a.board.dropped)
	}
}

func TestAPointAt00AmongThePropertiesTakesNothingOff(t *testing.T) {
	call := `{"type":"Feature","id":"call","properties":{"caller":{"coordinates":[0,0],"type":"Point"}},"geometry":{"type":"Point","coordinates":[5,51]}}`
	if a := reopened(t, `{"cursor":"1","seq":1,"features":{"id call":{"seq":1,"removed":true,"feature":`+call+`}},"format":2}`); a.drawnNow() != 1 {
		t.Errorf("the map is %+v", a.now())
	}
}

func TestAFileThatIsTooLargeIsSetAside(t *testing.T) {
	f := open(t, holding(t, ""))
	addUrgent(f.atlas, "Go")
	saved(t, f)
	f.close()
	if err := os.Truncate(f.name, largestFile+1); err != nil {
		t.Fatal(err)
	}
	if got := sounding(open(t, f.name).atlas); len(got) != 1 {
		t.Errorf("the panel has %q", got)
	}
}

func TestAnAlarmIsDrawnAgainOnceThePictureHasBeenLost(t *testing.T) {
	f, stream, now := open(t, holding(t, "")), []update(nil), time.Now()
	for i, text := range []string{event("T1", "a-f-G", here, ""), event("T1", "b-a-o-tbl", `lat="51" lon="5"`, `<emergency type="911 Alert"/>`)} {
		at := now.Add(time.Duration(i) * time.Second)
		u := update{Seq: uint64(i + 1), Cursor: cursorAt(uint64(i+1), 1), Text: string(cot.Stamp([]byte(text), at)), Urgent: i == 1, Time: at, Stamp: packet.StampAt(at)}
		u.Subject, u.Expires = []string{"cot/T1", "cot/T1/alert"}[i], 3600
		stream = append(stream, u)
	}
	catchUp(f.atlas, stream)
	want := shown(f.atlas, "T1")
	for range 2 { // the second time, the saved alert is one that was made from its own import
		saved(t, f)
		f.close()
		replace(t, f.name+pictureSuffix, nil)
		f = open(t, f.name)
	}
	if catchUp(f.atlas, stream); shown(f.atlas, "T1") != want {
		t.Errorf("it draws %s, and not %s", shown(f.atlas, "T1"), want)
	}
}
