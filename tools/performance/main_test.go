package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast/internal/lab/checkout"
)

func TestMain(m *testing.M) {
	if os.Getenv(workerVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

const testPage = `Mine.
<!-- begin scenarios -->
old
<!-- end scenarios -->
Also mine.
<!-- begin peers -->
<!-- end peers -->
<!-- begin returns -->
untouched
<!-- end returns -->
`

// regenerated runs the command in a folder that has testPage and the given files, and returns the page.
func regenerated(t *testing.T, files map[string]string, args ...string) (string, error) {
	t.Chdir(t.TempDir())
	files["docs/performance.md"] = testPage
	for name, text := range files {
		if err := writeFile(name, []byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	c := command()
	c.SetArgs(args)
	c.SetErr(io.Discard)
	failure := c.ExecuteContext(t.Context())
	text, err := os.ReadFile("docs/performance.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(text), failure
}

func wantAll(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("no %q in:\n%s", part, text)
		}
	}
}

func TestOnlyTheChosenRegionIsRewritten(t *testing.T) {
	text, err := regenerated(t, map[string]string{
		"sites/a.yaml":   "{name: a|b, duration: 81s, nodes: 3, links: [[0, 1, 100], [0, 2, 100], [1, 2, 100]], load: [{at: 0s, pps: 10}]}",
		"sites/big.yaml": "{name: big, duration: 81s, nodes: 900, layout: {kind: line}}",
	}, "--sections=scenarios", "--cache=runs", "sites")
	if err != nil {
		t.Fatal(err)
	}
	wantAll(t, text, "Mine.\n<!-- begin scenarios -->\n*Figures of "+checkout.Name(t.Context())+".*\n\n| scenario", `| a\|b | 10 | 200 |`, "1 of 1 keep every promise.\n", "Also mine.", "untouched")
	if kept, _ := filepath.Glob("runs/*.json"); len(kept) != 1 || strings.Contains(text, "old") {
		t.Errorf("the cache has %v, and the page:\n%s", kept, text)
	}
}

func TestPeersGetAMeanForEachRule(t *testing.T) {
	text, err := regenerated(t, map[string]string{"bench/results.json": `{"code": "commit abc",
		"rows": [{"scenario": "x", "cut_pps": 400, "tree_pps": 100}], "tables": [
		{"title": "One", "mean": 4, "scores": [{"ratio": 4, "rates": {"tidecast": 400, "A": 100, "B": 50}}]},
		{"title": "Two", "mean": 1, "scores": [{"ratio": 1, "rates": {"tidecast": 300, "A": 10, "B": 300}}]}]}`,
	}, "--sections=peers")
	if err != nil {
		t.Fatal(err)
	}
	wantAll(t, text, "*Figures of commit abc.*", "| x | 400 | 100 | 400 | 100 | 50 | 4.00 |", "One: **4.00 times**", "Two: **1.00 times**")
}

func TestMistakesAreNamedAndChangeNothing(t *testing.T) {
	for argument, cause := range map[string]string{
		"--sections=nothing": `no section is called "nothing"`, "--sections=anysite": "needs <!-- begin anysite -->", "--sections=scenarios": "has no .yaml file",
	} {
		if text, err := regenerated(t, map[string]string{}, argument); err == nil || !strings.Contains(err.Error(), cause) || text != testPage {
			t.Errorf("%s: %v, and the page:\n%s", argument, err, text)
		}
	}
}
