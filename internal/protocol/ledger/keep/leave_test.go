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

func TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo(t *testing.T) {
	for name, trouble := range map[string]func(c *camp, roomy *member){
		"a spare never reads":        func(_ *camp, roomy *member) { roomy.later = func(func(time.Duration)) {} },
		"a spare has never answered": func(c *camp, roomy *member) { c.hasSpare, roomy.away = true, true },
		"a large tablet falls silent": func(c *camp, roomy *member) {
			roomy.room = 100
			c.grow(1, time.Second)
			roomy.away = true
		},
	} {
		for tablets := 1; tablets <= 3; tablets++ {
			c := newCamp(1, append([]uint32{Unlimited}, slices.Repeat([]uint32{Recent}, tablets)...)...)
			roomy, small := c.members[1], c.members[2:]
			working := roomy.later
			trouble(c, roomy)
			c.grow(6, time.Minute)
			for segment := range c.head {
				if !slices.ContainsFunc(small, func(m *member) bool { return slices.Contains(m.held, segment) }) {
					t.Fatalf("%s, and %d tablets have all shed segment %d", name, tablets, segment)
				}
			}
			roomy.away, roomy.later, roomy.reading = false, working, nil
			if c.run(time.Minute); slices.ContainsFunc(small, func(m *member) bool { return len(m.held) > Recent }) {
				t.Errorf("%s and then recovers, but one of %d tablets does not shed", name, tablets)
			}
		}
	}
}
