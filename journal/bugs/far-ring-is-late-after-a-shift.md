# A far ring is 22 s late under a load that comes in shifts
- State: open
- Kind: promise
- Case: `ring-far-913100-shifts`
- Found by: review
- Test: `test/open/links/leap-from-idle-misses-its-rate.py`, with `days/ring-far-913100-shifts.yaml`

**How it shows.** One of 80 newly drawn days breaks `rate` and `delay`, and is 21.8 s staler than an ideal queue. The third release keeps both promises on that seed, and is 6.1 s staler.

**Cause.** The first load came after 29 s of idling. The first window was 143 packets, though every link was known to carry 330. The post paused, and the search ended at one side of the ring, 421 of 784. Nothing began another.

**Mended in part.** The first window now trusts the narrowest link once the site has been still for 8 s, with or without a load. Together with [the mended search](search-takes-its-own-jam-for-the-cut.md), the share went from 0.71 to 0.88, and p99 from 12.2 to 5.4 s, on one seed.

**Why it is open.** That is still over 5 s.

**Traced again.** The late updates are now those of the last shift, at 549 of a known 784 after 20 s of idling. No window or search holds them. For 5 s the worst tablet gains under 460 a second, and its reader falls 2,250 packets behind while it lacks only 1,000 in rank.
Links plan for just 5% over the load meanwhile. So it is [a leap from idle](K31.md).

**It did not show at 82b9d8d1.** Its own seed and seeds 1 to 8 all keep every promise, with 0.88 to 0.90 and 3.9 to 4.7 s. At b07c86f4 three of those nine miss. Which change did that is not known, and nine seeds do not rule out luck, so it stays open.
At 51d6fc07 its own seed and seeds 11 and 12 pass, but seed 13 breaks `rate` and `delay`, with 0.83 and 5.4 s.
[The ideal scheme](../the-ideal-scheme.md#the-figures) is 0.5 s late.
