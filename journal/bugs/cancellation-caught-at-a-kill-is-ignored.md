# A stopped clock's cancellation was ignored if `cot-in` was killed before reading it

- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestACaughtEndByAStoppedClockEndsAnAlertThatOnlyTheStateHas`

**How it showed.** An SOS was published. Its cancellation, with the same time and on the same connection, lay unread at a kill. The next run published it as passed, and the SOS stood.

**Cause.** The next run recalls alerts from the state, which does not say how they came. It took that for another connection, and an equal time there counts as older.

**Fix.** An alert whose connection is unknown outlasts only an end that is timed before it.

**What it cost.** If such an end really was older, on another connection and with an equal time, it now ends an alert that has left the spool.
