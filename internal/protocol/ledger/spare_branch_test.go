package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// Both camps have accepted updates. They meet until the west is fenced, and part before it has any of them under a new number.
func TestABranchComesBackOnASideThatHasNeitherThePostNorItsPanel(t *testing.T) {
	const east = 3000 // updates
	none := func(uint64) bool { return false }
	for name, meeting := range map[string]struct {
		crosses func(packet uint64) bool
		unheard message.Kind
	}{
		"the west gets the winner's stream": {func(uint64) bool { return true }, message.KindClaim},
		"it gets only the start":            {func(n uint64) bool { return n < 128 }, message.KindClaim},
		"it is left with a hole":            {func(n uint64) bool { return n < 128 || n >= 512 }, message.KindClaim},
		"it hears of no panel":              {none, message.KindPanel},
		"it hears that the branch is back":  {crosses: func(n uint64) bool { return n < east }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := strandCamp(t, 10)
			for range east / 250 {
				s.publishAt(5, 250)
			}
			s.takeover = true
			for _, post := range []int{0, 5} {
				s.restart(post)
				s.awaitState(post, StateAccepting)
			}
			s.unheard = func(to int, kind message.Kind) bool {
				return kind == meeting.unheard && (to > 2) == (kind == message.KindClaim)
			}
			s.tamper = func(from, to int, n uint64, raw []byte) []byte {
				if from > 2 && to <= 2 && !meeting.crosses(n) {
					return nil
				}
				return raw
			}
			s.partition()
			s.awaitState(0, StateFenced)
			s.publishAt(5, 100)
			s.run(2 * time.Second)
			s.partition(0, 1, 2)
			s.unheard, s.tamper = nil, nil
			lacking := s.lacking(0)
			s.await("the branch", 45*time.Second, func() bool {
				return s.accepting(0) && s.lacking(1) <= lacking-10 && int(s.status(1).Delivered) == len(s.owed)-s.lacking(1)
			})
			s.partition()
			s.await("every update, and the role back", 2*time.Minute, func() bool { return s.accepting(5) && s.lacking(5)+s.lacking(1) == 0 })
		})
	}
}

func TestATailThatNobodyAcceptedForcesNoTerm(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.partition(0)
	u.nodes[0].ledger.Offer(u.now, Offer{Publisher: PublisherID{'b'}, Counter: 1, Done: func(time.Duration, Outcome) {}})
	u.nodes[0].step()
	u.work(6 * time.Second)
	u.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindClaim }
	u.partition()
	u.work(2 * time.Second)
	u.partition(0, 1, 2)
	if u.work(40 * time.Second); u.status(0).State != StateFenced || u.status(0).Stranded != 1 {
		t.Errorf("the old post has bid, or has no tail\n%s", u.mesh)
	}
}
