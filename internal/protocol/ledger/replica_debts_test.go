package ledger

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/testkit/longtest"
)

func (m *mesh) owed(id int) uint64 {
	view := m.nodes[id].ledger.View()
	claimed, _ := view.Claims()
	return view.Owed(claimed, nil)
}

func (m *mesh) expectOwed(packets uint64, ids ...int) {
	m.t.Helper()
	for _, id := range ids {
		if got := m.owed(id); got != packets {
			m.t.Fatalf("node %d is owed %d packets, not %d\n%s", id, got, packets, m)
		}
	}
}

// strandWest has the east hear of the west's branch, and get none of it.
func strandWest(t *testing.T, unsent ...message.Kind) (m *mesh, west *publisher, packets uint64) {
	m, west = campsWithSpare(t)
	m.partition(3, 4, 5)
	west.publish(300)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	packets = m.status(0).Marked - m.nodes[5].ledger.term.First
	m.unheard = func(_ int, kind message.Kind) bool {
		return kind == message.KindParcel || slices.Contains(unsent, kind)
	}
	m.partition()
	m.run(5 * time.Second)
	return m, west, packets
}

func TestEveryNodeKnowsWhatABranchOwesAndHearsThatItIsPaid(t *testing.T) {
	m, west, packets := strandWest(t)
	m.restart(4)
	m.expectOwed(packets, 3, 4, 5)
	m.powerLoss(4)
	m.unheard = nil
	m.run(time.Minute)
	m.restart(5)
	m.awaitState(5, StateAccepting)
	m.start(4)
	west.post = 5
	m.settle(west)
	m.run(time.Minute)
	m.expectOwed(0, 0, 1, 2, 3, 4, 5)
}

func TestADebtThatAnotherPostHasPaidIsNotOwed(t *testing.T) {
	m, _, _ := strandWest(t)
	m.promote(0)
	m.awaitState(0, StateAccepting)
	m.unheard = nil
	m.run(time.Minute)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	m.run(time.Minute)
	m.expectOwed(0, 0, 1, 2, 3, 4, 5)
}

func TestWhatAMarkCoversBeyondAPromotionIsOwed(t *testing.T) {
	m, west := campsWithSpare(t)
	m.partition(3, 4, 5)
	west.publish(100)
	marked, mark := m.status(0).Marked, m.nodes[0].ledger.state.Mark
	m.nodes[3].ledger.Adopt(m.now, mark) // a mark floods ahead of its packets
	m.run(time.Second)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	m.run(5 * time.Second)
	m.restart(5)
	m.awaitState(5, StateAccepting)
	packets := marked - m.nodes[5].ledger.term.First
	if m.expectOwed(packets, 3, 4, 5); packets < 100 || m.nodes[5].ledger.Unclaimed() != packets {
		t.Errorf("%d of %d packets are said to be out of reach", m.nodes[5].ledger.Unclaimed(), packets)
	}
	m.partition()
	m.run(time.Minute)
	m.expectOwed(0, 0, 1, 2, 3, 4, 5)
}

func TestWhatARulingAdmitsIsOwed(t *testing.T) {
	m, _ := campsWithSpare(t)
	m.acceptApart()
	m.crash(5)
	m.revokeAt(0, 5)
	m.partition()
	m.run(time.Minute)
	m.expectOwed(0, 0, 1, 2, 3, 4)
	m.halted = true
	must(t, m.rule(0, 5, true))
	m.crash(3, 4)
	if m.run(time.Minute); m.owed(0) == 0 || m.owed(1) == 0 {
		t.Errorf("the post is owed %d packets, and a tablet %d", m.owed(0), m.owed(1))
	}
	m.halted = false
	m.start(3, 4)
	m.run(time.Minute)
	m.expectOwed(0, 0, 1, 2, 3, 4)
}

func TestAPostRemembersWhomItsPromotionWentWithout(t *testing.T) {
	m, _ := campsWithSpare(t)
	m.partition(3, 4, 5)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	passedOver := len(m.status(5).Unanswered)
	m.restart(5)
	if m.awaitState(5, StateAccepting); passedOver < 2 || len(m.status(5).Unanswered) != passedOver {
		t.Errorf("it went without %d, and after a restart lists %v", passedOver, m.status(5).Unanswered)
	}
}

