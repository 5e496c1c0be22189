# A branch that had become the stream again was still called stranded
- State: fixed
- Kind: wrong
- Case: `numbers/branch-that-wins-again-is-still-called-stranded`
- Found by: an independent tester (a model)
- Test: `TestABranchThatIsTheStreamAgainSendsNobodyBack` in `internal/protocol/ledger`

**How it showed.** The west had updates 11 to 60, and the east only 11. A tablet of the west visited the east, and then the west won. For good, that tablet sent `after=50` back to 10, though there had only ever been one update 50.

**Cause.** The tablet saved the fork as it left the west. [The fix for a second fork](second-fork-sends-a-bare-number-back-too-little.md) let that move back, but never forward.

**Fix.** The fork comes from the branch's term alone. The saved one counts only while that term is unknown, or where several branches have been merged into one entry.

**Cost.** None. A node that has left over eight branches merges the oldest, and may still give a needless notice for their numbers.
