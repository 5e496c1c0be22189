# The campaign set aside trials in which shed history was lost
- State: fixed
- Kind: promise
- Case: K37
- Found by: review
- Test: `TestAnUpdateThatIsGoneWithNoFaultOfItsOwnIsNotExcused` in `internal/lab/sim`, and `TestATrialThatLostItsLastCopyIsStillJudgedOnRateAndDelay` in `internal/lab/campaign`, and `TestAReaderThatSkipsAHoleIsOwedAllTheRest` in `internal/lab/check`

**How it showed.** Damage to any one copy of a block excused its later loss, since a tablet might shed on that node's word. So the campaign could not see a last copy being shed.

**Cause.** The excuse was written around a known fault of the product.

**Fix.** That part is gone. Only a fault that takes the last copy excuses anything, and the simulator checks each erase.

**The rest.** Where the quotas left room for one copy and a fault destroyed it, no system could deliver those updates. Readers waited at the hole, and the trial was excused all that they lacked,
with its rate and delay. Readers now go on past the hole, and [the checker knows what they may skip](../reading-the-disks.md). The campaign has no excuse of its own.
