# A read-only card gave up all its segments, and deleted them once mended
- State: fixed
- Kind: loss
- Case: `storage/read-only-card-trims-everything`
- Found by: an independent tester (a model)
- Test: `TestASegmentThatTheDiskWillNotDeleteIsHeldAgainAndStays` in `internal/protocol/store`

**How it showed.** 81,920 updates were deleted after their last other holder was gone.

**Cause.** A failed erase stayed queued, and ran at any later time. Its room was not freed, so the next segment was trimmed too.

**Fix.** A trim gets one try, at once. If the file stays, the log holds the segment again, and no more is trimmed until a write works or 30 s have passed. Nothing is trimmed while a branch is being moved, since no job runs then.

**A fix that failed.** At first a second trim waited behind the retry of the first, which was the same bug over one second. The test has two for that reason.
