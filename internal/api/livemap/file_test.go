package livemap

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/api/geojson"
	"tidecast/internal/testkit/longtest"
)

func open(t testing.TB, name string) *stateFile {
	t.Helper()
	f, err := openState(name)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.close)
	return f
}

// saved saves, and returns the bytes that were written and the wait until the next save.
func saved(t testing.TB, f *stateFile) (int64, time.Duration) {
	t.Helper()
	before, _ := os.Stat(f.name)
	wait, err := f.save()
	after, statErr := os.Stat(f.name)
	if err != nil || statErr != nil {
		t.Fatal(err, statErr)
	}
	if before != nil && os.SameFile(before, after) {
		return after.Size() - before.Size(), wait
	}
	return after.Size(), wait
}

func holding(t *testing.T, content string) string {
	name := filepath.Join(t.TempDir(), "map.json")
	if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}

func roads(a *atlas) {
	for i := range 5 {
		add(a, withGeometry(fmt.Sprint("road ", i), `{"type":"LineString","coordinates":[`+strings.Repeat("[5.00001,51.00001],", 52_000)+`[5,51]]}`))
	}
}

func TestOneMovingBoatWritesOnlyItself(t *testing.T) {
	f := open(t, holding(t, ""))
	roads(f.atlas)
	saved(t, f)
	add(f.atlas, unit("boat", "Boat", 5, 51))
	bytes, wait := saved(t, f)
	if t.Logf("%d bytes in %v", bytes, wait); bytes > 500 || wait != saveGap {
		t.Error("that is more than the boat")
	}
}

func TestAFullStreamWritesUnder100KBASecondAndTheFileStaysSmall(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	f, padding := open(t, holding(t, "")), strings.Repeat("x", 900)
	roads(f.atlas)
	var written int64
	var elapsed time.Duration
	for round := range 20 {
		for i := range 800 {
			add(f.atlas, unit(fmt.Sprint(i), padding, float64(round), 51))
		}
		bytes, wait := saved(t, f)
		if written, elapsed = written+bytes, elapsed+wait; float64(written) > 100_000*elapsed.Seconds() || f.bytes > 15e6 {
			t.Fatalf("%d bytes were written in %v, and the file has %d", written, elapsed, f.bytes)
		}
	}
	if again := open(t, f.name).atlas; shown(again, "799") != shown(f.atlas, "799") || again.bytes != f.atlas.bytes {
		t.Error("the file does not hold the map")
	}
}

// Skipped counts every time that an update is applied, so it would show a repeat.
func TestACrashAtAnyByteOfASaveLeavesTheMapOfSomeCursor(t *testing.T) {
	t.Parallel()
	f := open(t, holding(t, ""))
	add(f.atlas, "one", point("a"))
	first, _ := saved(t, f)
	add(f.atlas, "two", point("b"))
	saved(t, f)
	whole, err := os.ReadFile(f.name)
	if err != nil {
		t.Fatal(err)
	}
	for end := int(first); end <= len(whole); end += 7 {
		cut := open(t, holding(t, string(whole[:end])))
		if _, seq := cut.atlas.position(); seq == 2 {
			add(cut.atlas, "two", point("b"))
		}
		add(cut.atlas, point("c"))
		saved(t, cut)
		if got := open(t, cut.name).atlas.state; got.Seq != 5 || got.Skipped != 2 || len(got.Features) != 3 {
			t.Fatalf("cut at byte %d, the map became %+v", end, got)
		}
	}
}

func TestNothingPublishedStopsARestart(t *testing.T) {
	f := open(t, holding(t, ""))
	for _, depth := range []int{geojson.Deepest - 2, geojson.Deepest - 1, 9990, 9996, 9997, 9998, 9999, 100_000} {
		add(f.atlas, `{"type":"Feature","geometry":{"type":"Point","coordinates":[5,51]},"properties":{"\"[":`+strings.Repeat("[", depth)+strings.Repeat("]", depth)+`}}`)
	}
	add(f.atlas, "{\"type\":\"Feature\",\n\"id\":\"\\ud800\\u0000\",\"properties\":{\"n\":\n1e999},\"geometry\":{\"type\":\"Point\",\"coordinates\":[5,51]}}")
	saved(t, f)
	if got := open(t, f.name).atlas; got.state.Seq != 9 || got.drawn != 2 || got.state.Skipped != 7 {
		t.Errorf("the map has update %d and %d features", got.state.Seq, got.drawn)
	}
}

func TestTheFirstReleasesFileOpens(t *testing.T) {
	opening := `{"cursor":"` + cursorAt(9, 2) + `","seq":9,"skipped":3,"features":{`
	f := open(t, holding(t, opening+`"id bridge":{"seq":8,"feature":`+unit("bridge", "CLOSED", 5, 51)+`},"update 7.0":{"seq":7,"feature":`+point("a")+
		`},"id call":{"seq":9,"feature":{"type":"Feature","id":"call","geometry":null,"properties":null}}}}`+"\n"))
	f.atlas.apply(update{Seq: 10, Cursor: cursorAt(10, 2), Text: unit("bridge", "OPEN", 5, 51), Recovered: true, Origin: cursorAt(50, 1)})
	saved(t, f)
	if a := open(t, f.name).atlas; !strings.Contains(shown(a, "bridge"), "CLOSED") || a.drawn != 2 || a.state.Skipped != 3 || a.state.Seq != 10 {
		t.Errorf("the map is %+v", a.state)
	}
	// That release could save a file that it could not read.
	if open(t, holding(t, opening+`"a":{"feature":`+strings.Repeat("[", 10_001))).atlas.state.Seq != 0 {
		t.Error("a file that cannot be read was believed")
	}
}

func TestTheFourthReleasesNumberedIDsBecomeText(t *testing.T) {
	saved := func(key string, seq int, feature string) string {
		return fmt.Sprintf(`%q:{"seq":%d,"place":[1,31,%[2]d],"removed":%t,"feature":%s}`, key, seq, strings.Contains(feature, "null"), feature)
	}
	features := []string{
		saved("7", 1, unit("7", "removed", 5, 51)), saved("id 7", 2, withGeometry("7", "null")),
		saved("id 8", 3, unit("8", "then", 5, 51)), saved("8", 4, unit("8", "now", 5, 51)), saved("update 5.0", 5, point("kept")),
	}
	a := reopened(t, string(withSum(fmt.Appendf(nil, `{"cursor":%q,"seq":5,"features":{%s},"format":3`, cursorAt(5, 1), strings.Join(features, ",")))))
	if !strings.Contains(shown(a, "8"), "now") || a.drawn != 2 || a.state.Features["update 5.0"].Seq != 5 {
		t.Errorf("the map is %+v", a.state)
	}
}
