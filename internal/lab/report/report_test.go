package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

const hostile = `</title></script><img src=x onerror=alert(1)>`

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// saved writes the report of a run in which every listed link is held and nothing is accepted.
func saved(t *testing.T, site string) string {
	t.Helper()
	s := parse(t, fmt.Sprintf("name: %q\nduration: 90s\nload: [{at: 0s, pps: 300}]\n%s", hostile, site))
	recorder := record.NewRecorder(record.Meta{Driver: "cluster", Nodes: s.Nodes, Policy: hostile})
	for _, link := range s.Links {
		recorder.Hold(record.Hold{A: link.A, B: link.B, Up: true})
	}
	recorder.Fault(record.Fault{Kind: record.Failed, Note: hostile})
	for at := time.Duration(0); at <= s.Duration; at += time.Second {
		recorder.Beat(record.Beat{At: at, Final: at == s.Duration, Wasted: 1, DataFrames: 8})
	}
	result, err := check.Judge(s, recorder.Take())
	dir := t.TempDir()
	if err == nil {
		err = Save(dir, result)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func read(t *testing.T, dir, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestResultHasTheFixedKeys(t *testing.T) {
	var result map[string]any
	if err := json.Unmarshal([]byte(read(t, saved(t, "nodes: 48\nlayout: {kind: bridges}"), "result.json")), &result); err != nil {
		t.Fatal(err)
	}
	for _, path := range strings.Fields(`scenario nodes accepted churn frames_per_delivery wasted_data_share
		promises.durable promises.prefix promises.eventual promises.admission promises.rate promises.delay
		settled.from_s settled.cut_pps settled.bound_pps settled.worst_pps settled.share settled.p99_s settled.floor_s`) {
		within := result
		outer, key, nested := strings.Cut(path, ".")
		if nested {
			within, _ = result[outer].(map[string]any)
		} else {
			key = outer
		}
		if _, found := within[key]; !found {
			t.Errorf("result.json lacks %s", path)
		}
	}
}

func TestThePageStandsAloneAndKeepsTextAsText(t *testing.T) {
	page := read(t, saved(t, "nodes: 800\nlayout: {kind: spread}\nevents: [{at: 1s, do: churn, for: 80s, share: 0.05}]"), "report.html")
	if strings.Contains(page, "<img") || strings.Count(page, "&lt;img") != 4 {
		t.Error("a name or note is not shown as text")
	}
	if outside := regexp.MustCompile(`<[a-z]+ [^>]*(src|href)=|@import|url\(`).FindString(page); outside != "" {
		t.Errorf("the page refers to another file: %s", outside)
	}
	if len(page) > 300_000 {
		t.Errorf("the page has %d bytes", len(page))
	}
}

func TestABrowserDrawsThePage(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("no chromium on PATH")
	}
	dir := saved(t, "nodes: 4\nlinks: [[0,1,400],[0,2,400],[1,3,160],[2,3,40]]")
	args := []string{"--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=5000", "--dump-dom"}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	page, err := exec.CommandContext(t.Context(), browser, append(args, "file://"+filepath.Join(dir, "report.html"))...).Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"Smallest cut: 200 packets/s over 1–3 (160), 2–3 (40), with 1 node beyond", `class="u-legend`, `<li class="BROKEN"><b>rate`} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the drawn page lacks %q", want)
		}
	}
}

func TestAListedSiteIsDrawnUnfolded(t *testing.T) {
	s := parse(t, "duration: 1s\nnodes: 200\nlayout: {kind: levee}")
	places := draw(s)
	hops := func(a, b int) float64 {
		return math.Hypot(places[a][0]-places[b][0], places[a][1]-places[b][1]) / hopLength
	}
	for _, link := range s.Links {
		if length := hops(link.A, link.B); !(length > 0.3 && length < 2.5) {
			t.Errorf("%v is drawn %.1f hops long", link, length)
		}
	}
	if span := (places[199][0] - places[0][0]) / hopLength; span < 45 {
		t.Errorf("a strip of 50 is drawn %.0f long", span)
	}
}
