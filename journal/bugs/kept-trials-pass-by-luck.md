# Several kept trials miss `rate` or `delay` when only their timing changes
- State: open
- Kind: promise
- Case: N122
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/new-post-overruns-a-slow-cut.py`

Kept trials `7541277`, `7742949`, `930043-seed-801` and `storms-on-a-far-tight-site` each failed when only the order of dials changed, so the product still draws needless lots "in which they happen to pass"; `three-ways-that-fade` fails 6 of 60 seeds, and has a rule that helps only its own.

At 89f110f the evidence was in aad285ca, 54e0c76a; journal/raising-the-weakest-cut.md, journal/trials-that-passed-by-luck.md. [A part](post-crawls-after-a-tablet-has-caught-up.md) is fixed. [A part](a-dip-brings-feeders-back.md) is fixed. [A part](late-search-overfills-a-channel.md) is fixed. [A part](pages-hold-up-the-stream-that-brings-them.md) is fixed. [A part](post-crawls-after-a-catch-up.md) is fixed.

**Where it stands.** `7541277` and `930043-seed-801` each pass on 20 seeds of 20, and [`7742949`](new-post-overruns-a-slow-cut.md) on 17. `three-ways-that-fade` and `43008321` pass on their own seeds again, but only because timing moved, so they stay in `test/open`.
The needless lots are still drawn.

On a later build, `694` and `930043` each passed on seeds 1 to 20, and `7541277` on 19. On its seed 3 a tablet nearly stops the post in time for an intake of 320, which then falls to 180 as it fetches the last of its gap. It is 4 s late, and lacks 18 s of the cut.
That is [mended](others-history-takes-the-freed-frames.md).
Seed 27 of `930043` [is mended](small-site-misses-its-rate-under-bursts.md), but its own seed still passes by timing. In a build where it failed, a link fell from 400 to 40, overflowed its own queue, and was taken for shared.
The post still counted its channel as full 85 s later, and its search ended at 68 of 80.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out faults and changes of post.
