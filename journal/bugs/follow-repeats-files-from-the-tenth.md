# `publish --follow` published old files again from the tenth of a day on
- State: fixed
- Kind: wrong
- Case: `connectors/follow-repeats-files-from-the-tenth`
- Found by: an independent tester (a model)
- Test: `TestFollowingOrdersTheCountsAfterADateAsNumbers` in `internal/host/logtail`

**How it showed.** With old files named like `gauges.log.2027-01-07.10`, 65 lines gave 185 updates.

**Cause.** Endings with a date were compared as text, so `.10` came before `.2`, and the files from `.2` on seemed to follow it.

**Fix.** The numbers in such endings are compared as numbers. Remembering which files were read would not have put a rerun in order, and a new file can get a deleted one's inode.

**Cost.** Not measured: each look at the folder pads the names that it sorts.
