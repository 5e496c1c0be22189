# Removing a topic behind a backlog held up all orders
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATopicThatIsRemovedOrWidenedBehindABacklogHoldsUpAndRepeatsNoOrder` in `test/system/bridges`

**How it showed.** A `--topic` was removed while 3 MB waited behind a slow link to the broker. Orders on an urgent topic that had not changed waited 54 s.

**Cause.** [An earlier fix](change-behind-a-backlog-holds-up-orders.md) stopped waiting for one answer of the former ordinary session. The bridge still waited for another, about the subscription that stays there.

**Fix.** No answer of a former ordinary session is awaited. No later step depends on it, and whatever is written next on that connection comes behind the request.

**Cost.** None.
