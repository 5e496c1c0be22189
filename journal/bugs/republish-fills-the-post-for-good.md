# `republish` filled the post's disk for good
- State: fixed
- Kind: hang
- Case: `rulings/republish-fills-the-post-for-good`
- Found by: an independent tester (a model)
- Test: `TestARulingWaitsForAllOfALongBranch` in `internal/protocol/ledger`

**How it showed.** 70 MB of withheld updates were republished at a post with 110 MB free. The disk filled after two thirds, and the post refused everything.

**Cause.** It came with [the copy before a ruling](false-sighting-stretches-a-ruling.md). The whole copy went to the shelf, and the log needed as much again.

**Fix.** The node keeps only the first 4,096 packets. Of every packet that it has checked it keeps a sum, and takes no other for that place. Admitting only what fits twice would have needed several commands.

**Cost.** What lies beyond those is fetched twice, and needs its holders again. The sums take 16 bytes of memory for each packet, until a restart.
