package overview

import (
	"time"

	"tidecast/internal/base/packet"
)

const (
	historySeconds = 300
	// rateSeconds spans several of the blocks in which a slow mesh accepts.
	rateSeconds    = 5
	mostPublishers = 1 << 14
)

// Tally counts the updates that a post is offered and accepts. The zero Tally is ready.
type Tally struct {
	seconds [historySeconds + 1]Second // a ring, with the second in progress
	newest  int64
	// publishers keeps a retry from being counted again.
	publishers map[packet.Publisher]counted
}

// counted is a publisher's last counters that were offered and accepted.
type counted struct{ offered, accepted uint64 }

func (t *Tally) at(now time.Duration) *Second {
	second := int64(now / time.Second)
	for t.newest = max(t.newest, second-int64(len(t.seconds))); t.newest < second; {
		t.newest++
		t.seconds[t.newest%int64(len(t.seconds))] = Second{}
	}
	return &t.seconds[t.newest%int64(len(t.seconds))]
}

// Offered counts a publisher's updates after one counter and up to another.
func (t *Tally) Offered(now time.Duration, publisher packet.Publisher, after, last uint64) {
	if t.publishers == nil || len(t.publishers) >= mostPublishers {
		t.publishers = map[packet.Publisher]counted{}
	}
	c := t.publishers[publisher]
	if after = max(after, c.offered); last > after {
		t.publishers[publisher] = counted{last, c.accepted}
		t.at(now).Offered += int(last - after)
	}
}

// Accepted counts one update. A repeat of one from before the tally began has been taken for new, and is taken back.
func (t *Tally) Accepted(now time.Duration, publisher packet.Publisher, counter uint64, repeat bool) {
	c, known := t.publishers[publisher]
	first := known && counter > c.accepted
	if first {
		t.publishers[publisher] = counted{c.offered, counter}
	}
	if second := t.at(now); !repeat {
		second.Accepted++
		return
	}
	for at := t.newest; first && at >= max(t.newest-historySeconds, 0); at-- {
		if second := &t.seconds[at%int64(len(t.seconds))]; second.Offered > 0 {
			second.Offered--
			return
		}
	}
}

// History returns the last whole seconds, oldest first.
func (t *Tally) History(now time.Duration) []Second {
	t.at(now)
	history := make([]Second, 0, historySeconds)
	for second := max(t.newest-historySeconds, 0); second < t.newest; second++ {
		history = append(history, t.seconds[second%int64(len(t.seconds))])
	}
	return history
}

// SetHistory fills in the rates too.
func (o *Overview) SetHistory(history []Second) {
	var sum Second
	recent := history[max(len(history)-rateSeconds, 0):]
	for _, second := range recent {
		sum = Second{sum.Offered + second.Offered, sum.Accepted + second.Accepted}
	}
	span := float64(max(len(recent), 1))
	o.History, o.Offered, o.Accepted = history, *tenths(float64(sum.Offered) / span), *tenths(float64(sum.Accepted) / span)
}
