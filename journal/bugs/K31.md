# The first 20 s after a leap from idle miss `rate`
- State: open
- Kind: promise
- Case: K31
- Found by: review
- Test: `test/open/links/leap-from-idle-misses-its-rate.py`

Ten far or lossy sites were idle for 62 s, and then offered all that they could take. Six missed `rate`, with 64 to 83% in the worst window, and one of those missed `delay` by 0.05 s. That is as it was before this round's mends to the governor.

A window that opens at the leap starts with nothing on its way. So a tablet that is *d* seconds behind at its end has had (20 − *d*) / 20 of the cut at best, and 85% needs *d* to be under 3 s, not 5. On the ring of the test,
the post admits the whole cut from its first second, the delay settles at just under 4 s, and the share is 81%. The way itself takes about 2 s, so that does not show that the promise cannot be kept.

Two more causes show in the traces. A post that has never been loaded keeps a small window until its first answers come, and loses about a second. And on a lossy lake the search ended at 170, for a cut of 227, while links were still learning what to
pass on. The plan then climbed by under 1% in 12 s.

**Tried.** On the ring, the search plans for 84 where the links carry 78, and leaves 0.6 s queued. Keeping it within the links' rates took three seeds from 0.81 to 0.83 and 3.9 to 4.1 s, to 0.82 to 0.83 and 3.7 to 3.9 s. That is too little, and
was not kept. The rest is not the governor's. By my estimate, a packet takes 1.3 s to go round to the post's other neighbour, up to 0.8 s waiting for its block, 0.2 s for a sync and a receipt, and 0.6 s for its mark to reach the far side. That is 2.9 s with no queue at all.

[Storms on a known cut](storms-start-late-on-far-sites.md) are now fresher. Of 160 drawn days with uneven loads, two far ones still miss a promise by a little when their load leaps, and the test runs them too. One has a p99 of 5.3 s under
storms and fades, and the other a share of 0.847.

A third day is kept beside them. On `lake-far-7302-photos`, bursts of photos leave a p99 of 5.8 s, with no fades. Its cause has not been traced.
`bridges-far-880100-photos-fades` misses both promises too, and is 5.2 s stale.

`lake-far-441-photos` and `lake-far-450001` miss `delay`, the second with a p99 of 5.9 s. Both are kept, and neither is traced.

`lake-far-1000-photos-reboots`, of [the sweep](../../docs/performance.md#any-site), has a p99 of 6.7 s at 51d6fc07, and kept `delay` at 9aac14f5. It is not traced, and is put here for its likeness. The ideal scheme is 0.7 s late, with the reboots left out.

**The governor is not the main cause.** Of 40 far or lossy sites that leap from idle, 20 miss `rate`. With the post given the true cut and no window, 19 still do. Links take about 4 s to carry the new rate.
[The journal](../what-the-governor-may-believe.md#leaps-from-idle) has what else was tried.

**`lake-far-441-photos`, traced.** A burst lasts 4 s at the post, and its shortfall of a tenth shows only as it ends. So no search concludes, and the plan is back at 556 for a cut of 466 by the next burst. Concluding on a shortfall that comes just after the load has not been tried.

**Repeated bursts are [mended](bursts-are-planned-past-the-cut.md),** and `lake-far-441-photos` is now a kept trial. `lake-far-7302-photos`, the leaps and the days with fades still miss.

**A leap on a lossy levee, traced.** The bound stops the post for 1.5 s before any answer has come. That pause comes back as a low peak, beside a shortfall from links that are still learning, and the search ends at 138 of 192. The site then gets 0.68. That is not mended.

**[The ideal scheme](../the-ideal-scheme.md#the-figures)** gets 0.88 at 0.8 s on the ring of the test, and is under 1.2 s late on each of the days.
