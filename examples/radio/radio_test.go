package main

import (
	"strings"
	"testing"

	"tidecast/internal/testkit/meshtest"
	"tidecast/radiotest"
)

func TestRadioKeepsTheRules(t *testing.T) {
	t.Parallel()
	radios := joined(3)
	if err := radiotest.Check(meshtest.Context(t), radios[0], radios[1], radios[2]); err != nil {
		t.Error(err)
	}
}

func TestUpdateCrossesTheProgramsOwnRadio(t *testing.T) {
	t.Parallel()
	var folders []string
	for _, node := range meshtest.New(t, 4).Nodes {
		folders = append(folders, node.Config.Dir)
	}
	var out strings.Builder
	if err := run(meshtest.Context(t), folders, &out); err != nil || out.String() != "tablet-3 read: bridge 4 is out\n" {
		t.Errorf("got %q, %v", &out, err)
	}
}
