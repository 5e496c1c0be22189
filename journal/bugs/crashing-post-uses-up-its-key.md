# A post that keeps crashing uses up its key, and never leads again

- State: open
- Kind: hang
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestFactsOfEveryKindShareAKeysQuota`, which pins the limit

**How it shows.** By arithmetic. A tester (a model) started one post 2,305 times in 29 minutes, and it still accepted.

**Cause.** Each term is a few facts, which every node keeps for good, and [a key may sign 12,288](../a-quota-of-facts.md).
