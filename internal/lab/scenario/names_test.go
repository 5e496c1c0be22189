package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestAScenarioTakesAFileOfPlacesAndKeepsTheirNames(t *testing.T) {
	read := func(more string) (*Scenario, error) {
		dir := t.TempDir()
		if err := errors.Join(
			os.WriteFile(filepath.Join(dir, "site.csv"), []byte("name,lat,lon\nO'Brien: 1,0,0.01\nHall,0,0\n0,0.01,0\n"), 0o644),
			os.WriteFile(filepath.Join(dir, "run.yaml"), []byte("duration: 9s\nplaces: site.csv\npost: hall\n"+more), 0o644)); err != nil {
			t.Fatal(err)
		}
		return Read(filepath.Join(dir, "run.yaml"))
	}
	s, err := read(`events: [{at: 1s, do: crash, nodes: [o brien 1, "0"]}, {at: 2s, do: pause, nodes: [hall]}]`)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(s.Names, []string{"Hall", "O'Brien: 1", "0"}) || s.Positions[1] != (Point{1113.19, 0}) ||
		!slices.Equal(s.Events[0].Nodes, []int{1, 2}) || s.Events[1].Nodes[0] != 0 {
		t.Errorf("%+v", s)
	}
	if !strings.Contains(strings.Join(s.Notes, " "), `Names are from "name"`) {
		t.Errorf("the notes are %q", s.Notes)
	}
	s.Notes = nil
	if again, err := parseIn(".", s.Encode()); err != nil || !reflect.DeepEqual(again, s) {
		t.Errorf("written and read again, it is %+v, %v", again, err)
	}
	for more, want := range map[string]string{
		"events: [{at: 1s, do: crash, nodes: [0]}]": `line 4: 0 may be node 0, which is "Hall", or the node named "0"`,
		"nodes: 4": "line 4: there are 3 places for 4 nodes",
		"events: [{at: 1s, do: crash, nodes: [raft]}]": "line 4: each of nodes must be a node's name",
	} {
		if _, err := read(more); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", more, err)
		}
	}
}
