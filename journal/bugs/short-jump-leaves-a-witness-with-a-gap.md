# A wiped tablet jumped the last of its backlog, and vouched without it
- State: fixed
- Kind: promise
- Case: the audit's `wiped-witness`, on a busy machine
- Found by: the audit
- Test: `TestAWipedTabletThatJumpsTheLastOfItsBacklogVouchesOnlyOnceItHasThat` in `internal/protocol/ledger`

**How it showed.** The post accepted an update on the word of a wiped tablet. Left alone, that tablet lacked 640 earlier packets in one run, and 1,408 in another. The case had always passed on quicker links.

**Cause.** A tablet that came within 2,048 packets of the mark with no gap behind it had caught up, and stayed so. Its first receipt confirmed the post, which gave a reader of the latest its place.
Three seconds later the tablet jumped there. Its next receipt reached over the new gap. At the case's 600 packets a second, it had mostly got there without a jump.

**Fix.** Any jump that leaves a gap ends being caught up, until the gap is filled or found nowhere in reach.
With links of 150 and a later return, the case failed 3 runs of 3 before the fix, and none of 3 after it.

**A wrong guess.** That the fetched packets had been in memory, and not yet synced. But those are fetched from the newest back, and it was the newest that were missing.

**Cost.** A witness that jumps a short backlog gives no receipts until it has fetched that.
