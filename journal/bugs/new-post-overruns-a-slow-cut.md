# After a promotion, tablets behind a slow link can stay far behind
- State: open
- Kind: promise
- Case: trial 7742949, on seeds 2 and 3
- Found by: a kept trial, when the order of dials changed
- Test: `test/open/links/new-post-overruns-a-slow-cut.py`

**How it shows.** Five nodes stand in a line, with one link of 40 packets/s. The kept trial passes on its own seed, but two of four others break `rate`. One of them also breaks `admission` and `delay`.

**Cause.** Only partly traced. On the trial's own seed, the post accepts 400 packets/s at 60 s and again at 68 s, while the tablets behind the slow link already lack 6,000. The other seeds were not traced.

**Why it is open.** No fix has been tried.
