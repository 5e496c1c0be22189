package site

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestADirectoryThatIsKeptUpAnswersAsOneThatIsMadeAfresh(t *testing.T) {
	names := []string{"Boat 1", "Boat 2", "boat 3", "Ｂoat 4", "Heron", "North", "Boat 2" + Former}
	for seed := range uint64(20) {
		random, members := rand.New(rand.NewPCG(seed, 0)), numberedBoats(6)
		members[3].Teams = "North"
		kept, values := NewDirectory(members), map[string]string{}
		for step := range 100 {
			lent := kept.Changes()
			lentBefore := fmt.Sprint(lent)
			subject := RosterSubject(members[random.IntN(len(members))].Name, []string{CallSignField, CallSignField, TeamsField}[random.IntN(3)])
			if values[subject] = names[random.IntN(len(names))]; random.IntN(4) > 0 {
				kept.Set(subject, values[subject])
			} else {
				kept.Remove(subject)
				delete(values, subject)
			}
			var afresh Changes
			for subject, value := range values {
				afresh.Set(subject, value)
			}
			made := NewDirectory(nil)
			for _, m := range members {
				made.enrol(afresh.Crew(m))
			}
			for _, name := range append(names, "Nobody") {
				got, want := fmt.Sprint(kept.Addressed([]string{name}, oddOnes{}.HasLeft)), fmt.Sprint(made.Addressed([]string{name}, oddOnes{}.HasLeft))
				if got != want || fmt.Sprint(lent) != lentBefore {
					t.Fatalf("seed %d, step %d: %q means %s and not %s, or changes that were lent have changed", seed, step, name, got, want)
				}
			}
		}
	}
}

type countedStandings struct{ asked *int }

func (c countedStandings) HasLeft(*Member) bool   { *c.asked++; return false }
func (countedStandings) IsAppointed(*Member) bool { return false }

func TestAnOrderOrAChangeCostsTheSameOnAnyRoster(t *testing.T) {
	cost := func(size ID) (allocations float64, asked int) {
		d, standing := NewDirectory(numberedBoats(size)), countedStandings{&asked}
		allocations = testing.AllocsPerRun(10, func() {
			subject := RosterSubject("Boat 7", CallSignField)
			_, _, err := d.Addressed([]string{"Boat 5"}, standing.HasLeft)
			if d.Set(subject, "Heron"); err != nil || d.Check(subject, "Egret", standing) != nil {
				t.Fatal("it is refused")
			}
		})
		return allocations, asked
	}
	few, fewAsked := cost(10)
	if many, manyAsked := cost(6000); many > 2*few || manyAsked != fewAsked {
		t.Errorf("it takes %v allocations and asks about %d members, against %v and %d", many, manyAsked, few, fewAsked)
	}
}
