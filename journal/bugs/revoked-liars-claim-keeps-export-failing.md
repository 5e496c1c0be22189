# On an upgraded site, a false claim kept `export` failing after its maker was revoked
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestARevokedMembersClaimOnAnUpgradedSiteEndsOnlyOnTheOperatorsWord` in `internal/protocol/ledger`

**Cause.** A claim is all that shows the debt of an earlier release's branch, so it [outlasts a revocation](any-revocation-ends-an-old-branchs-debt.md). It names no maker, so nothing could end a false one.

**Fix.** After a revocation the post calls every tablet afresh. Once all have answered and none has claimed anything for 20 s, [the operator can dismiss the claims](revocation-hides-an-old-branch.md).

**Not taken.** Signed claims would name their makers, but could not be merged as they flood.

**Cost.** The warning stays while any unrevoked tablet is away.
