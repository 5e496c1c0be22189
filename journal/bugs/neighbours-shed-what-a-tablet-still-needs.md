# A tablet falls far behind where its neighbours keep under a second of the stream
- State: fixed
- Kind: promise
- Case: trial 50007339
- Found by: the campaign
- Test: `TestWhatACurrentNeighbourLacksIsSuppliedAfterItIsShed` in `internal/protocol/ledger/backlog`, and `TestATabletKeepsUpBesideNeighboursThatKeepHalfASecond` in `internal/lab/campaign`, which runs trial 50007339 with no excuse

**How it showed.** Tablets keep two segments of 256 packets, and the stream is 1,200 a second. The tablet whose links are the cut falls a second behind, its neighbours shed what it needs, and it gets 5% of its due. Nothing is lost.

**How it came back.** The trial had been kept as cured. It failed again when shedding began to ask for more proof (36%), and further with the governor's changes (5%). Undoing the first alone gave 12%. Undoing both passed.
But it had passed by luck. Under seeds 1 to 6, the code before those changes failed five times (15 to 59%), and the code after them twice (28 and 57%). So they were kept, and the bug was reopened.

**Cause.** Two rules disagreed. The post lets a current tablet lag by about two seconds, and a quota let its neighbours delete what was half a second old. The tablet then fetched whole the blocks that it had
nearly finished, on links that were already full. [Pressing](../pressing-for-a-gap.md#what-is-left) made that cheaper, and could not make it free.

**Fix.** A node does not take away what a current neighbour lacks. When the log sheds such packets they stay in memory, and the scheduler goes on sending them, until that neighbour has them or stops being current.
They count for no receipt and no claim. The trial went from a share of 0.05 and 48 s to 0.98 and 1.2 s. Seeds 1 and 2 get 0.97.

| other option | why not |
| --- | --- |
| Never shed the last 6,000 packets | It overrides small quotas. With real segments it never acts, so it would only hide the fault from the campaign. |
| Put off shedding while a neighbour lacks the segment | A neighbour could then fill this node's disk. |
| Feed fetched packets to the scheduler's decoder | Not built. A missed block would still stand for 0.3 s and a search. |

**Cost.** Up to 24,576 packets (29 MB) of memory, which are read from the log at once. That needs a current neighbour that lacks a segment which is being shed. With real segments it takes a stream of over 10,000 packets/s.

**The trial alone does not guard the fix.** After later changes, a second reader switched the fix off, and the trial still got 0.98. The first test then failed.
