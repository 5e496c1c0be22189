# The ideal scheme

A miss of `rate` or `delay` may be our fault, or the radio's. This sets the open misses beside the best that any scheme could do, where that can be computed.

## The method

[The tool](lost/an-ideal-scheme.patch) takes a site with fixed links, and draws which frames arrive, and when. Packet *k* can be read no sooner than a flow of *k* over those frames can reach the tablet.
Its post admits what is offered, up to 0.92 of the cut.

```sh
git apply journal/lost/an-ideal-scheme.patch
go run ./tools/ideal test/open/links/sites/ring-lossy-1000-flat-out.yaml 0.92
```

- It foresees every loss, pays nothing for acks, blocks, witnesses or marks, and serves each tablet alone. So its delay is a floor, and [a loose one on loops](one-link-covers-a-fade.md#why-it-lost). *Missed* means only that nothing shows the promise to be impossible.
- Stalls and fades by the clock are the simulator's own. Other losses are drawn afresh, once, so a miss by the ideal is evidence and no proof. Events, such as reboots, are left out.
- Its share is given only for steady loads. Under an uneven one it does not count what is due as the checker does.

## The figures

Ours are one run each, at 82b9d8d1. A figure in bold breaks a promise.

| bug | site | cut | our share | our p99 | ideal share | ideal p99 | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [K27](bugs/K27.md) | `bridges-lossy-450002-storms-fades` | 174 | 1.00 | 4.6 s |  | 0.6 s | Kept |
| [K27](bugs/K27.md) | `chords-lossy-1001-tide-fades` | 247 | 0.87 | 4.8 s |  | 1.7 s | Kept |
| [K27](bugs/K27.md) | `lake-lossy-71004-fades` | 253 | **0.44** | **5.5 s** | 0.87 | 2.6 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-1000-flat-out` | 64 | **0.83** | **5.1 s** | 0.90 | 1.7 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-1000-tide-fades` | 64 | **0.43** | **never** |  | **7.5 s** | Beyond the ideal too |
| [K27](bugs/K27.md) | `ring-lossy-1002-at-80` | 64 | 0.95 | **5.2 s** | 0.99 | 1.2 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-1002-flat-out` | 64 | **0.81** | **5.3 s** | 0.90 | 1.9 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-1002-photos-reboots` | 64 | 0.96 | **5.8 s** |  | 1.5 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-115638` | 64 | **0.80** | **5.1 s** | 0.90 | 2.0 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-127170` | 64 | **0.82** | **5.8 s** | 0.90 | 2.2 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-440002-photos-fades` | 160 | 0.87 | **7.2 s** |  | 2.7 s | Missed |
| [K27](bugs/K27.md) | `ring-lossy-441-photos-fades` | 160 | **0.85** | **6.2 s** |  | 2.1 s | `delay` missed; `rate` not computed |
| [K27](bugs/K27.md) | `ring-lossy-71004-fades` | 64 | **0.34** | **7.6 s** | **0.72** | **11.0 s** | Beyond the ideal too |
| [K27](bugs/K27.md) | `ring-lossy-7311` | 64 | **0.85** | **5.9 s** | 0.90 | 2.1 s | Missed |
| [K27](bugs/K27.md) | The ring of 26 with runs of 5 | 64 | **0.34** | **6.6 s** | **0.80** | **8.4 s** | Beyond the ideal too |
| [K27](bugs/K27.md) | `three-ways-that-fade` | 101 | 0.86 | 4.4 s |  | 2.6 s | Kept |
| [K27](bugs/K27.md) | `three-ways-that-fade-seed-2` | 101 | **0.83** | 4.4 s |  | 3.3 s | `rate` not computed |
| [K31](bugs/K31.md) | `bridges-far-880100-photos-fades` | 201 | 0.95 | 4.8 s |  | 1.0 s | Kept |
| [K31](bugs/K31.md) | `bridges-far-9102-storms-fades` | 188 | 0.97 | 3.8 s |  | 1.1 s | Kept |
| [K31](bugs/K31.md) | `lake-far-441-photos` | 466 | 0.88 | **5.4 s** |  | 0.8 s | Missed |
| [K31](bugs/K31.md) | `lake-far-450001` | 376 | 0.93 | 4.7 s | 0.92 | 0.8 s | Kept |
| [K31](bugs/K31.md) | `lake-far-7302-photos` | 341 | 0.88 | **5.4 s** |  | 0.8 s | Missed |
| [K31](bugs/K31.md) | `lake-far-9103-shifts` | 298 | **0.83** | 4.0 s |  | 0.8 s | `rate` not computed |
| [K31](bugs/K31.md) | The ring of 12 that leaps | 78 | **0.80** | 4.4 s | 0.88 | 0.8 s | Missed |
| [Far ring](bugs/far-ring-is-late-after-a-shift.md) | `ring-far-913100-shifts` | 784 | 0.89 | 4.5 s |  | 0.5 s | Kept |
| [Tides](bugs/sites-under-a-tide-are-late.md) | `bridges-far-1000-tide-reboots`, at 51d6fc07 | 353 | 0.95 | **6.0 s** |  | 1.2 s | Missed |
| [Tides](bugs/sites-under-a-tide-are-late.md) | `levee-lossy-1002-tide-fades`, at 51d6fc07 | 256 | 0.89 | **5.5 s** |  | 1.4 s | Missed |
| [Loops](bugs/loops-that-stall-miss-their-rate.md) | The joined loops | 226 | **0.60** | 4.9 s | 0.88 | 2.1 s | Missed |

Three rings are beyond the ideal too. All have 40 packets/s and lose a fifth of their frames in long runs. Admitting only 0.87 of the cut, their ideal p99 is still 7.0 s under the tide, 8.0 s on seed 71004, and 5.2 s with runs of 5.
Flat out, the last two then get 0.71 and 0.80, which is about twice what we get.

Three more bugs have a figure from a fluid model, with no queues and no loss but its average.

| bug | ours | fluid | verdict |
| --- | --- | --- | --- |
| [A deep levee](bugs/deep-levee-is-late.md) | 6.1 s | 4.3 s, for the way alone | Missed, with 2 ms a hop to spare |
| [Fast, far links](bugs/fast-far-links-miss-their-rate.md) | See its entry | The whole cut, at 2.7 s: nine hops of 300 ms, by the furthest crossing | Missed |
| [Poor links](bugs/poor-links-miss-the-found-cut.md) | 419 packets/s | 436 on the links that are held, and 547 on the best that the checker finds | Missed, by the choice of links |

## Not computed

The tool has no figure for the other open misses, since they turn on what it leaves out.

| what it leaves out | bugs |
| --- | --- |
| Shared channels and group frames | Those of crowds and cells, such as [a large crowd with no group frames](bugs/large-crowd-without-group-frames-is-late.md) |
| Returns, history and faults, where a backlog shares links with the stream | Those of tablets that catch up, such as [one inside a full cut](bugs/design-limits-miss-the-rate.md), and those of campaign trials |
| Links that are chosen, or that churn | Those of corridors and valleys, such as [the long corridor](bugs/long-corridor-misses-its-rate.md). [K32](bugs/K32.md) has its own comparison with the crossing. |
| Traffic towards the post | [Reports](bugs/reports-miss-the-cut.md), and [dense orders](bugs/dense-orders-on-a-levee-are-late.md) |
| Processor time | Those of real machines, such as [a busy one](bugs/busy-machine-misses-the-rate.md) |
