package sim

import (
	"fmt"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/ledger"
)

// freshness fails a node that claims to be fresher than it is, in every run: one that says that it was current at
// some time must have each update that the post of its term had accepted by then.
type freshness struct {
	accepted []ledger.Cursor // the publisher's last answer at each sample
	stays    []stay          // by node
}

// stay is a node's time in one term and one life. Its claims from before that were of another history.
type stay struct {
	epoch, life uint64
	since       time.Duration
}

// sample is due at each of the run's samples.
func (f *freshness) sample(s *Sim) {
	if f.accepted = append(f.accepted, s.publisher.lastAccepted); s.now%time.Second != 0 {
		return
	}
	if f.stays == nil {
		f.stays = make([]stay, len(s.hosts))
	}
	for _, h := range s.hosts {
		if !h.running() {
			continue
		}
		if err := f.judge(s, h); err != nil {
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
	if last := f.accepted[currentAt/record.SampleEvery]; last.Term.Nonce == at.epoch && last.Seq > log.Delivered() {
		return fmt.Errorf("it says that it was current at %v, and lacks update %d, which was accepted by then", currentAt, last.Seq)
	}
	return nil
}
