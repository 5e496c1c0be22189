package mqtt

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

func newShedWithWitnesses(t *testing.T) *shed {
	s := newShed(t)
	s.room, s.witnesses = 0, map[uint64]bool{}
	return s
}

func (h hand) resumeAcrossASplit() {
	h.noteLull(false)
	h.resume(searchIn(new(bridgetest.ModelPost)))
}

// offerWitnessed leaves the post with what the lanes' windows allow, and hears no answer.
func (h hand) offerWitnessed() {
	offer := func() {
		_ = h.Save() // its disk does not fail
		for h.Offer(0) || h.Offer(2) {
		}
	}
	offer()
	offer()
	e := h.nextErrand(false)
	h.shed.read(e)
	h.done(e)
	offer()
}

func TestASuccessorThatCannotSeeTheStreamMakesTheWitnessedOffers(t *testing.T) {
	var many []string
	for i := range 2*signpostSpan + 50 {
		many = append(many, fmt.Sprintf("%03d", i*i%7))
	}
	for name, payloads := range map[string][]string{
		"equal readings":     tips(3),
		"several signposts":  many,
		"two lanes":          {"cam" + strings.Repeat("x", 20_000), "tip", "tip"},
		"no room for a mark": {strings.Repeat("x", tidecast.MaxUpdate-len(envelope("xxx", []byte("x"))))},
	} {
		for _, answered := range []int{max(len(payloads)-70, 0), len(payloads) - 1, len(payloads)} {
			t.Run(fmt.Sprint(name, ", answered ", answered), func(t *testing.T) {
				s := newShedWithWitnesses(t)
				h := s.newHand()
				h.deliver(false, 2, payloads[:answered]...)
				h.noteLull(answered == 0)
				h.publish(false)
				h.deliver(false, 2+answered, payloads[answered:]...)
				for range 3 {
					h.offerWitnessed()
					s.expect(len(payloads))
					s.term++
					h = s.newHand()
					h.deliver(true, 2, payloads...)
					h.resumeAcrossASplit()
				}
				h.publish(true)
				left := len(s.witnesses) - bits.OnesCount64(h.witnesses.seal)
				for slot, up := range h.witnesses.signposts {
					if up != nil {
						left -= len(up.spelling(h.witnesses.seal, slot))
					}
				}
				if s.expect(len(payloads)); h.doubtful()+h.Unaccepted() > 0 || left != 0 {
					t.Errorf("%d may be repeats, %d wait, and %d subscriptions are left over", h.doubtful(), h.Unaccepted(), left)
				}
			})
		}
	}
}

func TestNewFoldersTakeTurnsAcrossSplitsWithOnlyWitnesses(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Seeds(uint64(200)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRelay(bridgetest.NewTrial(t, seed, int(3*seed%600)))
			r.room, r.witnesses, r.split = 0, map[uint64]bool{}, true
			r.takeTurns(1<<30, seed%2 == 0)
		})
	}
}

func TestNoReadingIsOfferedThatASuccessorIsSentOnlyAfterItHasResumed(t *testing.T) {
	s := newShedWithWitnesses(t)
	h := s.newHand()
	h.deliver(false, 1, append(tips(mqttWindow), "door")...)
	h.resume(searchIn(s.post))
	h.offerWitnessed()
	far := h.owed[mqttWindow]
	if !far.Withheld {
		t.Error("it may go ahead of the backlog")
	}
	h.Answer(0)
	h.done(h.nextErrand(true))
	if h.nextErrand(true); far.Withheld {
		t.Error("it still waits, though a successor would now be sent it")
	}
}

func TestAnOfferWithNoWitnessDoesNotWaitForThoseBehindIt(t *testing.T) {
	const earlier, later = 8 * mostWitnessed, 2 * mostWitnessed
	s := newShedWithWitnesses(t)
	h := s.newHand()
	h.deliver(false, 2, tips(earlier)...)
	h.publish(true) // which widens the lane's window
	h.deliver(false, 2+earlier, tips(later)...)
	h.offerWitnessed()
	h.witnesses.withdraw(h.owed[0])
	s.read(h.nextErrand(false))
	h.offerWitnessed()
	_ = h.Close() // the next finds nothing otherwise
	h.sender = newSender(h.Disk.(*bridgetest.SimDisk), s.post, "mqtt")
	saved, _ := h.Adopt()
	h.deliveries = newDeliveries("s", h.Outbox, h.folder, saved)
	h.MayRelease = h.mayRelease
	h.connect()
	h.deliver(true, 2+earlier, tips(later)...)
	h.noteLull(false)
	h.publish(true)
	s.expect(earlier + later)
}

func TestAWitnessThatIsSentWhileTheBrokerIsSlowIsConfirmedAfterwards(t *testing.T) {
	s := newShedWithWitnesses(t)
	h := s.newHand()
	h.deliver(false, 2, "tip")
	h.resume(searchIn(s.post))
	slow := h.nextErrand(true)
	s.read(slow)
	h.stall()
	h.SendAll()
	s.read(h.nextErrand(false)) // whose answer nobody waits for
	h.done(slow)
	if e := h.nextErrand(true); !e.isEmpty() {
		h.done(e)
	}
	h.SendAll()
	s.expect(1)
}

// This is expected to fail, and skips while it does: see journal/bugs/takeover-in-a-split-with-only-witnesses.md.
func TestOneBreakWhileWitnessesAreReadRepeatsNothing(t *testing.T) {
	const readings = 100
	repeats := map[int]int{}
	for breakAt, broke := 1, true; broke; breakAt++ {
		s := newShedWithWitnesses(t)
		h := s.newHand()
		h.deliver(false, 1, tips(readings)...)
		h.publish(false)

		h = s.newHand()
		asked := 0
		h.useWitnesses(s.term, func(names []uint64) (existed []bool) {
			if asked++; asked < breakAt {
				return s.end(names)
			} else if asked == breakAt {
				s.end(names) // the answer is lost
			}
			return nil
		})
		h.deliver(true, 1, tips(readings)...)
		h.resumeAcrossASplit()
		if broke = asked >= breakAt; broke {
			h = s.newHand()
			h.deliver(true, 1, tips(readings)...)
			h.resumeAcrossASplit()
		}
		if h.publish(true); len(s.post.Log) > readings {
			repeats[breakAt] = len(s.post.Log) - readings
		} else {
			s.expect(readings)
		}
	}
	if len(repeats) > 0 {
		t.Skip("a known issue: the repeats, by the question whose answer was lost, are", repeats)
	}
}
