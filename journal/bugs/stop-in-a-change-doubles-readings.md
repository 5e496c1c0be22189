# A bridge that ends in the middle of a change of topics repeats what comes while it is away
- State: open
- Kind: wrong
- Case: `connectors/stop-in-a-change-doubles-readings`
- Found by: an independent tester (a model)
- Test: `test/open/connectors/stop-in-a-change-doubles-readings.py`

**How it showed.** A `--topic` was widened behind a backlog, and the bridge was stopped in the half second between its new subscription and the end of the old one. All 20 readings that were sent while it was away came twice.

**Cause.** New subscriptions come before old ones end, so that nothing falls between them. While both are in force the broker keeps two copies, and the bridge cannot tell that they are one reading.

A load that changes the topics, kills the bridge and restarts the broker every few seconds, behind a slow link, also repeats readings: 372 of 1,662 and 736 of 1,860 in two runs, with none lost. Those are not traced, and may have another cause too.

**Why it is open.** A stop could wait for the change, but a kill cannot. The new subscription could yield to the old one until that has ended, but a reading would be lost if the broker then kept only the copy that yields. Neither was tried.

**Cost.** None, since nothing changed.
