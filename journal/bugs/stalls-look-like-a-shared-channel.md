# Stalls ratchet a large site's rate down to a trickle

- State: fixed
- Kind: promise
- Case: its test
- Found by: a run of 6,000 real processes
- Test: `TestStallsAreNotTakenForASharedChannel` in `internal/protocol/link`

Links took a stalled path for a shared channel, and backed off. The post followed the worst tablet, and the next link started from less.

**The rule.** Frames that left apart and arrive together were held by a stall, and the waits and losses around them are no sign of sharing. [The journal](../six-thousand-real-processes.md#the-rate-fell-away-under-the-new-post) has the options and figures.
