# Two kept trials in which a tablet catches up fail on other seeds

- State: open
- Kind: promise
- Case: its test
- Found by: [a change of the governor's timing](../a-far-end-that-comes-and-goes.md), which made both fail on their own seeds
- Test: `test/open/links/two-kept-returns-pass-by-luck.py`

| trial | other seeds that fail | how |
| --- | --- | --- |
| `history-beside-a-trickle` | 4 of 6 | On three, the returning tablet's backlog does not shrink for 20 s. On one, another tablet is 7.6 s late. |
| `a-second-of-history` | 3 of 24 | A tablet gets as little as 15% of the cut. On two it also lacks 7 and 19 s of the stream, which breaks `admission`. |

Without that change, the first fails on the same four seeds. The second fails on one of the 24, and only just, so the change may have made it worse.

On seed 6 of the first, the tablet pressed for its history beside a live reader, and each got half of its intake. [It no longer does, and the check now counts both readers](K30.md). Seeds 1 to 20 failed 10 times before that, and 3 times after: 9, 11 and 17, which have not been traced.
On seed 26 of the second, the tablet stops gaining on its backlog at 75 s, though it holds the post to 11 packets/s or less. Why is not known.

**Since then,** the four failing seeds of the second pass, for no known reason. Seeds 9, 11 and 17 of the first break only `delay`, with 5.7 to 8.1 s.
On seed 9 the post does not trickle while the tablet fetches history. It keeps the usual window of about 130 packets, and the channel carries 15 to 25 a second beside the history. No cure has been tried.
In a later build seeds 1 to 20 all pass. Which change did that is not known, so the test may not show it, and the bug stays open.

**Two causes were traced since,** both in tablets that took in less than they had counted on.

| trial | cause | fix | seeds that pass |
| --- | --- | --- | --- |
| `a-second-of-history` | Most neighbours had shed a backlog of under 2,048 packets, so the tablet did not jump. It came at 60 a second over links of 470, while the post was held to 4. | It jumps once they have shed over 5 s of its intake. | With [the mend of earned symbols](small-site-misses-its-rate-under-bursts.md) alone, 4 of the 6 that failed among seeds 1 to 20. With both, all 6. |
| `history-beside-a-trickle-of-copies` | It counted on all the air of the others' copies, or 85 a second, and got 50. So it slowed the post too late. | It counts on half. That replaces a margin of 15%. | 20 of 20, from 18 |

Seeds 14 and 9 are kept trials. The cost is that such a tablet slows the post a few seconds sooner.

With [the nearest first](../nearest-first.md), all 11 of the test's runs pass. Nothing ties that to a mend.

**Why it is open.** `history-beside-a-trickle` passes on seeds 1 to 20, but was 5.6 s late on its own seed when two messages changed size. Nothing that was traced for it has been mended.
The room for a forming roster of 64 [is still there](../one-bound-on-the-backlog.md#the-design), and the campaign still does not reach it.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
