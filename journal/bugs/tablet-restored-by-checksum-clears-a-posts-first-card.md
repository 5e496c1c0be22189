# Tablets that `rsync -rc` has put back let a post's earlier card use numbers again
- State: fixed
- Kind: wrong
- Case: `TestTabletsRestoredByChecksumDoNotClearAPostsFirstDisk`
- Found by: review
- Test: `TestTabletsRestoredByChecksumDoNotClearAPostsFirstDisk` and `TestAMemberOfThePanelLosesItsSeatOnlyIfItIsRestored` in `internal/protocol/ledger`

It was what was left of [the same fault with other copies](restored-tablet-clears-a-posts-first-card.md).

**Cause.** Only posts and spares kept an anchor. A tablet went by its files' times, and this restore leaves the lock file alone and sets no time back.

**Tried.** Counting a disk with young files as unused left a post waiting after a plain restart of a young site.

**Fix.** Every node keeps an anchor, and renames it whenever it has more to answer for: a new promise, or on the panel a new mark. A backup from before that brings an anchor with another name or time of birth, whatever the tool.

**Cost.** A member of the panel renames a file and saves its state once a second while the stream grows. Other tablets do so at a start and in each term. The anchor trails by up to a second, so the checks of file times stay.
