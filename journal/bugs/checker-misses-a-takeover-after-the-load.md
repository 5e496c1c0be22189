# The checker misses a takeover that comes after the last offer

- State: fixed
- Kind: wrong
- Case: campaign seed 2251799821395502
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise`, with the trial `2251799821395502`

**How it showed.** A spare takes over after the load has ended, and the old post has no link. The checker calls it a breach that the new post lists the old one as missing.

**Cause.** `findTenures` in `lab/check/posts.go` sees a new post only in a promotion or an answered offer. So it takes the old post for connected, and would excuse the others as cut off.

**Fix.** The simulator records each time that the publisher turns to another post. Once no later offer is acknowledged, that begins a tenure. So the post that clients would use is the one that is held to its lists and to the reports.

**What it cost.** After the load, the checker goes by a node's word that it accepts. Before that it still goes only by acknowledged offers, so a takeover in a lull is dated by the next one.
