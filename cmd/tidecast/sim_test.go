//go:build !android && !tablet

package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast/internal/lab/check"
)

func runSim(t *testing.T, args ...string) (string, error) {
	var out strings.Builder
	cmd := newSimCommand()
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetOut(&out)
	cmd.SetArgs(args)
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

const simTriangle = "duration: 1h\nnodes: 3\nlinks: [[0, 1, 400], [0, 2, 400], [1, 2, 400]]\nload: [{pps: 20}]\n"

func TestSimLeavesRecordsThatJudgeTheSameAndRepeat(t *testing.T) {
	path := saveFile(t, simTriangle)
	dirs := []string{t.TempDir(), filepath.Join(t.TempDir(), "new")}
	for _, dir := range dirs {
		if out, err := runSim(t, path, "--out", dir, "--seed", "9", "--duration", "5s"); err != nil {
			t.Fatal(out, err)
		}
	}
	for _, name := range []string{"accepted.csv", "prefixes.csv", "links.csv", "report.html", "result.json"} {
		first, _ := os.ReadFile(filepath.Join(dirs[0], name))
		second, err := os.ReadFile(filepath.Join(dirs[1], name))
		if err != nil || !bytes.Equal(first, second) {
			t.Errorf("%s differs between two runs: %v", name, err)
		}
	}
	if result, err := check.Folders(dirs[0]); err != nil || !result.OK() || result.Seed != 9 || result.Accepted != 100 {
		t.Errorf("judged again from its folder: %+v, %v", result, err)
	}
}

func TestSimFailsWhenAPromiseIsBroken(t *testing.T) {
	path := saveFile(t, strings.Replace(simTriangle, "20}", "1}", 1)+"radio: {latency: 6s}\n")
	if out, err := runSim(t, path, "--out", t.TempDir(), "--duration", "90s"); err == nil || !strings.Contains(out, "BROKEN") {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestSimReplaysATrialOfTheCampaign(t *testing.T) {
	out, err := runSim(t, "--campaign", "--seed", "3", "--seeds", "1", "--trace", "--out", t.TempDir())
	if err != nil || !strings.Contains(out, `name: "campaign-3"`) || !strings.Contains(out, "accepted") {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestSimRefusesWhatItCannotDo(t *testing.T) {
	path, dir := saveFile(t, simTriangle), t.TempDir()
	for want, args := range map[string][]string{
		"either a scenario file or --campaign": {"--out", dir},
		"needs --out":                          {path},
		`line 5: unknown key "lod"`:            {saveFile(t, simTriangle+"lod: []"), "--out", dir},
		`no policy is called "best"`:           {path, "--out", dir, "--policy", "best"},
		"--duration must be longer":            {path, "--out", dir, "--duration", "0s"},
		"--seeds must be":                      {"--campaign", "--seeds", "0"},
		"add --seeds 1":                        {"--campaign", "--out", dir},
	} {
		if _, err := runSim(t, args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("sim %v: got %v, want %s", args, err, want)
		}
	}
}

func TestARunReplacesOnlyAnEarlierRunsRecords(t *testing.T) {
	const fed = "# The drill.\nduration: 1s\nnodes: 3\nlinks: [[0, 1, 400], [0, 2, 400]]\nload: [{pps: 20, feed: updates.csv}]\n"
	dir, elsewhere := t.TempDir(), saveFile(t, simTriangle)
	refuses := func(name, text string, args ...string) {
		t.Helper()
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := runSim(t, append(args, "--out", dir)...)
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), name+" would be overwritten") || string(after) != text {
			t.Fatalf("%s now holds %.40q, and the command said %v", name, after, err)
		}
	}
	for _, name := range []string{"scenario.yaml", "updates.csv", "run.json", "trial.yaml"} {
		refuses(name, "{}", "--campaign", "--seeds", "1")
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		if out, err := runSim(t, elsewhere, "--duration", "5s", "--out", dir); err != nil {
			t.Fatal(out, err)
		}
	}
	// Nor are a run's own files replaced once they are its input.
	refuses("scenario.yaml", simTriangle, filepath.Join(dir, "scenario.yaml"), "--duration", "5s")
	if err := os.WriteFile(filepath.Join(dir, "fed.yaml"), []byte(fed), 0o600); err != nil {
		t.Fatal(err)
	}
	refuses("updates.csv", "gauge 4\n", filepath.Join(dir, "fed.yaml"))
}

func TestSimPassesRunsInWhichTheNodesDidRight(t *testing.T) {
	for name, scenario := range map[string]string{
		"small updates fill a disk": "duration: 110s\nnodes: 3\nlinks: [[0, 1, 400], [0, 2, 400]]\ndisk: {capacity_mb: 2}\nload: [{pps: 20, bytes: 100}]\n",
		"a tablet walks back a minute after the load": "duration: 30s\nnodes: 4\npositions: [[0, 0], [200, 0], [0, 200], [900, 0]]\nload: [{pps: 10}]\nevents:\n" +
			"  - {at: 5s, do: move, nodes: [3], by: [880, 0], speed: 100}\n  - {at: 30s, do: move, nodes: [3], by: [-400, 0], speed: 1.35}\n",
	} {
		if out, err := runSim(t, saveFile(t, scenario), "--out", t.TempDir(), "--stand-in=false"); err != nil {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}
