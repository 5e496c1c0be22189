package ledger

import "time"

const (
	// lookBackStep is how many packets all searches together may read in each indexRest.
	lookBackStep = 4 * indexStep
	// maxSearches bounds lookBack.searches.
	maxSearches = 1024
)

// lookBack finds in the log the numbers that the index has forgotten. A publisher that starts its
// input again retries in order, so each search goes on from where its last one ended.
type lookBack struct {
	searches map[PublisherID]search
	budget   int
	renewAt  time.Duration
}

// search is the progress towards one counter. It wraps round, since a recovered update is out of order.
type search struct{ counter, next, read uint64 }

// searchLog returns the number of t's update, or 0 and whether there is more of the log to search.
func (l *Ledger) searchLog(now time.Duration, t *ticket) (seq uint64, more bool) {
	b := &l.post.lookBack
	if now >= b.renewAt {
		b.budget, b.renewAt = lookBackStep, now+indexRest
	}
	s, begun := b.searches[t.Publisher]
	if b.searches == nil || !begun && len(b.searches) >= maxSearches {
		b.searches = map[PublisherID]search{}
	}
	if t.Counter < s.counter {
		s = search{counter: t.Counter}
	} else if t.Counter > s.counter {
		s.counter, s.read = t.Counter, 0
	}
	defer func() { b.searches[t.Publisher] = s }()
	for end := l.post.released; s.read < end; s.next, s.read = (s.next+1)%end, s.read+1 {
		if b.budget--; b.budget < 0 {
			return 0, true
		}
		p, _ := l.parsed(s.next)
		for seq, record := range p.Ends() {
			if record.Counter == t.Counter && record.Publisher == t.Publisher {
				return seq, false
			}
		}
	}
	s.read = 0 // a hole may be mended by the next try
	return 0, false
}
