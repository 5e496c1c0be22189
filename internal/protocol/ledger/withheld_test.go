package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/withheld"
	"tidecast/internal/testkit/longtest"
)

// acceptApart has node 5 promoted out of the post's reach, and accept 100 updates over two terms.
func (m *mesh) acceptApart() *publisher {
	m.partition(3, 4, 5)
	m.promote(5)
	p := m.publisher('e')
	p.post = 5
	p.publish(60)
	m.crash(5)
	m.start(5)
	p.publish(40)
	m.run(3 * time.Second)
	return p
}

// kept is a member whose updates await a ruling, and how many of them a node has.
type kept struct {
	holder site.ID
	here   uint64
}

func (m *mesh) expectWithheld(id int, want ...kept) {
	m.t.Helper()
	var got []kept
	for _, w := range m.nodes[id].ledger.Withheld() {
		if w.Open {
			got = append(got, kept{w.Holder, w.Here})
		}
	}
	if !slices.Equal(got, want) {
		m.t.Fatalf("node %d lists %v as withheld, not %v\n%s", id, got, want, m)
	}
}

func (m *mesh) rule(at int, holder site.ID, publish bool) error {
	n := m.nodes[at]
	defer n.step()
	for _, w := range n.ledger.Withheld() {
		if w.Holder != holder {
			continue
		}
		if publish {
			if err := n.ledger.CopyWithheld(m.now, w); err != nil {
				return err
			}
			n.step()
			m.await("end of the copy", time.Minute, func() bool { return !n.ledger.Copying(m.now) })
		}
		return n.ledger.Rule(m.now, w, publish)
	}
	return ErrNothingWithheld
}

func TestWithheldUpdatesOfARevokedSpareAreShownAndPublishedOnTheOperatorsWord(t *testing.T) {
	m, west := campsWithSpare(t)
	east := m.acceptApart()
	m.revokeAt(0, 5)
	m.crash(5)
	m.partition()
	m.run(30 * time.Second)
	m.powerLoss(3, 4)
	m.start(3, 4)
	m.settle(west)
	m.expectWithheld(0, kept{5, 0})
	m.expectWithheld(4, kept{5, 100})
	if m.rule(4, 5, true) == nil || !errors.Is(m.rule(0, 3, true), ErrNothingWithheld) {
		t.Error("a tablet has ruled, or the post has ruled on nothing")
	}

	must(t, m.rule(0, 5, false))
	m.run(30 * time.Second)
	m.expectWithheld(4)
	m.settle(west)
	must(t, m.rule(0, 5, true))
	if recovered := m.settle(west, east); recovered != 100 {
		t.Errorf("%d were recovered", recovered)
	}
}

func TestWithheldUpdatesStaySoOnTheWordOfTheRevoked(t *testing.T) {
	m, west := campsWithSpare(t)
	m.acceptApart()
	thief := m.nodes[5]
	ruling := thief.ledger.notary.Sign(thief.identity.SignSecret, message.Blanket{Term: m.status(5).Term, Publish: true}, thief.identity.Post.Appointment)
	m.nodes[4].ledger.Adopt(m.now, ruling)
	m.revokeAt(0, 5)
	m.crash(5)
	m.partition()
	m.run(time.Minute)
	m.settle(west)
	m.expectWithheld(4, kept{5, 100})
}

func TestWithheldUpdatesUnderTheSharedKeyReturnUnaskedWithTheirSpare(t *testing.T) {
	m, shared := sharedKeyMesh(t)
	authority, _ := testSite(t, len(m.nodes))
	west := m.publisher('a')
	west.publish(20)
	m.settle(west)
	east := m.acceptApart()
	post := m.nodes[0].ledger
	must(t, post.Appoint(m.now, authority.Appoint(m.nodes[0].identity.Member)))
	must(t, post.Revoke(m.now, authority.Sign(site.Revocation{ID: site.Nobody, Key: shared, Known: post.keys.KnownTerms(shared)})))
	west.publish(20)
	m.partition()
	m.run(10 * time.Second)
	m.expectWithheld(0, kept{5, 0}) // anybody could have signed them

	m.powerLoss(5)
	m.start(5)
	must(t, post.Appoint(m.now, authority.Appoint(m.nodes[5].identity.Member)))
	if recovered := m.settle(west, east); recovered != 100 {
		t.Errorf("%d were recovered", recovered)
	}
	m.expectWithheld(0)
}

