# `publish --follow` lost deleted files in silence at a restart
- State: fixed
- Kind: loss
- Case: `api/follow-loses-deleted-files-in-silence`
- Found by: an independent tester (a model)
- Test: `TestFilesThatAreDeletedUnreadAreReportedByTheNextRun` in `internal/host/logtail`

**How it showed.** Two files were deleted while the post was down, and the command was restarted. 100 lines were lost, and neither run said so.

**Cause.** The first run still had them open, so it gave no warning. It saved them as gone, which the second took for already reported.

**Fix.** The position tells a file that is gone from one that is closed and accounted for.
