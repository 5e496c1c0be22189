# A change of topics behind an urgent backlog published messages twice
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAChangeBehindAnUrgentBacklogRepeatsNothing` in `test/system/bridges`

**How it showed.** With 3 MB waiting on an urgent topic behind a slow link, all 20 messages that were sent 20 to 40 s after a change came twice.

**Cause.** [The fix for an ordinary backlog](wider-urgent-topic-doubles-orders.md) took it for granted that an urgent session answers at once.

**Fix.** Both kinds of session are treated alike.

**Cost.** None.
