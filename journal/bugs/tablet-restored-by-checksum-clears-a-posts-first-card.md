# Tablets that `rsync -rc` has put back let a post's earlier card use numbers again
- State: open
- Kind: wrong
- Case: `TestTabletsRestoredByChecksumDoNotClearAPostsFirstDisk`
- Found by: review
- Test: `TestTabletsRestoredByChecksumDoNotClearAPostsFirstDisk` in `internal/protocol/ledger`

It is what is left of [the same fault with other copies](restored-tablet-clears-a-posts-first-card.md). This restore leaves the lock file alone. Its only sign is state files that were last written within 100 ms of being made, and a tablet that ran only briefly has those too.

**Tried.** Counting such a disk as unused left a post waiting after a plain restart of a young site: `TestAnOrderAcknowledgedWithNoLinkIsListedAfterEveryNodeHasRestarted` stalled in 6 runs of 8.
A tablet that saved its state file's time of birth could tell the two apart. That was not built.
