# `publish --follow` missed an old file's late lines if lines ended with CR
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model), from the code
- Test: `TestFollowingGivesWhatIsAddedToAnOldFileWhoseLinesEndWithCR` in `internal/host/logtail`

**How it showed.** A line that was added to a renamed log was never read.

**Cause.** The follower looks at old files only between lines, and knew only LF as a line end.

**Fix.** It knows CR too, as the reader of lines does.

**Cost.** None.
