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
