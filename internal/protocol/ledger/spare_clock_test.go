package ledger

import (
	"testing"
	"time"
)

func TestASpareWhoseClockStoodStillTakesThePostsTimeFromItsVoters(t *testing.T) {
	s, _ := twoPosts(t)
	s.partition()
	s.wallClock = s.trueClock
	s.takeOver(losingPost)
	s.say(losingPost, valueOf(1, 1, "road", "dry"))
	s.run(10 * time.Second)
	s.meet()
	s.crash(winningPost)
	s.run(20 * time.Second)
	s.say(losingPost, valueOf(2, 1, "road", "open"))
	s.run(time.Second)
	s.wallClock = func() time.Time { return s.trueClock().Add(-20 * time.Second) }
	s.start(winningPost)
	s.promote(winningPost)
	s.say(winningPost, valueOf(3, 1, "road", "closed"))
	s.run(20 * time.Second)
	s.heal()
	s.expectValue("road", "closed")
}
