# A tablet falls far behind where its neighbours keep under a second of the stream
- State: open
- Kind: promise
- Case: trial 50007339
- Found by: the campaign
- Test: `TestATabletKeepsUpBesideNeighboursThatKeepHalfASecond` in `internal/lab/campaign`

**How it shows.** Tablets keep two segments of 256 packets, and the stream is 1,200 a second. The tablet whose links are the cut falls a second behind, its neighbours shed what it needs, and it gets 5% of its due. Nothing is lost.

**How it came back.** The trial had been kept as cured. It failed again when shedding began to ask for more proof (36%), and further with the governor's changes (5%). Undoing the first alone gave 12%. Undoing both passed.
But it had passed by luck. Under seeds 1 to 6, the code before those changes failed five times (15 to 59%), and the code after them twice (28 and 57%). So they were kept, and the bug is open again.
The trial is still held to `durable`, `prefix` and `eventual`.

**Cause.** See [what is left of pressing](../pressing-for-a-gap.md#what-is-left).

**Tried.** Never shedding the last 6,000 packets passes. That overrides small quotas, and hides the fault.

**Left to try.** Keep what a neighbour still needs for a bounded time, or feed fetched packets to the scheduler's decoder.
