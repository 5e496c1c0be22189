# A stolen post's key, even a revoked one, could make every node keep pieces of books and ballots without limit
- State: fixed
- Kind: security
- Case: its tests
- Found by: a second reader (a model) of the books, by reading
- Test: `TestARevokedKeyAddsFewFacts`, `TestANewNodeThatAThiefReachedFirstGetsTheOldBook` and `TestAPostNearItsQuotaGivesWayToASpare` in `internal/protocol/ledger`, and `TestFactsOfEveryKindShareAKeysQuota` and `TestAFloodDoesNotHideThatATermIsVoid` in `internal/protocol/ledger/authority`

**How it showed.** A member with a changed program and a post's key could fill every node's memory and its file of facts. So could any tablet, with welcomes.

**Cause.** Old packets need their book for good, so pieces had no quota. Nor had any other fact but an envelope.

**Fix.** Each key has [one quota for facts of every kind](../a-quota-of-facts.md). A revocation is followed by an inventory of the key's facts, which need no quota, and which leaves it room for only 1,024 others.

**Cost.** An honest key stops leading after some 4,000 starts.
