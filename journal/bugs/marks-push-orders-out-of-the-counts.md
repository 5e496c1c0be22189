# Marks of calls took the places of the orders that show a count
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestMarksLeaveTheOrdersTheirCountsAndATeamsListCanEmpty`

**How it showed.** After 16 calls had been marked as seen, no real order said how many had acknowledged it.

**Cause.** The post asks about its 16 latest orders, and a mark is an order.

**Fix.** Once the 16 are full, marks give up all but two of their places to other orders.

**What it cost.** Nothing.
