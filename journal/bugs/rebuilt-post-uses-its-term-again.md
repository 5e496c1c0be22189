# A rebuilt post opened a second term 1
- State: fixed
- Kind: promise
- Case: `branches/rebuilt-post-uses-its-term-again`
- Found by: an independent tester (a model)
- Test: `TestARebuiltPostOpensAHigherTerm` in `internal/protocol/ledger`

A post that was rebuilt during term 1 opened another term 1, half of the time.

**Cause.** It bid before it had heard anything, and bid again only if outbid. Between equal counts, a random nonce decides.

**Fix.** No term opens with a count that the history beneath it already has: the candidate bids again. That holds for a promoted spare too. It costs one more poll.
