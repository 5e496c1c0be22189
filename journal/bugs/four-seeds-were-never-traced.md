# Two crowds that were called fixed still break `admission` or `delay` after a burst
- State: open
- Kind: promise
- Case: N82
- Found by: the campaign
- Test: `test/open/links/four-seeds-were-never-traced.py`

Four seeds [were called fixed](eight-trials-are-untraced.md) because they passed after other changes. Each trial has now been saved from a build on which it fails, and run on today's with its own seed and four others.

| seed | fails on | began to pass at | today |
| --- | --- | --- | --- |
| 2305843009304696330 | 0034aabc: `admission`, 5.3 s | The next commit, which sends a crowd's history by air | **Its own seed fails again,** at the same moment, with 6.1 s. Four others pass. |
| 2305843009305695146 | 0034aabc: `admission` and `delay` | The same | **Seed 2 is 7.3 s late,** after the same burst. Four pass. |
| 2305843009304695650 | 62297e64: `admission`, 10.4 s | 339d7980, which saves the book of orders in two files, and so only moved the timing | Five of five pass. |
| 2305843009305695170 | d61b8021: `eventual` | By 4334d6d1 | Five of five pass. |

So the first two were never mended. Both break a few seconds after a burst, long after the last fault, as [another open bug](burst-swamps-a-deaf-tablet-in-a-crowd.md) does. But here the late tablet hears group frames, and the cause has not been traced.

The last two have no known cause, and no test that fails without a fix.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
