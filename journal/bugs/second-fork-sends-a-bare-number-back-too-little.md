# After a second fork, a bare number was not sent back far enough
- State: fixed
- Kind: wrong
- Case: `core/second-fork-sends-a-bare-number-back-too-little`
- Found by: an independent tester (a model)
- Test: `TestABareNumberGoesBackToWhereTheStreamNowLeavesItsBranch` in `internal/protocol/ledger`

**How it showed.** A site was split in three. A tablet left its branch for a term that forked after 30, and then for one that forked after 10. It sent `after=60` back to 30, so the reader missed 20 orders and had 20 updates twice.

**Cause.** The tablet saved where the branch had forked from the stream of that moment, and never looked again.

**Fix.** It saves the branch's term too, and works out the fork when it is asked, as it does for a whole cursor.

**Not taken.** Testing `resume` against the other ranges until it stands still. An older, unrelated branch may have used that number, and the reader would go back too far.

**Cost.** About 50 bytes in `ledger.state` for each of up to eight branches.
