# The checker misses a takeover that comes after the last offer

- State: open
- Kind: wrong
- Case: campaign seed 2251799821395502
- Found by: the campaign
- Test: `test/open/links/checker-misses-a-takeover-after-the-load.py`

**How it shows.** A spare takes over after the load has ended, and the old post has no link. The checker calls it a breach that the new post lists the old one as missing.

**Cause.** `findTenures` in `lab/check/posts.go` sees a new post only in a promotion or an answered offer. So it takes the old post for connected, and would excuse the others as cut off.
