# A far tablet on a thin line stopped the witnesses beside the post
- State: fixed
- Kind: hang
- Case: `mesh/slow-tablet-stops-the-post-under-min-rate`
- Found by: an independent tester (a model)
- Test: `TestARequestWaitsOnlyForLinksThatCouldBringTheBlock` in `internal/protocol/schedule/coded`

A node waited a round trip of its slowest link before it asked for a missing symbol. The line to the far tablet was overfilled, with a round trip of 40 s, so one lost frame stopped a witness that long.

The wait is now taken only over neighbours that lead in that block, less any that is 16 times slower than the fastest of them. With that and the first rule against jams, the near tablets
went from 0 to 299 of 300, although the line still held 58 s. [The line's own fault](spare-slow-line-stalls-the-site.md) was mended next.

The simulator never showed this, even with long queues and bursts, so the test is of the rule alone. On 40 drawn sites the median share went from 0.958 to 0.962.
