package site

import (
	"slices"
	"strings"
	"testing"
)

func TestAnOrderToACallSignThatBothSidesOfASplitGaveIsRefused(t *testing.T) {
	d := NewDirectory([]Member{{ID: 1, Name: "West"}, {ID: 2, Name: "East"}})
	d.Set(RosterSubject("West", CallSignField), "Heron")
	d.Set(RosterSubject("East", CallSignField), "heron")
	nobodyLeft := func(*Member) bool { return false }
	if ids, _, err := d.Addressed([]string{"Heron"}, nobodyLeft); err == nil || !strings.Contains(err.Error(), `"Heron [West]" or "heron [East]"`) {
		t.Errorf("it is for %v, %v", ids, err)
	}
	if ids, _, err := d.Addressed([]string{"heron [East]"}, nobodyLeft); err != nil || !slices.Equal(ids, []ID{2}) {
		t.Errorf("the exact name is for %v, %v", ids, err)
	}
	if ids, _, err := d.Addressed([]string{"Heron"}, func(m *Member) bool { return m.ID == 2 }); err != nil || !slices.Equal(ids, []ID{1}) {
		t.Errorf("once one is revoked it is for %v, %v", ids, err)
	}
}
