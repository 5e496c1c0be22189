# A new crew's ATAK never got the orders that the last crew had read
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model), on real processes
- Test: `TestABridgeThatRunsOnServesANewMemberAfresh` in `internal/api/bridge/cotout`

**How it showed.** A tablet was enrolled anew while `cot-out` ran on. The new ATAK never got a standing order, and got its own position, marker and chat back as another crew's. 89f110f has this too.

**Cause.** The picture kept what had been read, and the bridge kept the old name.

**Fix.** At a new key the bridge empties its picture and reads the stream again, as at a start. Clients stay connected. On real processes, a map that ran on did show the order again.

**Cost.** One reading of the stream for each enrolment.
