package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// offerAside offers an update of about that many packets under a key of its own, and does not wait for the answer.
func (s *story) offerAside(packets int, urgent bool) {
	s.published++
	body := fmt.Sprintf("%0*d", packets*testCapacity-s.random.IntN(testCapacity/2), s.published)
	s.nodes[0].ledger.Offer(s.now, Offer{Publisher: keyNumber(s.published), Counter: 1, Body: []byte(body), Urgent: urgent, Done: func(_ time.Duration, o Outcome) {
		if o.Verdict == Accepted {
			s.owed[body] = true
		}
	}})
	s.nodes[0].step()
}

// strandLargeUpdates splits the site while large updates take turns, and urgent ones overtake them. It leaves the first camp down.
func (s *story) strandLargeUpdates() {
	const steps = 40
	splitAt := s.random.IntN(steps / 2)
	for i := range steps {
		if i == splitAt {
			s.partition(0, 1, 2)
		}
		switch s.random.IntN(8) {
		case 0, 1:
			s.offerAside(1+s.random.IntN(5*packet.BlockSize), false)
		case 2:
			s.offerAside(1+s.random.IntN(3*packet.BlockSize), true)
		default:
			s.offerAside(1, s.random.IntN(2) == 0)
		}
		s.run(time.Duration(1+s.random.IntN(16)) * hop)
	}
	s.run(5 * time.Second)
	s.crash(0, 1, 2)
}

// No holder has a large update whole, but they have every packet between them. They pass by one at a time,
// while the new post restarts, and then they all stay.
func TestRandomHoldersOfLargeUpdatesLoseNoneAndEndUpEmpty(t *testing.T) {
	longtest.Only(t)
	tried := []uint64{120, 131, 132, 395, 751} // in these the post once forgot the start of an update
	for seed := range uint64(*seeds) {
		tried = append(tried, seed)
	}
	for _, seed := range tried {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, twoCamps, 5)
			s.random = newMesh(t, seed, triangle).random
			s.strandLargeUpdates()
			for start := uint64(0); start < 40*packet.BlockSize; start += packet.BlockSize {
				for _, holder := range s.random.Perm(3)[:s.random.IntN(3)] {
					for n := s.random.Uint64N(packet.BlockSize); n < packet.BlockSize; n += 1 + s.random.Uint64N(packet.BlockSize) {
						_ = store.Flip(s.nodes[holder].disk, start+n) // it may have no such packet
					}
				}
			}
			s.takeOver(5)
			s.pairs = append(slices.Clone(s.pairs), [2]int{0, 5})
			s.partition()
			for range 6 {
				holder := s.random.IntN(3)
				s.start(holder)
				s.run(time.Duration(s.random.Int64N(int64(30*time.Second))) >> s.random.IntN(4))
				if s.powerLoss(holder); s.random.IntN(3) == 0 {
					s.powerLoss(5)
					s.start(5)
				}
			}
			s.startAll()
			s.await("every update", 2*time.Minute, func() bool { s.run(time.Second); return s.lacking(5) == 0 })
			s.await("an end to the warnings", 2*time.Minute, func() bool {
				s.run(time.Second)
				return !slices.ContainsFunc(s.nodes, func(n *node) bool { return s.status(n.id).Stranded > 0 })
			})
		})
	}
}
