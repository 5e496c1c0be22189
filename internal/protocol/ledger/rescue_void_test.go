package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// The revocation is slower than the thief, so nodes follow the void term and must all come back.
func TestALateRevocationUndoesATermAndLosesNothingOfThePosts(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newMesh(t, seed, twoCamps)
			m.startAll()
			m.makeSpare(5)
			p := m.publisher('a')
			p.publish(20 + m.random.Uint64N(100))
			m.run(time.Second)
			m.partition(3, 4, 5)
			p.publish(1 + m.random.Uint64N(200))
			m.promote(5)
			m.awaitState(5, StateAccepting)
			m.offer(5, 'x', 1, []byte("x from a thief"))
			m.crash(5)
			m.partition()
			m.run(time.Duration(m.random.Int64N(int64(10*time.Second))) >> m.random.IntN(12))

			authority, _ := testSite(t, len(m.nodes))
			at := m.nodes[m.random.IntN(5)]
			must(t, at.ledger.Revoke(m.now, authority.Sign(site.Revocation{ID: 5, Key: m.nodes[5].identity.SignKey})))
			at.step()
			if seed%2 == 0 {
				m.run(time.Second)
				m.powerLoss(m.random.IntN(5))
				m.start(0, 1, 2, 3, 4)
			}
			p.publish(20)
			m.settle(p)
		})
	}
}

// The post's last updates are only on the tablets that the thief has, beneath its own.
func TestAcceptedUpdatesBeneathAVoidTermAreRecovered(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}, {2, 4}, {4, 5}, {5, 6}, {4, 6}})
	m.makeSpare(3)
	m.makeSpare(6)
	p := m.publisher('a')
	p.publish(40)
	m.settle(p)
	m.partition(4, 5, 6)
	p.publish(100)
	m.crash(0)
	m.promote(3)
	m.awaitState(3, StateAccepting)
	m.offer(3, 'x', 1, []byte("x from a thief"))
	m.crash(3)
	m.promote(6)
	m.awaitState(6, StateAccepting)
	m.revokeAt(6, 3)
	m.partition()
	if recovered := m.settle(p); recovered != 100 {
		t.Errorf("%d recovered", recovered)
	}
	m.run(time.Minute)
	m.settle(p)
}
