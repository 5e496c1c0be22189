package ledger

import "time"

// claimLag is how long after a tablet's answer its claim may come, since it must first shelve its branch.
const claimLag = 20 * time.Second

// dropRevokedClaims ends the claims that only a revoked member can have made. A claim names no maker, so the post
// calls every other tablet afresh, and starts again if anything is claimed meanwhile.
func (p *post) dropRevokedClaims(now time.Duration) {
	l := p.l
	if !l.state.RevokedSinceClaim(l.keys.Revocations()) || len(l.shelf.Claims.Claimed) > 0 && p.rescuer.Stranded() > 0 {
		p.callingClaimants = false
		return
	}
	if !p.callingClaimants {
		p.callingClaimants, p.claimantsSilentAt = true, now
		l.election.ForgetAnswers()
	}
	if p.ReviewBy(now + rollCallGap); !l.election.AllHaveEntered(now) {
		p.claimantsSilentAt = now
	} else if now >= p.claimantsSilentAt+claimLag {
		l.state.Claimed = nil
		l.saveState(nil)
	}
}