func TestASpareAdmitsNoOtherPacketsOfItsOwnTerm(t *testing.T) {
	m, shared := sharedKeyMesh(t)
	authority, _ := testSite(t, len(m.nodes))
	m.acceptApart()
	post, own := m.nodes[0].ledger, m.nodes[5].ledger.term
	must(t, post.Appoint(m.now, authority.Appoint(m.nodes[0].identity.Member)))
	must(t, post.Revoke(m.now, authority.Sign(site.Revocation{ID: site.Nobody, Key: shared, Known: post.keys.KnownTerms(shared)})))
	must(t, post.Appoint(m.now, authority.Appoint(m.nodes[5].identity.Member)))
	m.partition()
	m.await("the spare's word", time.Minute, func() bool { return !post.terms.Withholds(own.Term, own.First) && post.keys.Void(own.Term) })
	other := func(uint64) []byte { return []byte("never seen") }
	if unproven, _ := post.terms.Unproven(own.Term, own.First, other); len(unproven) == 0 {
		t.Error("its word has no sums")
	}
}

// The post is lost, and the only mark of its last updates is the void term's.
func TestAVoidTermsMarkCountsForWhatCameBeforeIt(t *testing.T) {
	m, p := campsWithSpare(t)
	m.crash(0)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	m.offer(5, 'x', 1, []byte("x from a thief"))
	m.run(time.Second)
	m.crash(5)
	authority, _ := testSite(t, len(m.nodes))
	must(t, m.nodes[1].ledger.Revoke(m.now, authority.Sign(site.Revocation{ID: 5, Key: m.nodes[5].identity.SignKey})))
	m.run(5 * time.Second)
	m.wipe(2)
	m.nodes[2].reader = reader{}
	m.start(2)
	m.settle(p)
}

func TestAVoidTermsMarkCannotRunAheadOfThePost(t *testing.T) {
	m, p := campsWithSpare(t)
	thief, misled := m.nodes[5], m.nodes[4].ledger
	m.partition(4, 5)
	m.revokeAt(0, 5)
	opening := message.Opening{Term: TermID{Count: 2 * tenureLength, Nonce: 1}, Parent: m.status(0).Term, Holder: 5, First: 1 << 30}
	misled.Adopt(m.now, thief.ledger.notary.Sign(thief.identity.SignSecret, opening, thief.identity.Post.Appointment))
	misled.Adopt(m.now, thief.ledger.notary.Sign(thief.identity.SignSecret, message.Mark{Term: opening.Term, Packets: 1 << 31}, nil))
	m.crash(5)
	m.partition()
	p.publish(20)
	m.settle(p)
	for id := range 5 {
		if m.status(id).Marked != 40 {
			t.Fatalf("node %d has the wrong mark\n%s", id, m)
		}
	}
}

func TestAFalseSightingAdmitsNothingThatAThiefPublishesAfterARuling(t *testing.T) {
	for _, ruler := range []int{0, 2} {
		m := running(t, twoCliques)
		m.makeSpare(2)
		m.makeSpare(7)
		m.partition(4, 5, 6, 7)
		m.revokeAt(0, 7)
		crew := m.leadApart(7, 'c', 10)
		m.partition(5, 6, 7)
		m.run(10 * time.Second)
		m.nodes[1].ledger.docket.Heard(control.MaxPorts, message.Encode(message.Sighting{Term: m.status(7).Term, Packets: 1000, Updates: 1000}, nil))
		m.run(time.Second)
		must(t, m.rule(ruler, 7, true))
		m.await("the first updates", time.Minute, func() bool { return m.status(0).Delivered == 10 })
		m.leadApart(7, 'x', 3)
		m.crash(7)
		m.partition()
		m.settleWithout(crew)
	}
}

