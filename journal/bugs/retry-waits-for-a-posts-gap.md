# While a post fills a long gap, retries wait for it, and break `heard` and `rate`

- State: open
- Kind: promise
- Case: none
- Found by: the simulator
- Test: `test/open/remains/retry-waits-for-a-posts-gap.py`

**How it shows.** An emptied spare is promoted behind two links of 40 packets/s, and [leads while it fetches the log](../leading-with-a-gap.md). A retry of a position that was accepted long ago stays listed as waiting until 131 s, a minute after the promotion. That breaks `heard`, on one seed of four.
On all four the stream also stands still for 20 s or more after the site should have settled, which breaks `rate`. The script's run kept every promise on 7912c1fc, where the spare opened no term until it had the log.

**Cause.** The post cannot tell such a retry from a new report until the packet with its first try has come. The pause is probably the same wait at the publisher, which retries into the gap. That is not traced.

**Why it stays.** Publishing the retry at once was tried, and it replaced later positions. Not leading with a gap brings back hours with no order or SOS, which is worse.
A cure needs a holder of the gap to look the name up for the post, or to send its index first.
