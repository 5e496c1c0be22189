# Making a topic urgent swapped its orders
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATopicThatIsMadeUrgentKeepsItsOrder` in `test/system/bridges`

**How it showed.** 2 MB and an order waited behind a slow link when its topic was made urgent. The stream had "all clear", "evacuate", "all clear".

**Cause.** The urgent session passed the same topic's backlog in the ordinary one. And the old subscription ended only after an answer that lay behind that backlog.

**Fix.** A message on a topic that has changed its session waits until the other session has given what it had. The old subscription ends as soon as the urgent one is in force.

**Cost.** Just after such a change, a message on that topic waits for the backlog to be read. [Other topics do not](change-behind-a-backlog-holds-up-orders.md).