// A thief with a changed program can sign the later packets first, and fill in the others once the operator has ruled.
func TestARulingAdmitsNothingOfWhatItsSignerCouldNotGet(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	crew := m.leadApart(7, 'c', 300)
	m.crash(5, 6, 7)
	m.nodes[4].ledger.log.Withdraw(m.now, packet.BlockSize, 2*packet.BlockSize)
	m.partition()
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, true))
	m.run(time.Minute)
	admitted := m.status(0).Delivered
	m.start(5, 6)
	if m.run(time.Minute); admitted < 200 || admitted == 300 || m.status(0).Delivered != admitted {
		t.Fatalf("%d updates came back, and then %d", admitted, m.status(0).Delivered)
	}
	m.expectWithheld(0, kept{7, 0})
	if counted := m.nodes[0].ledger.Withheld()[0].Updates; counted != packet.BlockSize {
		t.Errorf("the warning counts %d updates", counted)
	}
	m.expectOwed(packet.BlockSize, 0, 1)
	must(t, m.rule(0, 7, true))
	m.settleWithout(crew)
	m.expectWithheld(0)
	m.expectOwed(0, 0, 1)
}

func TestRepublishingWhatIsBackAlreadyRaisesNoWarning(t *testing.T) {
	m, admitted := dismissedInTheEast(t)
	for _, publish := range []bool{true, false, true} {
		must(t, m.rule(0, 7, publish))
		m.settleWithout(admitted)
		if m.expectWithheld(0); !m.nodes[0].ledger.Withheld()[0].Back || !m.nodes[5].ledger.Withheld()[0].Back {
			t.Error("a dismissal would not be told that it is too late")
		}
	}
}

func TestWithheldUpdatesCanBeRepublishedOnceTheirHoldersHaveLeft(t *testing.T) {
	m, west, east := withheldInReach(t)
	m.crash(3, 4)
	must(t, m.rule(0, 5, true))
	m.settle(west, east)
}

func TestARulingWaitsForAllOfALongBranch(t *testing.T) {
	longtest.Only(t)
	republishLongBranch(t, false)
}

func TestALongBranchNeedsNoHolderOnceAPostWithRoomHasRuled(t *testing.T) {
	republishLongBranch(t, true)
}

func republishLongBranch(t *testing.T, roomy bool) {
	m := running(t, twoCliques)
	if !roomy {
		m.nodes[0].disk.SetCapacity(2_200_000)
	}
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	m.pace = 64
	crew := m.leadApart(7, 'c', withheld.MostUnasked+500)
	m.crash(7)
	m.partition()
	m.run(30 * time.Second)
	if copied := m.nodes[0].ledger.docket.Copied(); copied == 0 || copied > withheld.MostUnasked {
		t.Errorf("the post has copied %d packets unasked", copied)
	}
	must(t, m.rule(0, 7, true))
	if shelved := m.nodes[0].ledger.shelf.Held().Count(); roomy {
		m.crash(4, 5, 6)
	} else if shelved > withheld.MostUnasked+packet.BlockSize {
		t.Errorf("the post has put %d packets on its shelf, and may have no room left to publish them", shelved)
	}
	m.settle(crew)
}

func TestARulingEndsNoWarningOfUpdatesWhoseHoldersAreOff(t *testing.T) {
	m, west, east := withheldInReach(t)
	m.powerLoss(0, 1, 2, 3, 4)
	m.start(0, 1, 2)
	m.awaitState(0, StateAccepting)
	must(t, m.rule(0, 5, true))
	m.run(time.Minute)
	if m.expectWithheld(0, kept{5, 0}); m.owed(0) == 0 {
		t.Error("nothing is owed")
	}
	m.start(3, 4)
	m.run(10 * time.Second)
	must(t, m.rule(0, 5, true))
	m.settleWithout(west, east)
	m.expectWithheld(0)
	m.expectOwed(0, 0, 1)
}

