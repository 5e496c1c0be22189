# Many orders a second can make a tablet miss `admission` or `delay`
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `test/open/links/dense-orders-make-a-tablet-late.py`

**How it shows.** A third of 144 updates a second are orders, and a tablet behind two links of 40 has a backlog. In 2 of 12 seeds it still lacks 19 and 53 s of the cut a minute after the last fault. In one of them its p99 is 44 s.

A levee of 200 with 21 orders a second [once missed `delay` by 0.7 s](../orders-first.md). That scenario was not kept. Rebuilt from its description, with the last quarter returning, four seeds gave 3.1 to 3.6 s. That does not show that it is gone.

**Cause.** Orders that are fetched early share the links with the backlog. [Two holes in their limit were closed](../trials-that-passed-by-luck.md#orders-that-hid-a-short-backlog). These two seeds were not traced. In the latest run only 807 showed it.
