package ledger

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/withheld"
	"tidecast/internal/testkit/longtest"
)

func TestACopyThatIsSavedOutlastsAPowerCut(t *testing.T) {
	m, west, east := withheldInReach(t)
	m.crash(3, 4)
	post := m.nodes[0].ledger
	listed := post.Withheld()[0]
	m.crash(1, 2) // so the post publishes nothing yet
	must(t, m.rule(0, 5, true))
	m.await("a saved ruling", time.Second, func() bool {
		ruling, _ := post.FactsSaved()
		copied, _ := post.CopySaved(listed)
		return ruling && copied
	})
	m.powerLoss(0)
	m.start(0, 1, 2)
	m.settle(west, east)
}

func TestACommandThatIsStoppedCutsNoOtherCopyShort(t *testing.T) {
	longtest.Only(t)
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	m.pace = 64
	crew := m.leadApart(7, 'c', withheld.MostUnasked+500)
	m.crash(7)
	m.partition()
	m.run(30 * time.Second)
	post := m.nodes[0].ledger
	stopped, patient := post.Withheld()[0], post.Withheld()[0]
	must(t, post.CopyWithheld(m.now, stopped))
	must(t, post.CopyWithheld(m.now, patient))
	post.StopCopying(stopped)
	m.nodes[0].step()
	m.await("end of the copy", time.Minute, func() bool { return !post.Copying(m.now) })
	must(t, post.Rule(m.now, patient, true))
	m.nodes[0].step()
	m.expectWithheld(0)
	m.settle(crew)
}

func TestAThiefsFloodLeavesRoomToCopyAnotherMembersUpdates(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(3)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	m.pace = 64
	m.leadApart(7, 'x', withheld.MostUnasked+500)
	m.crash(7)
	m.partition()
	m.run(30 * time.Second)

	m.partition(3, 4, 5, 6)
	m.revokeAt(0, 3)
	crew := m.leadApart(3, 'c', 10)
	m.run(10 * time.Second)
	m.crash(3)
	m.partition()
	m.run(30 * time.Second)
	m.crash(4, 5, 6)
	must(t, m.rule(0, 3, true))
	m.settleWithout(crew)
}

// The sum of that block can then never be matched.
func TestAnotherRulingFreesABlockThatWasDamagedAfterTheFirst(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(2)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	m.leadApart(7, 'c', 3*packet.BlockSize)
	term := m.status(7).Term
	m.crash(4, 6, 7)
	m.partition(0)
	m.run(time.Second)
	must(t, m.rule(2, 7, true))
	m.run(hop * 20)
	m.crash(2)
	branch, err := m.nodes[5].ledger.shelf.Branch(m.now, term)
	must(t, err)
	branch.Withdraw(m.now, 100, 101)
	m.partition()
	if m.run(time.Minute); m.status(0).Delivered != 2*packet.BlockSize {
		t.Fatalf("the other blocks are not back\n%s", m)
	}
	must(t, m.rule(0, 7, true))
	if m.run(time.Minute); m.status(0).Delivered <= 2*packet.BlockSize || m.owed(0) == 0 {
		t.Fatalf("none of the block is back, or the damage is not owed\n%s", m)
	}
}