func TestATornEndThatNobodyCanCheckKeepsNoWarningUp(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	crew := m.leadApart(7, 'c', 10)
	m.crash(5, 6, 7)
	unsigned := packet.NewPacker(m.capacity, m.status(4).Term)
	unsigned.Start(10, 10)
	unsigned.Add(packet.Record{Counter: 1, Body: []byte("never accepted")}, 0, false)
	m.nodes[4].ledger.log.Put(m.now, 10, unsigned.Append(nil))
	m.partition()
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, true))
	m.settleWithout(crew)
	m.expectWithheld(0)
	m.expectOwed(0, 0)
}

// A thief with a changed program signs other packets for the places that a spare has admitted, and an accomplice serves them.
func TestAPostPublishesJustThePacketsThatASpareHasAdmitted(t *testing.T) {
	if swapsWhatASpareAdmitted(t, 0) {
		t.Error("the thief's later packets are published")
	}
}

func TestAPostTakesNoOtherPacketForOneThatItHasCopied(t *testing.T) {
	if swapsWhatASpareAdmitted(t) {
		t.Error("the thief's later packets are published")
	}
}

// swapsWhatASpareAdmitted has some nodes out of reach until the ruling.
func swapsWhatASpareAdmitted(t *testing.T, away ...int) bool {
	lead := func(name byte) *mesh {
		m := running(t, twoCliques)
		m.makeSpare(2)
		m.makeSpare(7)
		m.partition(4, 5, 6, 7)
		m.revokeAt(0, 7)
		m.leadApart(7, name, 10)
		return m
	}
	m, again := lead('c'), lead('x').nodes[7].ledger
	m.crash(5, 6, 7)
	m.partition(away...)
	m.run(10 * time.Second)
	m.partition(0)
	must(t, m.rule(2, 7, true))
	m.run(time.Second)
	m.crash(2, 4)
	forged, err := m.nodes[1].ledger.shelf.Branch(m.now, again.term.Term)
	must(t, err)
	for n := range again.log.End() {
		forged.Put(m.now, n, again.log.Read(n, nil))
	}
	m.nodes[1].ledger.shelf.Claims.Review()
	m.partition()
	m.run(time.Minute)
	if m.status(0).Delivered > 0 {
		return true
	}
	m.start(2)
	m.await("the true updates", 2*time.Minute, func() bool { return len(m.nodes[0].reader.got) >= 10 })
	return slices.ContainsFunc(m.nodes[0].reader.got, func(u Update) bool { return u.Body[0] != 'c' })
}

// withheldInReach has 100 updates of revoked spare 5 on nodes 3 and 4, which are back in reach.
func withheldInReach(t *testing.T) (m *mesh, west, east *publisher) {
	m, west = campsWithSpare(t)
	east = m.acceptApart()
	m.revokeAt(0, 5)
	m.crash(5)
	m.partition()
	m.run(10 * time.Second)
	return m, west, east
}

// nightOff restarts every node that runs, but leaves some off.
func (m *mesh) nightOff(post int, off ...int) {
	m.run(3 * time.Second)
	var running []int
	for id, n := range m.nodes {
		if n.ledger != nil {
			running = append(running, id)
		}
	}
	m.powerLoss(running...)
	m.start(slices.DeleteFunc(running, func(id int) bool { return slices.Contains(off, id) })...)
	m.awaitState(post, StateAccepting)
}

func TestADismissalDuringACopyIsTheLaterWord(t *testing.T) {
	m, west, _ := withheldInReach(t)
	post := m.nodes[0].ledger
	listed := post.Withheld()[0]
	must(t, post.CopyWithheld(m.now, listed))
	must(t, m.rule(0, 5, false))
	if post.Copying(m.now) || post.Rule(m.now, listed, true) == nil {
		t.Error("the earlier command goes on")
	}
	m.settleWithout(west)
}

func TestADismissalOutranksRulingsToPublishThatHadNotHeardOfIt(t *testing.T) {
	m, west, _ := withheldInReach(t)
	m.makeSpare(4)
	m.partition(3, 4)
	for range 3 {
		must(t, m.rule(4, 5, true))
	}
	must(t, m.rule(0, 5, false))
	m.partition()
	m.settleWithout(west)
}

