package site

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// oddOnes has member 1 revoked, and member 2 as a spare.
type oddOnes struct{}

func (oddOnes) HasLeft(m *Member) bool     { return m.ID == 1 }
func (oddOnes) IsAppointed(m *Member) bool { return m.ID == 2 }

func numberedBoats(count ID) (members []Member) {
	for id := range count {
		members = append(members, Member{ID: id, Name: fmt.Sprint("Boat ", id)})
	}
	return members
}

func TestASiteHasFewObserversAndNoSpareAmongThem(t *testing.T) {
	members := numberedBoats(13)
	c := NewDirectory(members)
	for _, m := range members[1:12] { // as a split may leave them
		c.Set(RosterSubject(m.Name, RoleField), ObserverRole)
	}
	if got := c.Observers(nil, oddOnes{}); !slices.Equal(got, []ID{3, 4, 5, 6, 7, 8, 9, 10}) {
		t.Errorf("they are %v", got)
	}
	for change, want := range map[[2]string]string{
		{"Boat 2", ObserverRole}: "post or spare", {"Boat 12", ObserverRole}: "8 observers already", {"Boat 12", "admiral"}: "crew or observer",
		{"Boat 3", ObserverRole}: "<nil>", {"Boat 12", CrewRole}: "<nil>",
	} {
		if err := c.Check(RosterSubject(change[0], RoleField), change[1], oddOnes{}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v: %v", change, err)
		}
	}
}

func TestTwoMembersInGoodStandingWithOneCallSignAreFound(t *testing.T) {
	var c Changes
	for _, step := range []struct{ name, sign, want string }{
		{"Boat 1", "Heron", ""}, {"Boat 3", "Heron", ""}, {"Boat 2", "Boat 0", ""}, {"Boat 4", "heron", "Boat 3Boat 4"}, {"Boat 3", "Egret", ""},
	} {
		c.Set(RosterSubject(step.name, CallSignField), step.sign)
		if pair, found := c.Namesakes(numberedBoats(5), oddOnes{}.HasLeft); pair[0].Name+pair[1].Name != step.want || found != (step.want != "") {
			t.Errorf("after %v it finds %v", step, pair)
		}
	}
}

func TestAnObserverStaysOneUntilANewPostHasReadItsRole(t *testing.T) {
	for unsure, want := range map[bool][]ID{true: {3}, false: nil} {
		c := NewDirectory(numberedBoats(5))
		c.SetUnsure(unsure)
		c.Set(RosterSubject("Boat 4", RoleField), CrewRole)
		if got := c.Observers([]ID{3, 4}, oddOnes{}); !slices.Equal(got, want) {
			t.Errorf("unsure %v: they are %v", unsure, got)
		}
	}
}
