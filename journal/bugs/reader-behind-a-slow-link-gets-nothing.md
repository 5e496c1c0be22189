# After splits and a nearly full disk, a reader behind a slow link can get almost nothing while the post publishes flat out
- State: open
- Kind: hang
- Case: none
- Found by: the campaign, in a trial of a boat with many faults
- Test: `test/open/links/reader-behind-a-slow-link-gets-nothing.py`

**How it shows.** Four nodes have a `promote` and three splits, and other files leave one tablet 2% of its disk for 7 s. That tablet's only link carries 40 packets/s. A minute after the last fault its reader gets 2 packets/s, which breaks `rate`.
The trial was drawn with crews' reports, and fails with either uplink and with none.

**Cause.** Not traced. With the reports, at 100 s the tablet lacked 11,960 of 15,488 packets and held some near the head, and its reader waited at update 32. So its link may be going to the live stream. In the run with stamped reports it caught up once the load had ended.

**Since [the nearest go first](../nearest-first.md),** the trial passes on its own seed, as it did just before. Of seeds 7 to 16, three fail before that change and three after. The test runs the worst, seed 16.
There the tablet lacks 1,600 packets, which is 40 s of its link, and the post never slows for that. So the reader shares 7% with the state, beside a live reader, and stands for up to 40 s at a block. Why the backlog is taken for long is not traced.

**Since a tablet slows the post only on evidence,** and a jump keeps the scheduler, the reader stands still on none of seeds 7 to 19. Nothing was changed for it, so that may be timing. Seed 10 breaks `admission`: its link is full throughout, and its backlog is gone a second late.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
