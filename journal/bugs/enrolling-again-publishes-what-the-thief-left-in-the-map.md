# Enrolling a device again published what its thief had left in the map and in `cot-out`
- State: fixed
- Kind: security
- Case: its tests
- Found by: an independent tester (a model), on real processes
- Test: `TestANewMemberSendsAndAcknowledgesNothingOfTheLastOnes` in `internal/api/livemap`, and `TestANewMemberSendsAndHearsNothingOfTheLastOnes` in `internal/api/bridge/cotout`

**How it showed.** A stolen tablet was found and enrolled anew. The thief's SOS and his ATAK alert went out with the new crew as their checked sender, and that crew was listed as having acknowledged an order that only he had.
`cot-out` also gave ATAK the day's notices of whichever site had last used its folder. That made the cases `bridges/events-that-atak-rejects` and `bridges/connection-per-event-loses-order` fail.

**Cause.** Only [the node's folder](enrolling-again-publishes-the-thiefs-reports.md) said whose it was. Both programs took the new node for one that had lost its disk, and sent everything again.

**Fix.** Each saves its node's key with what waits, and asks the node for its key before it hands anything over. What waited for another key is NOT SENT, and says so. The orders that the last crew had acknowledged sound again.

**Cost.** One request to the node before each handing over. An SOS that the new crew sends before its node has first answered counts as the last crew's, and must be sent again. What an earlier release saved names no member, and goes to the first that is seen.
