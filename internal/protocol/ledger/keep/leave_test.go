package keep

import (
	"slices"
	"testing"
	"time"
)

func (c *camp) goodCopies(segment uint32) (count int) {
	for _, m := range c.members {
		if slices.Contains(m.held, segment) && !slices.Contains(m.rotten, segment) {
			count++
		}
	}
	return count
}

// The spare does not know that its copy is bad, and must fetch another.
func TestWithRoomForTwoCopiesTwoGoodOnesAreLeft(t *testing.T) {
	for seed := range uint64(60) {
		c := newCamp(seed, append([]uint32{[]uint32{Unlimited, 20}[seed%2]}, slices.Repeat([]uint32{8}, 1+int(seed%3))...)...)
		c.lag = int(seed % 5)
		c.grow(7, time.Second)
		roomy := c.members[1]
		roomy.rotten = []uint32{1}
		for _, m := range c.members[2:] {
			m.room = Recent
		}
		for range 600 {
			if c.run(tick); roomy.reads > 0 && c.fetched > 0 {
				roomy.rotten = nil
			}
			if c.goodCopies(1) < 2 {
				t.Fatalf("seed %d: at %v one good copy is left", seed, c.now)
			}
		}
		if slices.ContainsFunc(c.members[2:], func(m *member) bool { return len(m.held) > Recent }) {
			t.Fatalf("seed %d: a tablet has yet to shed", seed)
		}
	}
}

func TestASpareThatNeverDeliversStopsNoWitnessThatThePostNeeds(t *testing.T) {
	c := newCamp(1, Unlimited, 3)
	c.members[1].later = func(func(time.Duration)) {}
	tablet := c.members[2]
	tablet.onDuty = true
	for i := range 600 {
		c.trickled++
		if c.run(tick); i%20 == 0 && i < 300 {
			c.grow(1, 0)
		}
		if tablet.stuck {
			t.Fatalf("at %v it has stopped storing", c.now)
		}
	}
	if len(tablet.held) != 3 {
		t.Errorf("it holds %v", tablet.held)
	}
}

func TestAProofThatWasHeldUpOnItsWayDoesNotCount(t *testing.T) {
	c := newCamp(1, Recent+1)
	c.grow(Recent, time.Second)
	post, tablet := c.members[0], c.members[1]
	post.later = func(do func(time.Duration)) {
		c.distance = 20
		do(c.now)
		post.away, post.rotten = true, []uint32{0}
	}
	tablet.room = Recent
	if c.run(time.Minute); post.reads == 0 || !c.readable(0) {
		t.Errorf("after %d readings the tablet holds %v", post.reads, tablet.held)
	}
}

func TestATabletThatLosesNothingByWaitingWaitsForASecondCopy(t *testing.T) {
	c := newCamp(1, Unlimited, Recent+1)
	c.grow(Recent, time.Second)
	spare, tablet := c.members[1], c.members[2]
	spare.rotten, spare.later = []uint32{0}, func(func(time.Duration)) {}
	tablet.room, tablet.onDuty = Recent, true
	if c.run(time.Minute); c.goodCopies(0) < 2 || tablet.stuck {
		t.Fatalf("the stream stood still, and there are %d copies; stuck: %t", c.goodCopies(0), tablet.stuck)
	}
	c.trickled++
	if c.run(2 * time.Second); len(tablet.held) > Recent {
		t.Errorf("the stream goes on, and the post's only witness holds %v", tablet.held)
	}
}

func TestATabletThatThePostCanDoWithoutKeepsTheSecondCopy(t *testing.T) {
	for _, rooms := range [][]uint32{{Unlimited, Recent}, {Unlimited, Recent, Recent, Recent}} {
		c := newCamp(1, rooms...)
		c.members[1].rotten, c.members[1].later = []uint32{0}, func(func(time.Duration)) {}
		for _, m := range c.members {
			m.onDuty = len(rooms) > Copies
		}
		c.grow(Recent, time.Second)
		for range 600 {
			c.trickled++
			if c.run(tick); c.goodCopies(0) < 2 {
				t.Fatalf("with %d tablets, one copy is left at %v", len(rooms)-1, c.now)
			}
		}
	}
}
