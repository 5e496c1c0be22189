# Many orders a second can make a tablet miss `admission` or `delay`
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestAShortBacklogStaysShortThroughNoiseInItsLinksRates` in `internal/protocol/admit`, and `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it shows.** A third of 144 updates a second are orders, and a tablet behind two links of 40 has a backlog. In 2 of 12 seeds it still lacks 19 and 53 s of the cut a minute after the last fault. In one of them its p99 is 44 s.

A levee of 200 with 21 orders a second [once missed `delay` by 0.7 s](../orders-first.md). That scenario was not kept. Rebuilt from its description, with the last quarter returning, four seeds gave 3.1 to 3.6 s. That does not show that it is gone.

**Cause.** Orders that are fetched early share the links with the backlog. [Two holes in their limit were closed](../trials-that-passed-by-luck.md#orders-that-hid-a-short-backlog). Which seeds fail moves with any change of timing. The one that I traced, 801, had a backlog just under the line between short and long,
and noise in the tablet's rates took it back and forth. The post ran free whenever it read long.

**Fix.** [A short backlog stays so](../riding-out-dips.md#a-backlog-that-was-short-by-turns) within 15%. Seeds 801 to 816 all pass. Seeds 807 and 809 are kept as trials, though they happened to pass just before the fix too.
