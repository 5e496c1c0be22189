package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/facts"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/savefile"
	"tidecast/internal/protocol/store"
)

// revokeAsOfOld stops some nodes, and leaves on their disks what an earlier release's revocation did.
func (m *mesh) revokeAsOfOld(id int, lastCount uint32, heardBy ...int) {
	authority, _ := testSite(m.t, len(m.nodes))
	seed := authority.Record().SiteSeed
	old := binary.BigEndian.AppendUint32(append([]byte{1, 0, 0, 0, byte(id)}, m.nodes[id].identity.SignKey...), lastCount)
	old = append(old, ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), append([]byte("tidecast key revocation\x00"), old...))...)
	for _, at := range heardBy {
		l := m.nodes[at].ledger
		file, _, err := store.OpenValue(l.folder, l.disk, facts.FileName)
		must(m.t, err)
		file.Set(savefile.Encode(struct {
			Version int
			Facts   [][]byte
		}{savefile.Version, append(l.View().Facts(), message.Encode(message.Revocation{}, old))}), nil)
	}
	m.run(time.Second)
	m.crash(heardBy...)
}

// revokeUnsure revokes a member through a node that hears no working post.
func (m *mesh) revokeUnsure(at, id int) {
	authority, _ := testSite(m.t, len(m.nodes))
	revocation := m.nodes[at].ledger.Revocation(m.nodes[id].identity.Member)
	revocation.Unsure = true
	must(m.t, m.nodes[at].ledger.Revoke(m.now, authority.Sign(revocation)))
}

func TestAPostThatAnEarlierReleaseRevokedGetsNothingInByARestart(t *testing.T) {
	for _, early := range []bool{false, true} {
		t.Run(fmt.Sprint("its thief's term is there when the post starts: ", early), func(t *testing.T) {
			m, p := campsWithSpare(t)
			m.partition(3, 4, 5)
			tail := m.publisher('y')
			tail.publish(10) // in the term that the others know, but beyond what they know of it
			m.crash(0)
			crew := m.leadApart(5, 'c', 5)
			m.revokeAsOfOld(0, election.FirstTenure, 3, 4, 5)
			if !early {
				m.start(3, 4, 5)
			}
			m.start(0)
			thief := m.publisher('x')
			thief.publish(5)
			m.crash(0)
			m.partition()
			m.start(3, 4, 5)
			m.settleWithout(p, crew)
			m.expectWithheld(1, kept{0, 15})
			must(t, m.rule(5, 0, true))
			m.settle(p, crew, tail, thief)
		})
	}
}

func TestASpareThatAnEarlierReleaseRevokedGetsNothingInByACrewsPromotion(t *testing.T) {
	for _, lastCount := range []uint32{0, math.MaxUint32} {
		for _, post := range []int{0, 1} {
			t.Run(fmt.Sprintf("it kept the terms up to %d, and node %d leads after the upgrade", lastCount, post), func(t *testing.T) {
				m := running(t, twoCliques)
				for _, id := range []int{1, 6, 7} {
					m.makeSpare(id)
				}
				west := m.publisher('a')
				west.publish(20)
				m.settle(west)
				m.partition(4, 5, 6, 7)
				m.revokeAsOfOld(7, lastCount, 0, 1, 2, 3)
				if m.start(post, 1, 2, 3); post != 0 {
					m.promote(post)
				}
				m.awaitState(post, StateAccepting)
				m.run(time.Second)
				m.crash(post)
				m.revokeAt(2, post) // its closure outlasts it
				m.leadApart(7, 'x', 70)
				m.crash(7)
				crew := m.leadApart(6, 'c', 30)
				m.partition()
				m.settleWithout(west, crew)
				m.expectWithheld(4, kept{7, 70})
			})
		}
	}
}

