# A district that returns behind two gates can gain too slowly
- State: open
- Kind: promise
- Case: its test
- Found by: a tester (a model)
- Test: `test/open/links/district-behind-two-gates-slows-the-post.py`

Fourteen tablets return behind two that stayed, on links of 100 under a load of 170. Two links in and two out at each gate would carry 396. The post [no longer slows for a gate](gate-lends-the-links-that-it-needs.md), though it [may for the district](post-trickles-for-a-district-behind-gates.md). On three seeds of 14 the district gains only 81 to 85% of what is due, which breaks `rate`.
The test's own seed now gains 84.9%. Under a load of 120 every promise is kept.

**Cause.** Not traced. The district probably holds three crossings or fewer for too long.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences. The 396 above is the fluid bound, and it is over twice the load.
