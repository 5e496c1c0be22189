# A relay in a full cut that lost its disk was still late a minute afterwards
- State: fixed
- Kind: promise
- Case: its test
- Found by: a reader (a model) of the manual
- Test: `TestARelayInAFullCutThatLosesItsDiskIsCurrentInAMinute`

**How it showed.** A tablet that is a part of the cut restarted on an empty disk, while the post ran flat out. On three seeds of 20 it lacked 5 to 7 s of the cut a minute later, which broke `admission` and `delay`.

**Cause.** Its reader had kept its place, far ahead of the empty log. `placeFor` guesses that place from the last packets that the node has read, and made no guess until it had some. But the tablet's links were full of what it relayed, so the oldest block did not come.

**Fix.** With no packets to go by, an update is taken to be one packet. All 20 seeds now keep every promise.

**What it cost.** Nothing that was measured.
