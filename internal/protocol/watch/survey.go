package watch

import (
	"time"

	"tidecast/internal/base/site"
)

// A tablet is silent when its neighbours say so: no chain of reported links leads to it from the post. How long its own
// reports take then does not matter. A node whose links change says so within its period, in a report that relays do not hold.
// So the post allows a broken chain that period, and as much as it has seen such news vary in its time on the way.

const (
	surveyGap = time.Second
	// The slowest news is remembered for one or two newsMemory.
	newsMemory = 10 * time.Second
	// A tablet that is linked and yet sends nothing is silent after muteFor and muteHop for each hop, beyond its Patience.
	muteFor, muteHop = time.Minute, 2 * idleGap
)

// slowest is the longest of the times that it has lately been given.
type slowest struct {
	times [2]time.Duration
	since time.Duration
}

func (s *slowest) note(now, took time.Duration) {
	if now-s.since > newsMemory {
		s.times, s.since = [2]time.Duration{0, s.times[0]}, now
	}
	s.times[0] = max(s.times[0], took)
}

// grace is how long no chain of links may lead to a working tablet. The news that broke it took at least as long as that tablet's quickest.
func (w *Watch) grace(c *Contact) time.Duration {
	return max(c.Period, leastPeriod) + 2*surveyGap + max(w.news.times[0], w.news.times[1], c.quickest) - c.quickest
}

// survey puts off the silence of each tablet that the reported links lead to.
func (w *Watch) survey(now time.Duration) {
	w.surveyAt = now.Truncate(surveyGap) + surveyGap
	w.news.note(now, 0)
	w.tellLinks()
	reach := w.reach()
	for id, c := range w.heard {
		hops, reached := reach[id]
		mute := now-c.Arrived > Patience(c.Period)+muteFor+time.Duration(hops)*muteHop
		// A tablet that is back stays silent until it has reported, since its old report may be far from true.
		if c.Silent(now) {
			continue
		}
		if reached && !mute {
			c.linkedAt = now
		}
		c.SilentAt = max(c.SilentAt, c.linkedAt+w.grace(c)) // news may have grown slower since
	}
}

// reach has the hops to each member that the reported links lead to.
func (w *Watch) reach() map[site.ID]int {
	// Until a member has reported, others' links to it stand in for its own.
	assumed := map[site.ID][]Link{}
	for id, c := range w.heard {
		for _, link := range c.Links {
			if w.contact(link.Peer) == nil && w.contact(id) != nil {
				assumed[link.Peer] = append(assumed[link.Peer], Link{Peer: id})
			}
		}
	}
	assumed[w.id] = w.host.Links()
	hops := make(map[site.ID]int, len(w.heard))
	hops[w.id] = 0
	for queue := []site.ID{w.id}; len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		links, known := assumed[id]
		if c := w.contact(id); !known && c != nil {
			links = c.Links
		}
		for _, link := range links {
			if _, reached := hops[link.Peer]; !reached {
				hops[link.Peer], queue = hops[id]+1, append(queue, link.Peer)
			}
		}
	}
	return hops
}
