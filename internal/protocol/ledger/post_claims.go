package ledger

import "time"

// claimLag is how long after a tablet's answer its claim may come, since it must first shelve its branch.
const claimLag = 20 * time.Second

// doubtRevokedClaims finds whether only a revoked or wiped member can have made the claims that stand. A claim names no maker,
// so the post calls every other tablet afresh, and starts again if anything is claimed meanwhile.
func (p *post) doubtRevokedClaims(now time.Duration) {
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
	}
}

// ClaimsInDoubt reports that no member holds a branch that was claimed before a revocation. The claim was a lie, or else the branch is lost.
func (l *Ledger) ClaimsInDoubt(now time.Duration) bool {
	return l.post != nil && l.post.callingClaimants && now >= l.post.claimantsSilentAt+claimLag
}

// DismissClaims is the operator's word to stop waiting for that branch. It reports whether there was one.
func (l *Ledger) DismissClaims(now time.Duration) bool {
	if !l.ClaimsInDoubt(now) {
		return false
	}
	l.state.Claimed = nil
	l.saveState(nil)
	return true
}
