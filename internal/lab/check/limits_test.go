package check

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestRecordsPastALimitAreRefusedInWords(t *testing.T) {
	longtest.Only(t)
	run := newStory(t, twoBridges+"duration: 1s\nload: [{pps: 5}]\n", 100).run()
	swell := func(path string) error { return os.Truncate(path, 9<<30) }
	for file, spoil := range map[string]func(path string) error{
		"run.json": swell, "scenario.yaml": swell, "links.csv": swell,
		"holds.csv": func(path string) error {
			text, _ := os.ReadFile(path)
			return os.WriteFile(path, append(text, `"`+strings.Repeat("1\n", 1<<20)...), 0o600)
		},
	} {
		dir := t.TempDir()
		if err := run.Write(dir); err != nil {
			t.Fatal(err)
		}
		if err := spoil(filepath.Join(dir, file)); err != nil {
			t.Fatal(err)
		}
		if _, err := Folders(dir); err == nil || !strings.Contains(err.Error(), file) || !strings.Contains(err.Error(), "than the limit") {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestOneWrongTimeDoesNotMakeARunYearsLong(t *testing.T) {
	st := newStory(t, twoBridges+"duration: 1s\n", 100)
	run := st.run()
	run.Beats[len(run.Beats)-1].At = 10_000 * time.Hour
	if _, err := Judge(st.scenario, run); err == nil || !strings.Contains(err.Error(), "beats.csv") {
		t.Error(err)
	}
}
