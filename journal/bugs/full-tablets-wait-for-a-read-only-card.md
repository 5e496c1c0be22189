# A site of small disks stops when its one large card goes read-only

- State: open
- Kind: hang
- Case: what is left of `core/read-only-card-stops-a-site-of-small-disks`
- Found by: a tester (a model)
- Test: `test/open/remains/full-tablets-wait-for-a-read-only-card.py`

**How it shows.** Three boats have cards of 56 MB, and wait for the fourth tablet to take a second copy. It answers, has the room, and can save nothing.

**Cause.** The roll counts that card as room for a second copy, so nobody sheds.

**Mended in part.** [The post names that tablet](read-only-card-stops-a-site-of-small-disks.md). To go on would leave accepted updates on the post's disk alone, as a site with no large tablet does.
