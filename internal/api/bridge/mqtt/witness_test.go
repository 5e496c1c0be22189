package mqtt

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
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
	longtest.Middling(t)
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
				left := len(s.witnesses) - 3*bits.OnesCount64(h.witnesses.seal)
				for slot, up := range h.witnesses.signposts {
					if up != nil {
						left -= 2 * len(up.spelling(h.witnesses.seal, slot))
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
	longtest.Middling(t)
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
	s.restartOnItsDisk(&h)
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

// resumeUntilABreak has the broker read only that many quarters of the bridge's requests. It reports whether the connection broke.
func (h hand) resumeUntilABreak(quarters int, payloads []string) bool {
	read := func(names []uint64) []uint64 {
		quarters -= 4
		return names[:len(names)*min(max(quarters+4, 0), 4)/4]
	}
	h.useWitnesses(h.shed.term, func(names []uint64) []bool {
		if existed := h.shed.end(read(names)); quarters > 0 {
			return existed
		}
		return nil
	}, func(names []uint64) { h.shed.subscribe(read(names)) })
	h.deliver(true, 1, payloads...)
	h.resumeAcrossASplit()
	e := h.nextErrand(false)
	h.shed.read(errand{stale: read(e.stale), seal: read(e.seal), witnesses: read(e.witnesses), spent: read(e.spent)})
	return quarters <= 0
}

func TestOneBreakWhileWitnessesAreReadRepeatsNothing(t *testing.T) {
	longtest.Middling(t)
	payloads := tips(3)
	for _, begin := range []func(hand){hand.offerWitnessed, func(h hand) { h.publish(false) }} {
		for _, folders := range [][2]int{{1, 2}, {1, 1}, {1, 0}, {0, 1}, {0, 0}} {
			for quarters, broke := 0, true; broke; quarters++ {
				t.Run(fmt.Sprint(folders, quarters), func(t *testing.T) {
					s := newShedWithWitnesses(t)
					hands := []hand{s.newHand(), s.newHand(), s.newHand()}
					hands[0].deliver(false, 1, payloads...)
					hands[0].resumeAcrossASplit()
					begin(hands[0])
					unlucky, last := hands[folders[0]], hands[folders[1]]
					for range 2 { // a connection that lasts makes the next break the first again
						unlucky.connect()
						broke = unlucky.resumeUntilABreak(quarters, payloads)
						last.connect()
						last.resumeUntilABreak(math.MaxInt, payloads)
					}
					last.publish(true)
					s.expect(len(payloads))
				})
			}
		}
	}
}

func TestNoCopyOfAWitnessOutlastsItsReading(t *testing.T) {
	payloads := tips(5)
	for quarters, broke := 0, true; broke; quarters++ {
		s := newShedWithWitnesses(t)
		first, second := s.newHand(), s.newHand()
		first.deliver(false, 1, payloads...)
		first.publish(false)
		second.deliver(true, 1, payloads[0]) // it resumes before the rest have come, so it does not find their witnesses
		second.resumeAcrossASplit()
		second.deliver(true, 2, payloads[1:]...)
		second.publish(true)
		before := len(s.post.Log)
		broke = s.newHand().resumeUntilABreak(quarters, payloads) // these are new, with the same ids
		first.connect()
		first.resumeUntilABreak(math.MaxInt, payloads)
		first.publish(true)
		s.expect(before + len(payloads))
	}
}

func TestAWitnessThatIsWithdrawnAtOnceIsInNeitherCopy(t *testing.T) {
	s := newShedWithWitnesses(t)
	first, second := s.newHand(), s.newHand()
	first.deliver(false, 1, "tip")
	first.publish(false)
	second.deliver(true, 1, "tip")
	second.resumeAcrossASplit()
	second.witnesses.withdraw(second.owed[0])
	if s.read(second.nextErrand(false)); len(s.witnesses) != 3*bits.OnesCount64(second.witnesses.seal) {
		t.Errorf("the broker has %d subscriptions", len(s.witnesses))
	}
}

// No bridge can avoid these repeats: see journal/bugs/mqtt-repeats-are-untraced.md.
func TestWhatTwoBreaksRepeatWhileWitnessesAreReadIsCounted(t *testing.T) {
	payloads := tips(3)
	for quarters, broke := 0, true; broke; quarters++ {
		s := newShedWithWitnesses(t)
		first := s.newHand()
		first.deliver(false, 1, payloads...)
		first.resumeAcrossASplit()
		first.publish(false)
		broke = s.newHand().resumeUntilABreak(quarters, payloads)
		s.newHand().resumeUntilABreak(quarters, payloads)
		last := s.newHand()
		last.resumeUntilABreak(math.MaxInt, payloads)
		last.publish(true)
		if repeats := len(s.post.Log) - len(payloads); repeats < 0 || repeats > last.doubtful() {
			t.Fatalf("after %d quarters %d came twice, and the bridge tells of %d", quarters, repeats, last.doubtful())
		}
	}
}

// A successor learns only a lower limit of an offer's turn, so its own later offers may have turns below the true one.
func TestAFolderThatComesBackKeepsItsOffersAheadOfItsSuccessors(t *testing.T) {
	s := newShedWithWitnesses(t)
	witnessOnly := func(h hand) {
		h.SendAll()
		s.read(h.nextErrand(false))
	}
	first := s.newHand()
	first.noteLull(true)
	first.deliver(false, 2, "tip")
	first.publish(true)
	first.deliver(false, 3, slices.Repeat([]string{"cam" + strings.Repeat("x", 20_000)}, 5)...)
	first.publish(true)
	first.deliver(false, 8, "door shut")
	witnessOnly(first)

	s.term++
	second := s.newHand()
	second.deliver(true, 8, "door shut")
	second.deliver(false, 9, "door open")
	second.resume(searchIn(s.post))
	witnessOnly(second)
	s.expect(6)

	s.term++
	first.connect()
	first.deliver(true, 8, "door shut", "door open")
	first.noteLull(false)
	first.publish(true)
	if s.expect(8); !strings.Contains(s.post.Log[7], "door open") {
		t.Errorf("the last two are %s", s.post.Log[6:])
	}
}
