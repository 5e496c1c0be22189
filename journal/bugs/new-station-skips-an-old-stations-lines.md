# A new station skipped lines that were like an old station's
- State: fixed
- Kind: loss
- Case: `clients2/new-station-skips-an-old-stations-lines`
- Found by: an independent tester (a model)
- Test: `TestAnotherSubjectsLinesUnderTheEarlierDefaultAreNotThisLogs` in `internal/api/follow`

**How it showed.** A station with the host name and path of one that 89f110f had followed published none of its 10 lines.

**Cause.** With no position, it took all lines under the earlier default key for its own.

**Fix.** It reads those updates, and leaves them alone if none has the subject that it would give them.

**Cost.** Such a station reads that stretch of the stream before it starts. If the subjects agree, or some of the updates are unreadable, the lines still count as its own.
