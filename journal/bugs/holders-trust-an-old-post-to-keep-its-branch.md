# Small tablets dropped a recovered branch on the word of an old post that no longer had it

- State: fixed
- Kind: loss
- Case: what is left of `remains/small-tablets-delete-what-a-thief-recovered`
- Found by: a developer (a model), as what a fix left
- Test: `TestABranchOutlastsAThiefThoughItsPostIsBackOnAnEmptyDisk` and `TestSmallTabletsLetGoOfARecoveredBranchOnlyIfItsPostStillHasIt` in `internal/protocol/ledger`

**How it showed.** It was found by reading, and twelve stories had lost nothing. Their branches fitted the tablets' allowance, so nothing was ever dropped. With a third segment, the old post came back on an empty disk, the thief was revoked, and accepted updates were gone.

**Cause.** A holder keeps a recovered branch in case the recovering term proves void. [One that was short of room let go](small-tablets-delete-what-a-thief-recovered.md) once the branch's own post answered the roll, whatever that had on its disk. That post also dropped its own copy when its disk was full.

**Fix.** A former post's answer to the roll has an added field, which names a stretch of its own branches that it has synced, and has room to keep. A holder lets go only of packets in that stretch. The former post never drops what it may have named, and a full one drops only the rest.

**What it cost.** That one member's answers are 31 bytes longer. One with several branches names one in each round. A former post of an earlier release names none, so its tablets keep their copies. A former post whose disk fills after it has given its word, or after a restart, stops storing and says so.
Its word is of its files as they were synced, and not of a fresh reading.
