package ledger

import (
	"testing"
	"time"
)

// The site has no spare, so the post has nobody to wait for, whenever two of its panel stop.
func TestAPostThatIsPromotedAtWorkStillKnowsThatItHasNoRival(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 200*time.Millisecond; after += 20 * time.Millisecond {
		u := withOtherWitnesses(t)
		u.promote(0)
		u.run(after)
		u.crash(3, 4)
		u.work(20 * time.Second)
		before := len(u.accepted)
		if u.work(2 * time.Second); len(u.accepted) == before {
			t.Errorf("two of the panel stopped %v after the promotion, and the post accepts nothing: %s", after, u.status(0).Reason)
		}
	}
}

// The post and half of its panel may answer the poll, and so make the term sure, and then stop before they give their seats.
func TestAPromotedSpareAcceptsWheneverThoseWhoAnsweredItStop(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 400*time.Millisecond; after += 40 * time.Millisecond {
		u := newUnattended(t, 1, 5)
		u.promote(5)
		u.run(after)
		u.crash(0, 3, 4)
		u.work(25 * time.Second)
		before := len(u.accepted)
		if u.work(2 * time.Second); len(u.accepted) == before {
			t.Errorf("they stopped %v after the promotion, and the spare accepts nothing: %s", after, u.status(5).Reason)
		}
	}
}
