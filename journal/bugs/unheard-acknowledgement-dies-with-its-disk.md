# An acknowledgement that no post has heard is lost with its tablet's disk
- State: fixed
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestTheListsOutliveTheTabletAndThePost` in `internal/lab/sim`

**Cause.** Neighbours kept copies of urgent reports, but not of acknowledgements. A receipt was of no use to them, since only one post can check it.

**Fix.** A tablet signs its *word* of each acknowledgement, and two neighbours save that. Once their link to it has ended, they hand it to the post. [The options](../what-neighbours-keep.md) are in the journal.

**Cost.** Each acknowledgement takes a signature, and one or two messages and syncs at each of two neighbours. A node keeps 2,048 words, in 1 MiB.
A tablet that has a way to the post waits up to 2 s for a confirmation first. One with no link has the only copy.
