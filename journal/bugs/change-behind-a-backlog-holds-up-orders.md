# A change of topics behind a backlog held up or doubled orders
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAChangeBehindABacklogHoldsUpAndRepeatsNoOrder` in `test/system/bridges`

**How it showed.** With 128 MiB waiting, or a slow link to the broker, one message on a newly urgent topic held up every order for over 50 s. After a topic was added, orders came twice until the backlog had been read.

**Cause.** Both waited for an answer on the ordinary connection, which lay behind its backlog. [The wait that keeps a moved topic's order](topic-made-urgent-swaps-orders.md) stopped the whole urgent connection. And a former urgent session kept its subscriptions until the ordinary one had answered.

**Fix.** Only the moved topic's messages wait. A former session's subscriptions that the new ones cover are ended at once, and no answer is awaited.

**Cost.** At first their wait ended after 30 s, which [swapped them](long-backlog-swaps-a-moved-topic.md).
