# A reader of shed history took the live run back, which stopped the post and starved other readers
- State: fixed
- Kind: hang
- Case: `storage/reader-of-shed-history-stops-the-post`, `mesh/readers-of-shed-history-starve`, `mesh/late-tablet-behind-small-quota-crawls`
- Found by: an independent tester (a model)
- Test: `TestReadersOfShedHistoryAreAllServedAndLeaveTheLiveRunAlone` and `TestWhenANodePressesForAStarvedReader` in `internal/protocol/ledger/backlog`

To give a starved reader the links, a tablet took its live run back to that reader's place. That had three faults.

| what happened | why | now |
| --- | --- | --- |
| The post accepted 0 of 200 a second, long after the reader had gone | Nothing brought the run forward again, and the tablet was no witness meanwhile | 233 a second |
| Two of three readers got nothing | Nothing was fetched for a reader ahead of the run | 96, 112 and 106 a second, with a stream of 80 |
| A late tablet's reader got 25 a second on a link of 300 | The choice to go back used the rate at which the tablet sends | 301 a second |

[Pressing](../pressing-for-a-gap.md) replaced going back: the run only moves forward, and the fetcher's frames go first instead. All three cases pass with it, and needed no further change.
The rough trial, which remembered where the run had left and returned there, was not needed. The first test above was added afterwards, and fails if only the hindmost reader is fetched for.
