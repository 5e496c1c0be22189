# Small tablets drop a recovered branch on the word of an old post that may no longer have it

- State: open
- Kind: loss
- Case: what is left of `remains/small-tablets-delete-what-a-thief-recovered`
- Found by: a developer (a model), as what a fix left
- Test: `TestABranchOutlastsAThiefThoughItsPostIsBackOnAnEmptyDisk` in `internal/protocol/ledger`, which has not shown it

**How it shows.** By reading. Twelve simulated stories in which the old post came back on an empty disk lost nothing. One whose disk is full has not been staged.

**Cause.** A holder keeps a recovered branch in case the recovering term proves void. [One that is short of room lets go](small-tablets-delete-what-a-thief-recovered.md) once the branch's own post answers the roll. That answer does not show that its disk still has the branch, and a full one may have dropped it too.

**What a cure needs.** The old post would prove that it has the branch, as a holder of a segment does before another sheds it.
