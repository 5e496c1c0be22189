# A change of mind at a cut-off spare overruled a later `--dismiss`
- State: fixed
- Kind: security
- Case: `rulings2/dismiss-is-undone-by-a-change-of-mind-at-a-spare`
- Found by: an independent tester (a model)
- Test: `TestADismissalOutranksAChangeOfMindThatHadNotHeardOfIt` in `internal/protocol/ledger`

**How it showed.** A cut-off spare dismissed a thief's updates, and then republished them. A later `--dismiss` at the post lost to that.

**Cause.** Both dismissals had serial 1,024, and the spare's next ruling 1,025.

**Fix.** Dismissals that share a serial each count as 32 higher for every other. So only a ruling that has heard of them all comes after.

**Cost.** A side that has dismissed more often than the other, and then republishes, still wins. The manual says so.