func TestAnUpgradeDoesNotClearTheListOfThoseThatAPromotionWentWithout(t *testing.T) {
	m, _ := campsWithSpare(t)
	m.partition(3, 4, 5)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	passedOver, post := len(m.status(5).Unanswered), m.nodes[5].ledger
	post.state.PassedOver, post.state.KeepsMarks = nil, false // as an earlier release saved it
	post.saveState(nil)
	m.run(time.Second)
	for range 2 {
		m.restart(5)
		if m.awaitState(5, StateAccepting); passedOver < 2 || len(m.status(5).Unanswered) != passedOver {
			t.Errorf("it went without %d, and after the upgrade lists %v", passedOver, m.status(5).Unanswered)
		}
	}
}

func TestAClaimThatNoMarkProvesEndsWithARevocation(t *testing.T) {
	m, _, packets := strandWest(t)
	post := m.nodes[5]
	claims := post.ledger.shelf.Claims
	claims.Claimed = claims.Claimed.With(stretch.Stretch{Branch: post.ledger.term.Parent, From: 1000, To: 1256})
	post.ledger.post.noteDebts(m.now)
	m.expectOwed(packets+256, 5)
	m.crash(1)
	m.revokeAt(5, 1)
	m.unheard = nil
	m.run(2 * time.Minute)
	m.expectOwed(0, 0, 2, 3, 4, 5)
}

func TestAMarkThatComesAfterThePromotionIsOwedToo(t *testing.T) {
	m, west := campsWithSpare(t)
	m.partition(3, 4, 5)
	west.publish(100)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	m.run(time.Second)
	m.nodes[3].ledger.Adopt(m.now, m.nodes[0].ledger.state.Mark) // as from a stick
	m.nodes[3].step()
	m.run(5 * time.Second)
	m.expectOwed(m.status(0).Marked-m.nodes[5].ledger.term.First, 3, 4, 5)
}

func TestAClaimOutlastsItsHolderAtThePost(t *testing.T) {
	m, _, packets := strandWest(t)
	m.partition(3, 4, 5)
	for _, n := range m.nodes[3:] { // as for a branch that an earlier release stranded
		n.ledger.state.Marks = nil
	}
	m.run(time.Minute)
	m.restart(5)
	m.awaitState(5, StateAccepting)
	if m.expectOwed(packets, 5); m.nodes[5].ledger.Unclaimed() != packets {
		t.Error("the post does not warn of it")
	}
}

// The mark of an earlier release's branch makes no debt by itself, so the claim is all that the post has.
func TestAClaimThatAMarkCoversOutlastsARevocation(t *testing.T) {
	m, _, packets := strandWest(t)
	m.partition(3, 4, 5)
	m.run(time.Minute)
	m.revokeAt(5, 2)
	m.run(time.Minute)
	m.restart(5)
	m.awaitState(5, StateAccepting)
	view := m.nodes[5].ledger.View()
	if claimed, _ := view.Claims(); view.Outstanding(claimed, nil) != packets {
		t.Errorf("of %d packets, the post remembers the claim of %v", packets, claimed)
	}
}

func TestAClaimOnABranchThatAnEarlierReleaseShelvedOutlastsARevocation(t *testing.T) {
	m, _, packets := strandWest(t, message.KindRepayment) // no post of that release says where its marks ended
	m.partition(3, 4, 5)
	m.offer(5, 'e', 1, []byte("after the fork"))
	for _, n := range m.nodes[3:] {
		n.ledger.state.Marks = nil
	}
	m.run(time.Minute)
	post := m.nodes[5].ledger
	m.forkInTheThirdRelease(post)
	m.revokeAt(5, 2)
	m.run(time.Minute)
	m.expectOwed(packets, 5)
}

