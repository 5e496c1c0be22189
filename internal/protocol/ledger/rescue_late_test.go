package ledger

import (
	"testing"
	"time"
)

func TestALateUpdateReplacesWhatCameBeforeItsPublisherWentOn(t *testing.T) {
	s, _ := twoPosts(t)
	lines := []Offer{valueOf(1, 1, "b", "1"), valueOf(1, 2, "a", "closed"), valueOf(1, 3, "c", "3")}
	for i, post := range []int{0, 3, 0} {
		s.say(post, lines[i])
	}
	s.crash(3)
	s.revokeAt(0, 3)
	s.heal()
	must(t, s.rule(0, 3, false))
	s.say(0, lines[1])
	s.run(time.Second)
	s.expectValue("a", "closed")
}
