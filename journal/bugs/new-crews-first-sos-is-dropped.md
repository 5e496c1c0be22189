# `cot-out` dropped a new crew's first SOS as the last crew's
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model), on real processes
- Test: `TestABridgeThatRunsOnServesANewMemberAfresh` and `TestANewMemberSendsAndHearsNothingOfTheLastOnes` in `internal/api/bridge/cotout`

**How it showed.** A tablet was enrolled anew while `cot-out` ran on. An SOS from ATAK, 20 s after the new node was current, was NOT SENT. No release had this.

**Cause.** The bridge [drops what waited for another member](enrolling-again-publishes-what-the-thief-left-in-the-map.md), but asked for its node's key only when it had something to hand over. So the SOS itself was waiting when it first saw the new key.
It also cleared its notices after it had written the NOT SENT, so an ATAK that was away just then was never told.

**Fix.** It asks four times a second. The NOT SENT is saved after the new key, and goes to each client that sends. The last crew's alarms are forgotten, or the same ATAK's next could pass for a repeat.
The map already asked for the key with each status, and keeps its notice.

**Cost.** Four more requests a second to the tablet's own node. What is sent before the bridge has seen the new key is still NOT SENT, and the crew is told.
