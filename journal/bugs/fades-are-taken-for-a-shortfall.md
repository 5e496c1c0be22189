# Links that fade made the post plan for ever less
- State: fixed
- Kind: promise
- Case: K27
- Found by: the campaign
- Test: `TestOnlyTheShortfallThatFadesDoNotExplainGoesToThePost` in `internal/protocol/admit`, `TestOnlyLossesThatComeInRunsAreFading` in `internal/protocol/link`
- Now tested by: `TestARepairShowsAShortfallOnlyOnceNoMoreIsComing`

**How it showed.** Sites whose losses come in runs got 50 to 82% of what was due. On a ring with chords the plan sank from 210 to 181 in 100 s, where the cut was 247.

**Cause.** Symbols that a fade holds up are asked for on another link, which counts them as repairs. That reads as a shortfall of 2 to 8% at any pace, and the governor aims for 0.6%. But a lower plan raises every quota, so the links carry
more than is needed. With 190 admitted, a plan of 200 left that site 10.9 s late, and a plan of 230 only 3.9 s.

**Fix.** A link knows how long its runs of loss are. The shortfall that they explain, up to 8%, is not passed to the post. Links that lose frames one by one are as before.

| 20 drawn sites with runs of 3 and 9, flat out | keep every promise | mean share | over 5 s late |
| --- | --- | --- | --- |
| Before | 11 | 0.80 | 1 |
| After | 12 | 0.84 | 4 |

The four that are now late missed `rate` before too, and still do, at 0.45 to 0.79. Of the three sites that showed the bug, one is cured and is a kept trial. [The other two still miss](K27.md).

**What failed.** Counting only repairs that recur in three blocks running gained as much on these sites. But a true shortfall falls on a different link of the cut in each block, so far bridges with no fades went from 5.6 to 6.4 s.
Letting the plan climb while a queue stands gained a few points on slow rings, and lengthened the delay. A discount of up to 12% gained 0.015 more, and took two sites that pass from under 4 s to 4.5 s.

Those figures were taken with [the tighter search](search-plans-past-the-cut.md), which was then undone. Without it the site of three ways gets 83%, and is among the open scripts.

The discount has since gone. [The receiver now tells a late block from a short one](../late-or-short.md).
