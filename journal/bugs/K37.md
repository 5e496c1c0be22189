# The campaign sets aside trials in which shed history was lost
- State: open
- Kind: promise
- Case: K37
- Found by: review
- Test: `TestAnUpdateThatIsGoneWithNoFaultOfItsOwnIsNotExcused` in `internal/lab/sim`, and `TestATrialThatLostItsLastCopyIsStillJudgedOnRateAndDelay` in `internal/lab/campaign` (skips while it shows)

**How it showed.** Damage to any one copy of a block excused its later loss, since a tablet might shed on that node's word. So the campaign could not see a last copy being shed.

**Cause.** The excuse was written around a known fault of the product.

**Fix.** That part is gone. Only a fault that takes the last copy excuses anything, and the simulator checks each erase.

**Still open.** Where the quotas left room for one copy and a fault destroyed it, no system could deliver those updates. The readers then wait at the hole, so that trial's rate and delay are still not judged. It would take readers that skip the hole, and a checker that knows what they may skip. One of seeds 0 to 1,999 was set aside.
