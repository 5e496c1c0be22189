# A thief's updates got in behind one that had been recovered
- State: fixed
- Kind: security
- Case: `keys4/thiefs-tail-gets-in-behind-a-recovered-update`
- Found by: an independent tester (a model)
- Test: `TestAThiefsTailIsWithheldThoughAnEarlierPartOfItsTermWasRecovered` in `internal/protocol/ledger`

**How it showed.** One update of a stolen post's term was recovered before the revocation. The thief then published 5, and the new post recovered those before it heard. They stayed, and the revoking tablet delivered them. So [K22](K22.md) was only partly fixed.

**Cause.** An adoption said that a post recovers from a term, but not how far. A revocation that knew of it let every later recovery from that term stand.

**Fix.** Before a post takes an update from beyond what it has declared of a branch, it signs another adoption, with the length that it knows the branch to have. A revocation lists those that its node knew, and any other falls, by the rule that was there.

**An option that lost.** The revocation could list the last update that was repaid. But a repayment is signed after the recovery, so a post that is stopped halfway would leave no trace. It also looks the same as one that follows `republish`.

**Cost.** One more fact for each branch that is recovered, and another whenever more of it turns up.
When such a post's term falls, all that it recovered from the stolen term is withheld, with a warning: here the honest update as well as the thief's 5. `republish` admits them together.
