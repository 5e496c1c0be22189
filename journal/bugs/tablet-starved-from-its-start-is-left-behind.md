# A tablet that was short of processor time from its start did not slow the post, though its link was full
- State: fixed
- Kind: promise
- Case: none
- Found by: a developer (a model), while fixing [another bug](busy-tablet-with-a-full-link-is-left-behind.md)
- Test: `TestATabletStarvedFromItsStartSlowsThePostForAFullLink`

**How it showed.** It read about 100 a second on a link of 100, and the post went on at 250.

**Cause.** A starved tablet shows that its links are full against the rates that they had while it was run in time, since frames that overflow its queues pull later rates down. One that never was had no such rates.

**Fix.** It goes by the most that its links have been rated at since then, or since its start. Overflow can only lower a rate, so the best is the links' own.
With 18 mixes of freezes, queues and loss, the post slowed in 17. In the other the tablet lost frames in every freeze, and read 93. With links to spare, it slowed the post in none of 6.

**What it cost.** As for any starved tablet, it may hold the post to 80% of what its links carry. [Links that narrow meanwhile](starved-tablet-whose-links-narrow-is-left-behind.md) are not always noticed.
