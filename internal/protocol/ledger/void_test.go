package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/site"
)

// The revocation is slower than the thief, so nodes follow the void term and must all come back.
func TestALateRevocationUndoesATermAndLosesNothingOfThePosts(t *testing.T) {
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
