# A site with three lossy ways got just under 85% of its cut for 20 s
- State: fixed
- Kind: promise
- Case: `three-ways-lossy-1` of the drawn sites
- Found by: CI
- Test: `TestAnySite` with `-all-shapes`, `TestSteadyLinksPlanForNoMoreThanOneTabletsLinksBring`

**How it showed.** One tablet of 26 got 84.8% of a cut of 106 in one window, with a mean of 95%. It came with [a fix](full-tablet-keeps-packets-without-their-book.md) that only moved the timing of a term's start.

**Cause.** The post planned for just more than the longest way's tablets could be brought, and each link rounds its quota by itself. So about half of the blocks ended one symbol short. On a way of 16 links the repair takes a lap and a half, and a block's delay swung by 1.6 s.

**Fix.** While a queue stands on steady links, the plan stays within what one tablet's links bring. [The journal](../late-or-short.md#a-plan-just-past-the-cut) has the trace.
Its own seed and five others get 0.88 to 0.91, where a block is 0.03. Their p99 fell from 3.8 to 3.4 s.

**What it cost.** About 0.2 of a point of share on steady sites.
