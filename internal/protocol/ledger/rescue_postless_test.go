package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestABranchReachesEveryoneThoughTheWinningPostIsDead(t *testing.T) {
	s := strandCamp(t, 10)
	s.takeover = true
	s.restart(0)
	s.run(time.Second)
	s.crash(5)
	s.partition()
	if s.run(2 * time.Minute); s.lacking(4) > 0 {
		t.Errorf("a tablet lacks %d accepted updates that its neighbours hold", s.lacking(4))
	}
}

// The west's branch needs new numbers. In one run the winning post is dead, and every other member is in reach. In the other it is cut off,
// and has since been given two late tablets. The rest of the site sees the same in both, so any number that it gave out could be taken.
func TestNobodyCanTellADeadPostFromOneThatIsGivingOutTheNextNumber(t *testing.T) {
	const winner, known = 5, 6
	seenByTheRest := func(dead bool) (seen []string) {
		s := &story{mesh: newMesh(t, 1, append(slices.Clone(twoCamps), [2]int{winner, 6}, [2]int{winner, 7})), owed: map[string]bool{}}
		roster := s.nodes[0].identity.Roster
		s.nodes[0].identity.Roster = roster[:known]
		for _, n := range s.nodes[:known] {
			n.reader.paused = true
			s.start(n.id)
		}
		s.makeSpare(winner)
		s.nodes[winner].identity.Roster = roster[:known]
		s.awaitState(0, StateAccepting)
		s.partition(0, 1, 2)
		s.publishAt(0, 1)
		s.takeOver(winner)
		s.publishAt(winner, 1)
		s.run(time.Second)
		if s.partition(winner, 6, 7); dead {
			s.crash(winner)
		} else {
			s.nodes[winner].ledger.SetRoster(s.now, roster, nil)
			s.startAll()
		}
		if s.run(2 * time.Minute); !dead && (!s.publishAt(winner, 1) || s.status(winner).Accepted != s.status(4).Delivered+1) {
			t.Fatalf("the post does not give out the next number\n%s", s.mesh)
		}
		for _, n := range s.nodes[:winner] {
			status := s.status(n.id)
			seen = append(seen, fmt.Sprint(status.State, status.Term, status.Delivered, status.Stranded, len(n.ledger.facts.All()), n.ledger.keys.Unlisted()))
		}
		if s.lacking(4) == 0 || s.status(0).Stranded != 1 {
			t.Fatalf("no branch waits\n%s", s.mesh)
		}
		return seen
	}
	if dead, cutOff := seenByTheRest(true), seenByTheRest(false); !slices.Equal(dead, cutOff) {
		t.Errorf("they see %q and %q", dead, cutOff)
	}
}
