# On an upgraded site, a revocation could end the warning of a missing branch, and let `export` pass
- State: fixed
- Kind: loss
- Case: N99
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestARevokedMembersClaimOnAnUpgradedSiteEndsOnlyOnTheOperatorsWord` in `internal/protocol/ledger`

**Cause.** Once every unrevoked tablet had answered without a claimed branch, [the post took the claim for a lie](revoked-liars-claim-keeps-export-failing.md). An honest holder that was revoked or wiped looks the same.

**Fix.** The post no longer guesses. It keeps the debt, and warns that no member has those packets. The operator imports them, or ends the warning with `republish --dismiss` and the revoked member's name.

**Cost.** A liar's claim takes one more command to end.
