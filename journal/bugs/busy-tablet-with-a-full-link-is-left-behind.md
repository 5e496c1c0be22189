# The post does not slow for a full link if its tablet is short of processor time

- State: open
- Kind: promise
- Case: `busy-tablet-with-a-full-link-is-left-behind`
- Found by: a tester (a model)
- Test: `test/open/remains/busy-tablet-with-a-full-link-is-left-behind.py`

**How it shows.** A tablet ran for 55% of each 0.3 s, and took 95 a second on a link of 100. The post went on accepting 250. After a minute the tablet lacked over 10,000 updates, against 71 on the seventh release.

**Cause.** It came with [the rule on evidence](../evidence-to-slow-the-post.md). A tablet that is late for its timers counts as starved, even where its intake proves its links full.
