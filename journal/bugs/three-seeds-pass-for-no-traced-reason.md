# Three trials that missed `admission`, `rate` or `delay` now pass, for no traced reason

- State: open
- Kind: promise
- Case: campaign seeds 2305843009221405090, 2305843009221405346 and 2251799821395528
- Found by: the campaign
- Test: `test/open/links/three-seeds-pass-for-no-traced-reason.py`, which no longer shows it

**How it showed.** On the seventh release, a tablet lacked 5.5 s of the cut in the first trial. One got 84.6% of its rate in the second, and was 6.6 s late in the third.

**Why it is open.** All three pass after many changes to the governor and the links. The second has [a likely cause](listener-stays-short-of-a-slow-stream.md) that is mended, and so has [the third](slow-links-that-fade-in-a-row-are-late.md). Both passed before those mends too, and pass on at least six other seeds. The first is not traced.
