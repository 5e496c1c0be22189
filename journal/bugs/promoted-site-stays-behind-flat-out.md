# Flat out after a promotion, two tablets stayed over 10 s behind, and the site got 68% of its cut
- State: open
- Kind: promise
- Case: campaign seed 8200129
- Found by: the campaign
- Test: `test/open/links/promoted-site-stays-behind-flat-out.py`

**How it shows.** The first post of 14 nodes has a cut file and failing reads, crashes, and comes back after a spare is promoted. The load is flat out, in updates of 2 to 20 KB.
A minute after the last fault the old post lacks 14 s of the cut, and another tablet 13. The site gets 492 packets/s of 721. That breaks `admission`, `rate` and `delay`.

**Cause.** Not traced, and not compared with an earlier build.
