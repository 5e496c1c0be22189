# A takeover undoes a later minimum rate
- State: fixed
- Kind: wrong
- Case: `core3/takeover-undoes-a-later-minimum-rate`
- Found by: an independent tester (a model)
- Test: `TestATakeoverUndoesNoLaterMinimumRate` in `internal/protocol/ledger`

**How it shows.** `min-rate 0` succeeds at a post that is cut off. After the hand-back the old value stands again, with no warning. 89f110f passes.

**Cause.** A stand-in signed the old word again under its own term, and the later term won.

**Fix.** A repeated word names the term in which it was given, and keeps its place.

**Cost.** One more kind of stored fact.
