package sim

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// freshness fails a node that claims to be fresher than it is, in every run: one that says that it was current at
// some time must have each update that any post had accepted by then. Once the history may have forked, only its own term's post counts.
type freshness struct {
	samples  int
	accepted map[uint64][]acceptance // by epoch, in order
	stays    []stay                  // by node
}

// acceptance is the highest number that a post had accepted by a sample.
type acceptance struct {
	sample int
	seq    uint64
}

// note takes in the next sample's highest number in each epoch.
func (f *freshness) note(highest map[uint64]uint64) {
	if f.accepted == nil {
		f.accepted = map[uint64][]acceptance{}
	}
	for epoch, seq := range highest {
		if seq > f.acceptedBy(epoch, f.samples) {
			f.accepted[epoch] = append(f.accepted[epoch], acceptance{f.samples, seq})
		}
	}
	f.samples++
}

func (f *freshness) acceptedBy(epoch uint64, sample int) uint64 {
	all := f.accepted[epoch]
	if later := sort.Search(len(all), func(i int) bool { return all[i].sample > sample }); later > 0 {
		return all[later-1].seq
	}
	return 0
}

// stay is a node's time in one term and one life. Its claims from before that were of another history.
type stay struct {
	epoch, life uint64
	since       time.Duration
}

// sample is due at each of the run's samples.
func (f *freshness) sample(s *Sim) {
	if f.note(s.publisher.acceptedIn); s.now%time.Second != 0 {
		return
	}
	if f.stays == nil {
		f.stays = make([]stay, len(s.hosts))
	}
	s.crew.each(func(h *host) {
		if h.second.falsehood = nil; h.running() {
			h.second.falsehood = f.judge(s, h)
		}
	})
	for _, h := range s.hosts {
		if err := h.second.falsehood; err != nil {
			h.fail(fmt.Errorf("its status is false: %w", err))
		}
	}
}

func (f *freshness) judge(s *Sim, h *host) error {
	log, at := h.node.Ledger(), &f.stays[h.number]
	if log.Epoch() != at.epoch || h.lives != at.life {
		*at = stay{log.Epoch(), h.lives, s.now}
	}
	_, live := h.node.Stale(h.clock())
	// No node can know that the clocks on its way run slow, or which way of a link is the slower.
	radio := &s.scenario.Radio
	currentAt := s.now - time.Duration(float64(live.Age)/(1-radio.ClockDrift/1e6)) - radio.Jitter
	if !live.Known || currentAt <= at.since {
		return nil
	}
	for _, epoch := range slices.Sorted(maps.Keys(f.accepted)) {
		if last := f.acceptedBy(epoch, int(currentAt/record.SampleEvery)); last > log.Delivered() && (epoch == at.epoch || !s.mayHaveForked()) {
			return fmt.Errorf("it says that it was current at %v, and lacks update %d, which was accepted by then", currentAt, last)
		}
	}
	return nil
}

func (s *Sim) mayHaveForked() bool {
	return s.usurped || slices.ContainsFunc(s.scenario.Events, func(e scenario.Event) bool { return e.Do == scenario.Promote && e.At <= s.now })
}