func TestADismissalOutranksAChangeOfMindThatHadNotHeardOfIt(t *testing.T) {
	m, west, east := withheldInReach(t)
	m.makeSpare(4)
	m.partition(3, 4)
	must(t, errors.Join(m.rule(4, 5, false), m.rule(4, 5, true), m.rule(0, 5, false)))
	m.partition()
	m.settleWithout(west)
	must(t, m.rule(0, 5, true))
	m.settle(west, east)
}

func TestAnEmptyTermKeepsNoDismissedUpdatesOut(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	crew := m.leadApart(7, 'c', 10)
	m.partition(5, 6, 7)
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, false))
	m.restart(7)
	m.awaitState(7, StateAccepting)
	m.run(time.Second)
	m.crash(7)
	m.partition()
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, true))
	m.expectWithheld(0)
	must(t, m.rule(0, 7, true))
	m.settle(crew)
}

func TestASecondWarningOutlastsARestart(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	m.leadApart(7, 'c', 10)
	m.partition(5, 6, 7)
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, true))
	m.leadApart(7, 'd', 3)
	m.crash(7)
	m.partition()
	m.run(10 * time.Second)
	m.nightOff(0, 5, 6)
	m.expectWithheld(0, kept{7, 0})
}

func TestAWarningOfWhatALaterTermStrandedOutlastsARestart(t *testing.T) {
	m, p := campsWithSpare(t)
	m.partition(3, 4, 5)
	p.publish(10)
	m.run(3 * time.Second)
	m.crash(0)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	authority, _ := testSite(t, len(m.nodes))
	must(t, m.nodes[5].ledger.Revoke(m.now, authority.Sign(site.Revocation{Key: m.nodes[0].identity.SignKey, Unsure: true})))
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	m.run(time.Second)
	m.partition()
	m.run(10 * time.Second)
	m.expectWithheld(4, kept{0, 0})
	m.nightOff(5, 1, 2)
	m.expectWithheld(4, kept{0, 0})
}

func TestWhatIsBackIsKnownToBeAfterARestart(t *testing.T) {
	m, west, east := withheldInReach(t)
	must(t, m.rule(0, 5, true))
	m.settleWithout(west, east)
	if m.nightOff(0); !m.nodes[0].ledger.Withheld()[0].Back {
		t.Error("a dismissal would not be told that it is too late")
	}
}

// An earlier release kept no mark of a void term.
func TestARulingThatFindsNothingEndsNoWarning(t *testing.T) {
	m, _, _ := withheldInReach(t)
	m.crash(3, 4)
	for _, n := range m.nodes[:3] {
		n.ledger.state.Marks = nil
		n.ledger.saveState(nil)
	}
	m.nightOff(0)
	must(t, m.rule(0, 5, true))
	m.expectWithheld(0, kept{5, 0})
	must(t, m.rule(0, 5, false))
	m.expectWithheld(0)
}

func TestARulingAfterAnEarlierReleasesOwesNoMoreThanThereIs(t *testing.T) {
	m, west, east := withheldInReach(t)
	post := m.nodes[0].ledger
	post.learn(m.now, nil, post.keys.Sign(message.Blanket{Term: post.keys.Suspects()[1].Term, Publish: true}, post.keys.Appointment))
	m.nightOff(0) // for the upgrade
	for _, publish := range []bool{true, false, true} {
		must(t, m.rule(0, 5, publish))
		m.settleWithout(west, east)
		m.expectOwed(0, 0)
		m.expectWithheld(0)
	}
}

func TestWhatAnEarlierReleaseAdmittedMayBeBack(t *testing.T) {
	m, _, _ := withheldInReach(t)
	m.crash(3, 4)
	m.halted = true
	post := m.nodes[0].ledger
	post.learn(m.now, nil, post.keys.Sign(message.Blanket{Term: post.keys.Suspects()[1].Term, Publish: true}, post.keys.Appointment))
	if !post.Withheld()[0].Back {
		t.Error("a dismissal would not be told that it may be too late")
	}
}
