# The post answers 404 for the losing side's cursor of an order that both sides of a split logged
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestThePostKnowsAnOrderByTheLosingSidesCursor` in `internal/lab/sim`

**Cause.** The order is not recovered, so the post's log never names that cursor.

**Fix.** A sheet has the place at which its post called the order. The winner finds the order's name by the loser's sheets, which every call now leaves.

**Cost.** 20 bytes in each sheet.

**Not covered.** The winner still answers 404 until one of those sheets has reached it, or if the loser never called that order.
