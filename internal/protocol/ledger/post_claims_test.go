package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/stretch"
)

// forkInTheThirdRelease makes the first packet of a post's term look like that release's.
func (m *mesh) forkInTheThirdRelease(post *Ledger) uint64 {
	const thirdRelease = 4 << 4
	fork := post.term.First
	raw := post.log.Read(fork, nil)
	raw[0] = raw[0]&0x1f | thirdRelease
	post.log.Withdraw(m.now, fork, fork+1)
	post.log.Put(m.now, fork, raw)
	return fork
}

// On a branch of an earlier release a claim is all that shows a debt, and a revoked holder may have told the truth.
func TestARevokedMembersClaimOnAnUpgradedSiteEndsOnlyOnTheOperatorsWord(t *testing.T) {
	m, _ := campsWithSpare(t)
	m.crash(0)
	m.leadApart(5, 'e', 1)
	m.start(0)
	m.run(time.Minute)
	post := m.nodes[5].ledger
	fork := m.forkInTheThirdRelease(post)

	liar := m.nodes[1].ledger.shelf.Claims
	liar.Claimed = stretch.Set{{Branch: post.term.Parent, From: fork, To: fork + 256}}
	liar.Review()
	m.run(2 * time.Minute)
	m.expectOwed(256, 5)
	m.crash(1, 0)
	m.revokeAt(5, 1)
	m.run(2 * time.Minute)
	post.DismissClaims(m.now)
	m.expectOwed(256, 5) // node 0 may hold them
	m.start(0)
	m.run(time.Minute)
	m.expectOwed(256, 5)
	post.DismissClaims(m.now)
	if m.expectOwed(0, 5); post.Unclaimed() > 0 {
		t.Error("the post still warns")
	}
}
