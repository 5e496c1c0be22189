# A district that returns behind two gates can slow the post, though the load fits
- State: open
- Kind: promise
- Case: its test
- Found by: a tester (a model)
- Test: `test/open/links/district-behind-two-gates-slows-the-post.py`

Fourteen tablets return behind two that stayed, on links of 100 under a load of 170. Two links in and two out at each gate would carry 396. On two seeds of three the others are 18 s stale, which breaks `delay`.
They were 21 to 26 s stale before [the rules for mass returns](../mass-returns.md). Under a load of 120 every promise is kept.

**Cause.** Not traced. The district's intake is probably too near the load while it holds three crossings or fewer, and it cannot know that more are to be had. It then asks the post to slow.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences. The 396 above is the fluid bound, and it is over twice the load.
