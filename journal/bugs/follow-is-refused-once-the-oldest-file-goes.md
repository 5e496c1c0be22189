# Everyday log handling stopped `publish --follow`, or made it repeat lines
- State: fixed
- Kind: crash
- Case: `reports/follow-is-refused-once-the-oldest-file-goes`, `reports/one-long-line-stops-follow-for-good`, `reports/idle-follow-burns-cpu`
- Found by: an independent tester (a model)
- Test: `TestAFollowGoesOnOnceTheOldestFileIsGone` and `TestALineThatIsTooLongIsReportedAndPassedOver` in `internal/api/follow`; `TestEveryOrdinaryRotationGivesEachLineOnceAndInOrder` and `TestAnIdleLookListsNoFolder` in `internal/host/logtail`

**How it showed.** Every run was refused once the oldest file had gone. A compressed file, an emptied one or a line of 1.1 MB ended it. A rerun with no key repeated everything. Idle beside 168 files, it took 13% of a core.

**Cause.** It kept no position, and counted lines from the oldest file on each run. Names alone said what had been read, so it listed the folder 80 times a second.

**Fix.** See [following a log](../following-a-log.md).

**Cost.** A small file in the state folder, one new request, and two libraries that unpack.
