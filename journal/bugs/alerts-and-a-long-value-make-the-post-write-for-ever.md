# Urgent updates and one long value had the post write pages for ever
- State: fixed
- Kind: promise
- Case: `core1/alerts-and-a-long-value-make-the-post-write-for-ever`, and the campaign's seeds 153 and 208
- Found by: an independent tester (a model)
- Test: `TestUrgentUpdatesKeepNoSweepFromPassingALongValue` and `TestAPostRestsThoughAValueFitsNoPage` in `internal/protocol/ledger/pager`

**How it showed.** With one value of 32 KB and four alerts a second, 238 short updates took 5,093 packets in a minute, and a new tablet got no state.

**Cause.** A page gave way to an urgent update even before its first entry was whole, so no page ever passed the long value, and the sweep never ended.

**Fix.** That happens only once in a row. The simulator's new check of idle posts found a second way to the same end, by a value that fits no page. A real node refuses those, but a sweep now stops at one all the same.

**Cost.** At worst an urgent update waits for 33 packets of a page, which is 0.8 s on a link of 40.
