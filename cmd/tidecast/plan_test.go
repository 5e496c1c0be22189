package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/places"
)

func TestAPlanIsProposedSavedAndConfirmed(t *testing.T) {
	dir := t.TempDir()
	file, out := filepath.Join(dir, "places.csv"), filepath.Join(dir, "plan")
	if err := os.WriteFile(file, []byte("Name;Lat;Lon\nRaft;51,515;-2,6\nHall;51,5;-2,6\nBoat;51,5;-2,601\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"plan", file, "--rate", "100", "--post", "hall", "--out", out})
	root.SetOut(&printed)
	root.SetErr(&printed)
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &printed)
	}
	for _, want := range []string{"post at Hall", "Out of reach: Raft.", "With 1 relay,", "Relay 1: 51.507", "Losing Relay 1 cuts off Raft.", "Confirmed in the simulator"} {
		if !strings.Contains(printed.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &printed)
		}
	}
	if relays, err := places.Read(filepath.Join(out, "relays.geojson"), ""); err != nil || len(relays.Places) != 1 {
		t.Errorf("the relays are %v, %v", relays, err)
	}
	if s, err := scenario.Read(filepath.Join(out, "scenario.yaml")); err != nil || s.NameOf(3) != "Relay 1" {
		t.Errorf("the scenario is %+v, %v", s, err)
	}
}
