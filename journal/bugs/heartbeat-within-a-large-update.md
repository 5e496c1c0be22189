# A heartbeat could fall within a large update
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), by reading
- Test: `TestNoHeartbeatComesWithinAnUpdate`

**How it showed.** It was never released, nor seen on a node. A reader that paused for 10 s within a photo could have got a byte too many in it.

**Cause.** Large updates had begun to go in pieces, and the heartbeat's timer could write between any two writes.

**Fix.** The answer knows when it is midway through a text, and sends no heartbeat then.

**What it cost.** Nothing.
