# A bridge of the third release is not kept off spools that it cannot read
- State: fixed
- Kind: loss
- Case: N75
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTheThirdReleaseRefusesAFolderThatThisOneHasUsed` in `internal/api/bridge`

**How it showed.** A bridge of the third release started as usual in a folder of the fifth, and never sent what waited there.

**Cause.** The fifth release removed [the file that kept it out](rollback-strands-spools.md).

**Fix.** Both bridges write that file again, byte for byte as the fourth release did. The third release's `cot-in` then exits with `version mismatch`. Its `mqtt` was not run.

**Wrong turn.** At first the file passed for a database that was still being converted, so the spools made from the real one were never sent. The upgrade's tests caught that.

**Cost.** 8 KB for each session. An older `mqtt` with topics that this release never had opens another name, as a bridge of its own, and does run.
