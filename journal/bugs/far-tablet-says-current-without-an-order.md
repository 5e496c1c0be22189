# A far tablet of an idle site says that it was current later than it was
- State: open
- Kind: wrong
- Case: `far-tablet-says-current-without-an-order`
- Found by: an independent tester (a model)
- Test: `test/open/terms/far-tablet-says-current-without-an-order.py`

**How it shows.** An idle line of 40 breaks near the post, which then accepts an order. The last tablet lacks it, and its `stale_s` points to 6 or 7 s after that. With a stream running it is right.

**Cause.** A tablet dates the post's word by its arrival. On an idle mesh that word moves one hop with each heartbeat, about 0.25 s.

**Why it is open.** A tablet does not know how long the word was on its way. Each relay would have to add the time that it held it, which changes every frame's pulse. That was not tried.
