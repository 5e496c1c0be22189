# A short fade of the post's links doubled a group's backlog
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAFirstBridgeThatHadABacklogIsWaitedForUntilItsLeaseMustHaveEnded` in `internal/api/bridge/cotin`

**How it showed.** With two bridges on one group, the post's links faded for 7 s, and all 1,216 markers that waited came twice.

**Cause.** A post that is cut off says that it accepts for some seconds. The second bridge allowed for that by the age of each event, and those of a backlog were old enough before the fade began.

**Fix.** It waits for nine seconds in which the post accepts and no late copy by another bridge appears. By then the first has gone on, or has lost its lease. Any break starts the count again.

**Cost.** That of [the longer wait](short-pause-doubles-a-groups-backlog.md).
