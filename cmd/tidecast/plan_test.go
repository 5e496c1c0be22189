//go:build !android && !tablet

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/places"
	"tidecast/internal/testkit/longtest"
)

func TestAPlanForASampleCountsThePacketsThatItMakes(t *testing.T) {
	longtest.Only(t)
	dir := t.TempDir()
	file, sample := filepath.Join(dir, "places.csv"), filepath.Join(dir, "gauges.ndjson")
	var readings []byte
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		readings = fmt.Appendf(readings, `{"gauge":"River Severn, station %d","unit":"metres above datum","level":%d.%02d}`+"\r\n", random.IntN(900), random.IntN(9), random.IntN(100))
	}
	if err := errors.Join(os.WriteFile(sample, readings, 0o644),
		os.WriteFile(file, []byte("name,lat,lon\nPost,51.5,-2.6\nBoat,51.5,-2.601\nRaft,51.513,-2.6\n"), 0o644)); err != nil {
		t.Fatal(err)
	}
	printed := runPlan(t, file, "--sample", sample, "--out", dir)
	for _, want := range []string{"The sample's 20000 updates make", "can carry 300 updates a second to every place, with no relay", "Confirmed in the simulator: the worst tablet got"} {
		if !strings.Contains(printed, want) {
			t.Errorf("%q is not in:\n%s", want, printed)
		}
	}
	if _, err := scenario.Read(filepath.Join(dir, "scenario.yaml")); err != nil {
		t.Error(err)
	}
	if printed := runPlan(t, file, "--no-trial", "--out", dir); !strings.Contains(printed, "cannot carry 300") {
		t.Errorf("without the sample:\n%s", printed)
	}
}

func runPlan(t *testing.T, args ...string) string {
	t.Helper()
	var printed strings.Builder
	root := newRootCommand()
	root.SetArgs(append([]string{"plan"}, args...))
	root.SetOut(&printed)
	root.SetErr(&printed)
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &printed)
	}
	return printed.String()
}

func TestAPlanIsProposedSavedAndConfirmed(t *testing.T) {
	longtest.Only(t)
	dir := t.TempDir()
	file, out := filepath.Join(dir, "places.csv"), filepath.Join(dir, "plan")
	if err := os.WriteFile(file, []byte("Name;Lat;Lon\nRaft;51,515;-2,6\nHall;51,5;-2,6\nBoat;51,5;-2,601\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	printed := runPlan(t, file, "--rate", "100", "--post", "hall", "--out", out)
	for _, want := range []string{"post at Hall", "Out of reach: Raft.", "With 1 relay,", "Relay 1: 51.507", "Losing Relay 1 cuts off Raft, and stops", "Confirmed in the simulator"} {
		if !strings.Contains(printed, want) {
			t.Errorf("%q is not in:\n%s", want, printed)
		}
	}
	if relays, err := places.Read(filepath.Join(out, "relays.geojson"), ""); err != nil || len(relays.Places) != 1 {
		t.Errorf("the relays are %v, %v", relays, err)
	}
	if s, err := scenario.Read(filepath.Join(out, "scenario.yaml")); err != nil || s.NameOf(3) != "Relay 1" {
		t.Errorf("the scenario is %+v, %v", s, err)
	}
}
