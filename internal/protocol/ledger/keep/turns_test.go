package keep

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// The tablets have room for one copy of the stream between them. They outgrow it together, by one segment or by several, and the post reads
// one segment at a time, so each tablet sheds in steps and hears of the others' steps late.
func TestTabletsThatShedTogetherLeaveNothingAtThePostAlone(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(300) {
		tablets, each := 2+int(seed%3), 1+uint32(seed/3%2)
		c := newCamp(seed, slices.Repeat([]uint32{Recent + each}, tablets)...)
		c.lag = int(seed / 6 % 5)
		c.members[0].later = func(do func(time.Duration)) {
			slot := c.random.IntN(10)
			c.mail[slot] = append(c.mail[slot], func() { do(c.now) })
		}
		watch := func(span time.Duration) {
			for end := c.now + span; c.now < end; {
				if c.run(tick); c.fewest() < 2 {
					t.Fatalf("seed %d: at %v a segment is at the post alone", seed, c.now)
				}
			}
		}
		c.grow(each+Recent-1, time.Second)
		c.run(5 * time.Second)
		for c.head < uint32(tablets)*each+Recent-1 {
			c.grow(1, 0)
			watch(time.Duration(c.random.IntN(3)*c.random.IntN(20)) * tick)
		}
		watch(15 * time.Second)
		for id, m := range c.members[1:] {
			if len(m.held) > int(m.room) {
				t.Fatalf("seed %d: tablet %d still holds %v", seed, id+1, m.held)
			}
		}
	}
}

// Tablet 2 goes first, and its card has turned read-only.
func TestATabletThatCannotShedHoldsUpNoOtherForLong(t *testing.T) {
	c := newCamp(1, 3, 3)
	c.grow(2, time.Second)
	c.members[2].readOnly = true
	for c.grow(1, 0); c.now < 30*time.Second; c.run(tick) {
		if c.members[1].stuck {
			t.Fatalf("at %v it has stopped storing", c.now)
		}
	}
	if held := c.members[1].held; len(held) != 3 {
		t.Errorf("it holds %v", held)
	}
}
