# After a restart, the urgent removal of a routine value went only to an older order's crew
- State: fixed
- Kind: wrong
- Case: `orders/restart-changes-whom-a-removal-is-for`
- Found by: a tester (a model)
- Test: `TestARestartDoesNotSendARoutineValuesRemovalToAnOlderOrdersCrew`

**How it showed.** A subject had an order for one crew, and then a routine value for all. Just after a restart its removal was `for_others` at the rest, with no mark. The fix that gave ends their addressees had brought this.

**Cause.** While the table loaded, the post went by the urgent updates alone.

**Fix.** An urgent removal waits for the table as a stamped order does. After 2 s it goes to all, marked `to_unsure`.

**What it cost.** A cancellation can wait 2 s after a restart with a large state.
