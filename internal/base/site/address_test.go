package site

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnAddressMeansItsMembersOrIsRefused(t *testing.T) {
	members := []Member{{ID: 1, Name: "Boat 1", Teams: "North"}, {ID: 2, Name: "Boat 12", Teams: "North, Médecins"}, {ID: 3, Name: "Boat 3", Teams: "South"}, {ID: 4, Name: "North"},
		{ID: 5, Name: "a", Teams: "１"}, {ID: 6, Name: "b", Teams: "1.0"}, {ID: 7, Name: "c", Teams: "1, 1.10"}, {ID: 8, Name: "d", Teams: "10, 1.1"}}
	for names, want := range map[string]string{
		"boat-1": "[1] false", "north": "[4 1 2] true", "MÉDECINS|Boat 1": "[2 1] true", "Boat 3": `"Boat 3" is revoked`,
		"Boat 1|South": `nobody is left in the team "South"`, "Bot 12": `the nearest are "Boat 12", `, "Nroth": `the nearest are "North", `,
		"1": "[5 6 7] true", "１０": "[8] true", "1.1": "[8] true",
	} {
		if got := fmt.Sprintln(NewDirectory(members).Addressed(strings.Split(names, "|"), func(m *Member) bool { return m.ID == 3 })); !strings.Contains(got, want) {
			t.Errorf("%q means %s", names, got)
		}
	}
}
