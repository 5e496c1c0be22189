# On a loop whose links all stall every few seconds, a tablet can get as little as 60% of the cut for 20 s
- State: open
- Kind: promise
- Case: none
- Found by: a sweep of 16 small sites with stalls of up to 0.9 s, flat out
- Test: `test/open/links/loops-that-stall-miss-their-rate.py`

Fourteen of the sites keep every promise, where three did before [stalls were kept from the meter](../late-radios.md). A ring gets 0.78 of its cut in its worst 20 s, and two joined loops get 0.60. Neither is traced.
An ideal scheme keeps every promise on 15 of the 16, so at least one of the two can be mended. The test runs the second, on which [that scheme](../the-ideal-scheme.md#the-figures) gets 0.88 at 2.1 s.

**Tried.** Not asking a full link for a block that is only late took it from 0.60 to 0.84, and a wider window on top to 0.87. So it is likely [the spiral](../one-link-covers-a-fade.md#where-the-frames-go) in which repairs lower the pace.
Those rules kept no more sites overall, and were not kept.

**[A late block no longer counts as a shortfall.](../late-or-short.md)** On the test's seed and five others, the mean share rose from 0.808 to 0.828, and two keep every promise where one did. The test's own seed gets 0.78, and had come to get 0.79.
