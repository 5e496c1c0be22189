# After a promotion, tablets behind a slow link can stay far behind
- State: open
- Kind: promise
- Case: trial 7742949, on seeds 2 and 3
- Found by: a kept trial, when the order of dials changed
- Test: `test/open/links/new-post-overruns-a-slow-cut.py`

**How it shows.** Five nodes stand in a line, with one link of 40 packets/s. The kept trial passes on its own seed, but two of four others break `rate`. One of them also breaks `admission` and `delay`.

**Cause.** On the trial's own seed, tablets that turned to their history stopped holding the post back. That is [mended](../a-deep-site-under-churn.md#two-kept-trials-that-the-new-timing-broke).
On the other two, the tablets date the last change from the new post's first pulse. It has had to refill its log first, so that is 5 s and 24 s too late, and they slow the post when `rate` is already due.

**Why it is open.** The post would have to tell when its poll began. That has not been tried.
