# A run on real processes ended while a crew was still sending, and called its last report lost
- State: fixed
- Kind: wrong
- Case: `TestReportsAndFilesOnRealProcesses` on a busy disk, seen once
- Found by: repeating each test that runs in real time
- Test: `TestARunLastsUntilACrewThatIsBehindHasSentItsReports` in `internal/lab/cluster`

**Cause.** A crew sends its reports in turn, and each waits for the disk, so it can fall behind the scenario. The run waited for the reports that were queued, but not for those yet to be sent. One was queued 2.7 s after the load's end, just as the run stopped.

**The fix.** A run also waits until each crew has sent all that was due.
