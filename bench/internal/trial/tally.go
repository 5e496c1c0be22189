package trial

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

const (
	// mostDrift is how fast a node's delay may grow, in seconds a second. Without this limit a short
	// run could pass at well over the system's capacity, by filling 5 s of queues.
	mostDrift = 0.01
	// hopelessDelay, held by one node's prefix, ends a trial early. In the judged time it would make 5 s
	// of updates late, and in the warm-up it is a backlog that no system near its limit clears.
	hopelessDelay = 2 * DelayLimit
)

// Tally holds a trial's updates, and when each node's gap-free prefix reached each. It puts arrivals in
// order and drops repeats, so a system need do neither. It is safe for concurrent use.
type Tally struct {
	terms   Terms
	seed    uint64
	offered []time.Duration // by counter-1, as are hashes and prefixes
	hashes  []uint64
	feed    *scenario.Feed

	mu    sync.Mutex
	nodes []receiver
	// messages has the counters in each message of a feed, by its hash. Peers are spared expanding them.
	messages map[uint64][2]uint64
	err      error
}

type receiver struct {
	prefix []time.Duration
	ahead  map[uint64]bool // counters that arrived after a gap
}

// NewTally returns the tally for a trial's Scenario.
func NewTally(s *scenario.Scenario, terms Terms) *Tally {
	t := &Tally{terms: terms, seed: s.Seed, feed: s.Load[0].Feed, messages: map[uint64][2]uint64{}, nodes: make([]receiver, s.Nodes)}
	for pile := s.NewPile(); ; {
		update, due := pile.Take(s.Duration - 1)
		if !due {
			break
		}
		t.offered, t.hashes = append(t.offered, update.Offered), append(t.hashes, record.Hash(update.Body))
	}
	for node := range t.nodes {
		t.nodes[node].ahead = map[uint64]bool{}
	}
	return t
}

// message holds the updates from first to last.
func (t *Tally) message(s *squeezer, first, last uint64) (message []byte, err error) {
	var updates [][]byte
	for counter := first; counter <= last; counter++ {
		if t.feed == nil {
			message = scenario.Payload(message, t.seed, counter, UpdateBytes)
		} else {
			updates = append(updates, t.feed.Update(t.seed, counter-1))
		}
	}
	if t.feed != nil {
		message, err = s.message(first, updates)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.messages[record.Hash(message)] = [2]uint64{first, last}
	}
	return message, err
}

// Offer publishes the updates, each message when its last is due. A message has batch of them, or as many of a feed's
// as take that room. It returns at the trial's end, or as soon as the trial is lost.
func (t *Tally) Offer(trial *Trial, start time.Time, batch int, publish func(message []byte) error) error {
	toAFrame, err := trial.UpdatesToAFrame()
	if err != nil {
		return err
	}
	var s squeezer
	counter := uint64(0)
	for due := range slices.Chunk(t.offered, max(1, int(float64(batch)*toAFrame))) {
		time.Sleep(time.Until(start.Add(due[len(due)-1])))
		if t.hopeless(time.Since(start)) {
			return nil
		}
		message, err := t.message(&s, counter+1, counter+uint64(len(due)))
		if counter += uint64(len(due)); err != nil {
			return err
		}
		if err := publish(message); err != nil {
			return fmt.Errorf("publishing update %d: %w", counter, err)
		}
	}
	time.Sleep(time.Until(start.Add(t.terms.End())))
	return nil
}

func (t *Tally) hopeless(now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.nodes[1:], func(r receiver) bool {
		return len(r.prefix) < len(t.offered) && now-t.offered[len(r.prefix)] > hopelessDelay
	})
}

// GotMessage records that a node's application got a message made by Offer.
func (t *Tally) GotMessage(node int, at time.Duration, message []byte) {
	if t.feed != nil {
		t.mu.Lock()
		counters, published := t.messages[record.Hash(message)]
		t.mu.Unlock()
		for counter := counters[0]; published && counter <= counters[1]; counter++ {
			t.Got(node, at, counter, t.hashes[counter-1])
		}
		if !published {
			t.Got(node, at, 0, 0) // which is no update
		}
		return
	}
	for update := range slices.Chunk(message, UpdateBytes) {
		t.Got(node, at, scenario.PayloadCounter(t.seed, update), record.Hash(update))
	}
}

// Got records that a node's application got bytes with that record.Hash as the update with that counter.
func (t *Tally) Got(node int, at time.Duration, counter, hash uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if counter-1 >= uint64(len(t.hashes)) || hash != t.hashes[counter-1] {
		t.err = fmt.Errorf("node %d got bytes that were not published, as update %d", node, counter)
		return
	}
	r := &t.nodes[node]
	if counter > uint64(len(r.prefix)) {
		r.ahead[counter] = true
	}
	for next := uint64(len(r.prefix)) + 1; r.ahead[next]; next++ {
		delete(r.ahead, next)
		r.prefix = append(r.prefix, at)
	}
}

// Outcome is a trial's verdict, with the worst node's figures.
type Outcome struct {
	KeptUp bool `json:"kept_up"`
	// P99S counts from the offer. An update not delivered by the end counts as taking the whole trial.
	P99S float64 `json:"p99_s"`
	// Drift is the growth of the median delay from the first quarter of the judged time to the last, in
	// seconds a second.
	Drift float64 `json:"drift"`
	// StallS is the p99 of how late the process woke from a sleep. Only runs in real time have it.
	StallS float64 `json:"stall_s,omitempty"`
}

// Judge gives the verdict, or an error if any node got wrong bytes.
func (t *Tally) Judge() (Outcome, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from, _ := slices.BinarySearch(t.offered, Idle+t.terms.WarmUp)
	to, _ := slices.BinarySearch(t.offered, Idle+t.terms.WarmUp+t.terms.Judged)
	quarter := (to - from) / 4
	if quarter == 0 {
		return Outcome{}, fmt.Errorf("%d updates in the judged time are too few to judge", to-from)
	}
	var worst Outcome
	for _, r := range t.nodes[1:] {
		delays := slices.Repeat([]time.Duration{t.terms.End()}, to-from)
		for i := from; i < min(to, len(r.prefix)); i++ {
			if r.prefix[i] <= t.terms.End() {
				delays[i-from] = r.prefix[i] - t.offered[i]
			}
		}
		growth := Quantile(delays[len(delays)-quarter:], 0.5) - Quantile(delays[:quarter], 0.5)
		worst.Drift = max(worst.Drift, growth.Seconds()/(0.75*t.terms.Judged.Seconds()))
		worst.P99S = max(worst.P99S, Quantile(delays, 0.99).Seconds())
	}
	worst.KeptUp = worst.P99S < DelayLimit.Seconds() && worst.Drift <= mostDrift
	return worst, t.err
}

// Quantile is the time that a share q of the times are under, for q below 1.
func Quantile(times []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(times))[int(q*float64(len(times)))]
}
