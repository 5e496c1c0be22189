# Small tablets dropped the last honest copy of a branch
- State: fixed
- Kind: loss
- Case: `remains/small-tablets-delete-what-a-thief-recovered`
- Found by: a tester (a model)
- Test: `TestNoLimitOnRoomOutranksWhatAThiefHasRecovered` in `internal/protocol/ledger`

**How it showed.** Two tablets with a quota of 40 MB held the 5,000 updates of a post that was then destroyed. A thief recovered them and was revoked, and only 2,048 came back.

**Cause.** A holder keeps a recovered branch in case the recovering term proves void. It let go of that copy in three places once it passed an allowance, on no evidence but the recovering post's.

**Fix.** One rule now guards all three. The copy may go only if the post that made the branch answers the roll, or has itself recovered it, or if this node has. Otherwise the log sheds for it, and the tablet goes over its quota.

**What it cost.** After the loss of a post with a branch, its tablets keep that branch for good. One whose disk cannot hold it beside two segments stops storing, and says so. An answer shows that the old post is back, and not that its disk still has the branch.
