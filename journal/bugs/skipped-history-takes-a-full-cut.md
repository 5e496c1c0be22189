# History that nobody waited for took a tenth of a full cut
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), with a kept trial
- Test: `TestSkippedHistoryGoesBeforeTheStreamOnlyOnLinksWithRoom`

**How it showed.** With [the scheduler kept on a backlog](../a-jump-keeps-the-scheduler.md), the kept trial `930043-seed-27` got 83.9% of its cut, half a minute after that change had stopped acting.

**Cause.** The tablet had skipped some history for a reader. A block of that goes before the stream whenever the live run is within half a second of the mark, since other links then make up for it. But both of this tablet's links were full. The one block stalled the stream for 2.5 s, and overdue orders were then fetched twice. Earlier builds passed because the run never came that near.

**Fix.** Such a block waits while the tablet takes in over 80% of what its links carry. The trial gets 95.9%.

**What it cost.** On full links, skipped history comes only once the load eases.
