# Tablets that return over a minute can slow the post, though the load fits
- State: open
- Kind: promise
- Case: `tools/returns/sites.py spread-shift 1002 200`
- Found by: measuring mass returns on new seeds
- Test: `test/open/links/spread-returns-slow-the-post.py`, which CI does not run

**How it shows.** At 51d6fc07, a quarter of a valley of 200 returns between 85 and 145 s. Some then gain as little as 57% of what can flow to them, which breaks `rate`, and the last is current after 119 s.
The post keeps updates waiting from about 160 s, which breaks `delay`. Tablets that never left are 11.8 s stale, where the aim is 3. Seeds 1000 and 1001 keep every promise. The test fails in the same way at 9d2ed922.

**Cause.** Not traced. [A link between two tablets at different places in the history](../mass-returns.md#what-is-left) serves only the one behind, so their intake may be too near the load for the post to go on.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences. The checker's flow of 1,540 is the fluid bound, and the load is 600.