func TestAnyNumberOfBranchesAreRepaid(t *testing.T) {
	longtest.Only(t)
	m, west := campsWithSpare(t)
	m.wallClock = func() time.Time { return time.Unix(1e9, 0).Add(m.now) }
	for split := range 15 {
		west.post = 5 * (split % 2)
		next := 5 - west.post
		m.partition(3, 4, 5)
		west.publish(uint64(20 - split))
		m.promote(next)
		m.awaitState(next, StateAccepting)
		m.partition()
		west.post = next
		m.run(20 * time.Second)
		m.expectOwed(0, 0, 1, 2, 3, 4, 5)
	}
}

func TestATabletCanMakeUpNeitherADebtNorARepayment(t *testing.T) {
	m, _, packets := strandWest(t)
	liar, branch := m.nodes[3].ledger, m.nodes[5].ledger.term.Parent
	liar.tellOthers(nil, 0, message.Encode(message.Debt{}, liar.keys.Sign(message.Mark{Term: branch, Packets: 5000}, nil)), control.Now)
	liar.tellOthers(nil, 0, liar.keys.Sign(message.Repayment{Term: liar.term.Term, Branch: branch, To: 5000}, nil), control.Now)
	m.run(5 * time.Second)
	m.expectOwed(packets, 4, 5)
}

// The ruling's signer is revoked by a node that missed it, so the term that recovered on its word is undone, and recovered in turn.
func TestWhatComesBackByWayOfAVoidTermIsRepaid(t *testing.T) {
	m, _ := dismissedInTheEast(t)
	m.crash(3)
	must(t, m.rule(5, 7, true))
	m.run(time.Minute)
	m.crash(4, 5, 6)
	m.partition(3)
	m.start(3)
	m.revokeAt(3, 5)
	m.partition()
	m.run(time.Minute)
	must(t, m.rule(0, 7, true))
	if m.run(time.Minute); m.status(0).Delivered != 10 || m.status(0).Term.Count == 1 {
		t.Fatalf("the updates did not come back in a new term\n%s", m)
	}
	m.expectOwed(0, 0, 1, 2, 3)
}

func TestWhatIsAcceptedAfterAnUpgradeIsOwedThoughTheSplitIsOlder(t *testing.T) {
	owedAcrossAnUpgrade(t, packet.BlockSize)
	owedAcrossAnUpgrade(t, 0)
}

func owedAcrossAnUpgrade(t *testing.T, fork uint64) {
	m := running(t, twoCamps)
	m.makeSpare(5)
	both := m.publisher('a')
	both.publish(fork)
	m.settle(both)
	m.partition(3, 4, 5)
	m.leadApart(5, 'e', packet.BlockSize)
	const thirdRelease = 4 << 4 // its packets have the same layout, but for this
	older := map[uint64][]int{fork: {3, 4, 5}}
	if fork > 0 {
		older[fork-1] = []int{0}
	}
	for n, ids := range older {
		for _, id := range ids {
			log := m.nodes[id].ledger.log
			raw := log.Read(n, nil)
			raw[0] = raw[0]&0x1f | thirdRelease
			log.Withdraw(m.now, n, n+1)
			log.Put(m.now, n, raw)
		}
	}
	m.run(3 * time.Second)
	m.restart(0)
	m.publisher('w').publish(50)
	m.run(time.Second)
	m.crash(0, 5)
	m.partition()
	m.run(10 * time.Second)
	m.expectOwed(50, 3, 4)
}

func TestAClaimThatNobodyHasAMarkForEndsOnceEveryTabletHasAnswered(t *testing.T) {
	s := newStory(t, append(slices.Clone(twoCamps), [2]int{4, 6}), 5)
	s.publishAt(0, 10)
	leaveUnmarked(s)
	s.takeOver(5)
	s.crash(6)
	s.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	s.partition()
	post := s.nodes[5].ledger
	s.await("the claim", time.Minute, func() bool { return len(post.state.Claimed) > 0 })
	s.wipe(0)
	s.start(0)
	if s.run(time.Minute); post.Unclaimed() != 1 {
		t.Fatalf("a tablet that may have the mark is away, and the post lacks %d packets", post.Unclaimed())
	}
	s.start(6)
	if s.run(time.Minute); post.Unclaimed() != 0 {
		t.Errorf("it still lacks %d packets", post.Unclaimed())
	}
}
