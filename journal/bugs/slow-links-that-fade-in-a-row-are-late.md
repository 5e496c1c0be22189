# Behind two slow links whose losses come in runs, tablets were 6 s late
- State: fixed
- Kind: promise
- Case: campaign seed 2251799813685944
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise`, with `2251799813685944.yaml`

**How it showed.** Three tablets and an observer lie behind two links of 40 packets/s in a row, which lose 5% of their frames in runs of 10. The load is over the cut. The p99 delay was 4 to 7 s, and four seeds of six broke a promise.

**Cause.** A tablet's only way in should carry whole blocks, as plain packets. But the scheduler knew a dead end only if all beyond it was a tree, and here a loop lies behind the bridge. So the bridge had a quota for a pace of 49 on a link of 38, and every block waited for repairs.

**Fix.** The chooser of links already finds bridges, by a checksum of each branch. The scheduler now asks it (`Chooser.OnlyWay`). Eight seeds of nine keep every promise, with a p99 of 1.4 to 2.6 s. Seed 6 gets 84% in its worst 20 s, and is not traced.

Campaign seed 2251799821395528 has such a bridge too, and was 6.6 s late. Six other seeds of it had a p99 of 1.9 to 3.5 s, and now have at most 2.0 s.

The first form believed the checksum at once. That was tried on 16 sites under churn, each a ring behind one or two bridges, and lost. A checksum now counts once it has stood for 4.5 s.

| mean share under churn | before | at once | once it has stood |
| --- | --- | --- | --- |
| The site that differed most | 0.93 | 0.83 | 0.93 |
| The next | 0.20 | 0.15 | 0.20 |
| The third | 0.86 | 0.82 | 0.86 |

The first form also failed the kept trial `many-equal-cuts`, where the site ended on poorer links. [That trial passes by luck](trials-pass-after-a-redraw.md) still.

**What it cost.** Nothing that was measured. The wire is unchanged.
