package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"
)

// Whatever time the post is thought to have passed, a watcher holds just the values that outlast it.
func TestAWatcherHearsOfExpiriesWithNoPostAndGetsBackWhatThePostHasKept(t *testing.T) {
	for seed := range uint64(5) {
		s, random := newStory(t, twoCamps), rand.New(rand.NewPCG(seed, 0))
		s.wallClock = s.trueClock
		s.restart(0)
		s.awaitState(0, StateAccepting)
		lives, held, watch := map[string]time.Duration{}, map[string]bool{}, &Watch{Prefix: "gauges/"}
		var ahead time.Duration // of the post's clock, or 0 while it is heard
		for publisher := range byte(40) {
			switch random.IntN(4) {
			case 0:
				ahead += time.Hour
			case 1:
				ahead = 0
			}
			if random.IntN(3) > 0 {
				offer := valueOf(publisher, 1, fmt.Sprint([]string{"gauges/", "other/"}[random.IntN(2)], random.IntN(6)), "level")
				if offer.Label.Expires = time.Duration(random.IntN(4)) * 50 * time.Minute; offer.Label.Subject[0] == 'g' {
					lives[offer.Label.Subject] = offer.Label.Expires
				}
				s.sayAll(0, []Offer{offer})
				s.run(time.Second)
			}
			if watch.Unheard = (time.Time{}); ahead > 0 {
				watch.Unheard = s.trueClock().Add(ahead)
			}
			s.await("an exact state", time.Minute, func() bool {
				news := s.nodes[1].ledger.ReadTable(watch, Touch{}, nil)
				for u := range news.Updates() {
					if held[u.Label.Subject] = true; u.Label.Removes {
						delete(held, u.Label.Subject)
					}
				}
				return news.Exact
			})
			want := map[string]bool{}
			for subject, life := range lives {
				if life == 0 || life > ahead {
					want[subject] = true
				}
			}
			if !maps.Equal(held, want) {
				t.Fatalf("seed %d: %v on, it holds %v of %v", seed, ahead, held, lives)
			}
		}
	}
}
