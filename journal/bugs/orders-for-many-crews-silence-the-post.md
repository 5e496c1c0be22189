# Orders for 400 crews silenced the post
- State: fixed
- Kind: hang
- Case: `sizes/orders-for-many-crews-silence-the-post`
- Found by: a tester (a model)
- Test: `TestAnOrderOrAChangeCostsTheSameOnAnyRoster`

**How it showed.** On a roster of 6,000 the post was silent for 49 s, its spare took over and froze too, and no order was accepted in 200 s.

**Cause.** For each offer the post copied the roster and folded every call sign and team, in its one loop.

**Fix.** It keeps a `site.Directory`, which finds a name by its key. The 400 orders now take 1 s.

**What it cost.** About 3 MB at that size, by arithmetic.