// The old post has led a pocket of its own all along, and hears of the revocation before it hears of the spare's term.
func TestAPostThatARevokedKeyHadReplacedUndoesNoneOfItsTerms(t *testing.T) {
	for _, old := range []bool{false, true} {
		m := running(t, twoCliques)
		m.makeSpare(6)
		m.makeSpare(7)
		m.partition(4, 5, 6, 7)
		first := m.leadApart(7, 'b', 10)
		revocation := m.nodes[4].ledger.Revocation(m.nodes[7].identity.Member)
		m.crash(7)
		m.start(7)
		first.publish(10)
		m.run(time.Second)
		m.crash(7)
		if authority, _ := testSite(t, len(m.nodes)); old {
			m.revokeAsOfOld(7, 2*election.FirstTenure, 0)
			m.start(0)
		} else {
			revocation.Unsure = true
			must(t, m.nodes[0].ledger.Revoke(m.now, authority.Sign(revocation)))
		}
		m.run(10 * time.Second)
		second := m.leadApart(6, 'c', 5)
		m.partition()
		if m.run(time.Minute); m.settle(first, second) != 0 {
			t.Error("updates changed their numbers")
		}
	}
}

func TestAFormerPostThatIsRevokedOutOfTouchCannotTakeOver(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.crash(0)
	crew := m.leadApart(7, 'c', 10)
	m.crash(4)
	m.partition(4, 5, 6, 7)
	m.start(0)
	m.leadApart(0, 'x', 10)
	m.crash(0)
	m.partition(4)
	m.crash(1, 2, 3)
	m.start(4)
	m.revokeUnsure(4, 0)
	m.partition()
	m.run(time.Second)
	m.start(1, 2, 3)
	m.settleWithout(crew)
	m.expectWithheld(1, kept{0, 10})
}

func TestAThiefsClosureFallsWithItsKey(t *testing.T) {
	m, p := campsWithSpare(t)
	m.crash(0)
	authority, _ := testSite(t, len(m.nodes))
	thief := m.nodes[5].ledger.keys
	closure := thief.Sign(message.Closure{Key: [ed25519.PublicKeySize]byte(m.nodes[0].identity.SignKey)}, thief.Appointment)
	m.crash(5)
	m.revokeAt(1, 5)
	must(t, m.nodes[1].ledger.Revoke(m.now, authority.Revoke(0)))
	m.nodes[1].ledger.Adopt(m.now, closure)
	m.settleWithout(p)
}

// cutOffFromItsSuccessor leaves node 7 leading one tablet, unaware that node 0 has taken over, published and been lost.
func cutOffFromItsSuccessor(t *testing.T) (m *mesh, published []*publisher) {
	m = running(t, twoCliques)
	m.makeSpare(7)
	stale := m.leadApart(7, 'b', 10)
	m.settle(stale)
	m.partition(6, 7)
	honest := m.leadApart(0, 'c', 20)
	m.run(10 * time.Second)
	m.crash(0)
	return m, []*publisher{stale, honest}
}

func TestAPostThatIsCutOffClosesNoUnsureRevocation(t *testing.T) {
	for _, how := range []string{"while it runs", "before a restart", "under an earlier release"} {
		t.Run(how, func(t *testing.T) {
			m, published := cutOffFromItsSuccessor(t)
			honest := m.nodes[1].ledger.term.Term
			if how == "under an earlier release" {
				m.revokeAsOfOld(0, math.MaxUint32, 7)
			} else {
				m.revokeUnsure(6, 0)
			}
			if m.run(time.Second); how == "before a restart" {
				m.crash(7)
			}
			m.start(7)
			m.run(10 * time.Second)
			m.partition()
			if m.run(10 * time.Second); m.nodes[1].ledger.keys.Void(honest) {
				t.Fatal("the term that the site followed is undone")
			}
			m.promote(7)
			if m.settleWithout(published...); m.nodes[1].ledger.keys.Void(honest) {
				t.Error("the next post has undone it")
			}
		})
	}
}

func TestAPostClosesAnUnsureRevocationOnceItHasWitnessesAgain(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.crash(0)
	crew := m.leadApart(7, 'c', 10)
	m.partition(6, 7)
	m.run(10 * time.Second)
	m.revokeUnsure(6, 0)
	m.run(10 * time.Second)
	m.partition(4, 5, 6, 7)
	m.awaitState(7, StateAccepting)
	m.start(0)
	m.leadApart(0, 'x', 10)
	m.crash(0)
	m.partition()
	m.settleWithout(crew)
	m.expectWithheld(1, kept{0, 10})
}
