# A revoked post sets the minimum rate
- State: fixed
- Kind: security
- Case: upgrade/revoked-post-sets-the-minimum-rate
- Found by: a tester (a model)
- Test: `TestANewPostKeepsTheMinimumRateAndARevokedOneCannotChangeIt` and `TestAPostKnowsOfAMinimumRateThatOnlyARevokedKeyHasSet` in `internal/protocol/ledger`

**How it showed.** A thief ran `min-rate 1000000` at a post that had been revoked. A tablet carried the word back, and the new post waited for nobody.

**Cause.** The word fell only with a void term, and a revocation leaves the running term standing.

**Fix.** No word of a revoked key counts. Each new post signs the standing word as it opens its term, so an honest one outlasts its first signer.

**Cost.** If the key is revoked before another has opened a term, the rate must be set again. The post warns of that.
