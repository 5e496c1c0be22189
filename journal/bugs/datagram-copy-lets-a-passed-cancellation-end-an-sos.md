# An SOS's datagram copy let an older cancellation end it
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), on the real programs
- Test: `TestADatagramLeavesAnAlertProtected` in `internal/api/bridge/cotin`

**How it showed.** A sender sent each event by TCP and by multicast. It cancelled an SOS, called again and raised a new one. The cancellation's TCP copy came last, and cleared the new SOS from the state, ATAK and the maps. 89f110f does so too.

**Cause.** The SOS's datagram replaced the bridge's note of the connection that had brought the SOS with a note of none. So nothing could count as passed.

**Fix.** An alert that comes with no connection leaves the noted one in place, with the later of the two times.

**Cost.** More late ends give way, and must be sent again if they were true. An SOS that has come only as a datagram is still unprotected.
