# After a failover, a publisher's next update is answered `unknown` for good
- State: open
- Kind: hang
- Case: seed 43009542
- Found by: the campaign
- Test: `test/open/links/publisher-gets-unknown-for-good.py`

**How it shows.** One key is used on both sides of a split, and the old post's disk dies twice. All 793 accepted updates reach everyone. The promoted spare says that it accepts, and has four witnesses.
But it answers the publisher's next update with `unknown` until the run ends, 90 s later.

**Cause.** Not traced. The trial passes without the dead disk, and without the reuse of the key. It also fails at 84a17ed.

**Why it is open.** It was found after the last change to the product, and no fix was tried.
