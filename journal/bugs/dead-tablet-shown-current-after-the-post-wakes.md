# Old reports made dead tablets current after the post had been paused
- State: fixed
- Kind: wrong
- Case: `record/dead-tablet-shown-current-after-the-post-wakes`
- Found by: an independent tester (a model)
- Test: `TestARelayDropsTheReportsOfTabletsThatStoppedWhileThePostWasAway` in `internal/protocol/watch`, `TestAPostThatWakesDoesNotDateOldReportsAsNew` in `internal/protocol/watch`

**How it showed.** Tablets that had died 16 s before were `current` for 10 s more.

**Cause.** Reports were dated by when they were read. Some had lain in the post's socket, and others in relays' queues.

**Fix.** Reports are [dated by the post's stamps](../the-age-of-news.md), and a relay that has lost the post drops its queue. An earlier fix dropped what a node read in the second after a freeze.

**Wrong turns.** The first fix dropped reports that had waited 10 s at one relay. It passed once and then failed, with a report 13.9 s old. Most likely that had circled among the relays while the post was away, starting its wait again at each.

**Cost.** After a break, a tablet's row is up to 3 s later.
